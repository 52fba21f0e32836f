package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final NodeStatus STATUS =
      new NodeStatus(
          "cluster",
          RaftPosition.NONE,
          Election.NONE,
          true,
          true,
          false,
          LogNodeHealth.ABSENT,
          Holdings.NONE);

  private final AtomicInteger reads = new AtomicInteger();

  @Test
  void itsOwnStatusIsReadAgainWhileKafkaInstallsASnapshot() throws IOException {
    Peers peers =
        alone(
            () ->
                switch (reads.incrementAndGet()) {
                  case 1 ->
                      throw new NoSuchFileException("00000000000000000000-0000000000.checkpoint");
                  case 2 -> throw new KafkaException("Log doesn't have a last fetch epoch");
                  default -> STATUS;
                });

    assertThat(peers.askAll(1).getFirst()).contains(STATUS);
  }

  @Test
  void aFailingDiskIsNotHidden() {
    Peers peers =
        alone(
            () -> {
              throw new IOException("Input/output error " + reads.incrementAndGet());
            });

    assertThatThrownBy(() -> peers.askAll(1)).hasMessage("Input/output error 1");
  }

  private static Peers alone(StatusServer.Source own) {
    int firstPort = LogNodes.freePorts(3 * LogNodePorts.COUNT);
    List<Address> nodes =
        IntStream.range(0, 3)
            .mapToObj(node -> Address.loopback(firstPort + node * LogNodePorts.COUNT))
            .toList();
    return new Peers(new LogNodeSettings(nodes, 0, null, new Properties()), Optional.empty(), own);
  }
}
