package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.Topic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real log nodes carry out what {@link Handovers} and {@link PreferredLeaders} decide. */
@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class LeaderElectorTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aFollowerThatCannotCallItsLeaderTakesOver() throws Exception {
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.start(0, 2);
      nodes.startWithoutCopying(1);
      nodes.awaitServing(0, 1, 2);
      Map<String, Object> client = Map.of("bootstrap.servers", nodes.settings().bootstrapServers());
      var bytes = new ByteArraySerializer();
      try (Admin admin = Admin.create(client);
          var producer = new KafkaProducer<>(client, bytes, bytes)) {
        String topic = createPair(admin);

        // This needs both copies, so node 1 must lead and node 0 copy from it.
        assertThat(producer.send(new ProducerRecord<>(topic, new byte[8])).get().hasOffset())
            .isTrue();
      }
    }
  }

  @Test
  void aStreamGoesBackToItsFirstReplica() throws Exception {
    Path config =
        Files.writeString(
            folder.resolve("often.properties"), "leader.imbalance.check.interval.seconds=1\n");
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.flags.addAll(List.of("--kafka-config", config.toString()));
      nodes.startAll();
      Topic.prepare(nodes.settings());
      nodes.kill(0);
      nodes.awaitInSync(1, 2);
      nodes.start(0);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", nodes.address(1).toString()))) {
        while (admin
            .describeTopics(List.of("baton"))
            .allTopicNames()
            .get()
            .get("baton")
            .partitions()
            .stream()
            .anyMatch(stream -> !stream.replicas().getFirst().equals(stream.leader()))) {
          Thread.sleep(200); // The test's timeout ends this.
        }
      }
    }
  }

  /** On a busy machine node 1 may be fenced just then, and is neither in sync nor eligible. */
  private static String createPair(Admin admin) throws InterruptedException {
    for (int tries = 0; ; tries++) {
      String topic = "pair-" + tries;
      try {
        admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(0, 1))))).all().get();
        Thread.sleep(200); // The brokers learn of it a little later.
        var topics = admin.describeTopics(List.of(topic)).allTopicNames().get();
        var stream = topics.get(topic).partitions().getFirst();
        if (Stream.concat(stream.isr().stream(), stream.elr().stream())
            .anyMatch(node -> node.id() == 1)) {
          return topic;
        }
      } catch (ExecutionException notYet) {
        // The test's timeout ends this.
      }
    }
  }
}
