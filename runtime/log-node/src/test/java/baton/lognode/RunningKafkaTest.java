package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.lognode.folder.KafkaFolder;
import baton.server.net.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class RunningKafkaTest {
  @TempDir Path folder;

  /** Kafka has no Raft client before it starts, nor after SIGTERM, when the watches still ask. */
  @Test
  void aKafkaThatDoesNotRunKnowsOfNoController() throws Exception {
    List<Address> nodes = List.of(Address.loopback(9092));
    var settings = new LogNodeSettings(nodes, 0, folder, new Properties());
    new StorageFormatter(settings, new KafkaFolder(folder))
        .format(Uuid.randomUuid().toString(), true);
    var kafka = new RunningKafka(KafkaConfig.fromProps(settings.forKafka(), false), () -> {});

    assertThat(kafka.leadingController()).isEmpty();
    assertThat(kafka.position()).isEmpty();
  }
}
