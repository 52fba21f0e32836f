package baton.lognode;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.lognode.folder.KafkaFolder;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AdmissionTest {
  @TempDir Path root;

  /** Expected to fail: log-13 is in the README's known issues. */
  @Test
  void knownIssueANodeRestartsWhileAnotherIsDown() throws Exception {
    int first = LogNodes.freePorts(3 * LogNodePorts.COUNT);
    List<Address> addresses =
        IntStream.range(0, 3)
            .mapToObj(node -> Address.loopback(first + node * LogNodePorts.COUNT))
            .toList();
    LogNodeSettings settings = new LogNodeSettings(addresses, 0, root, new Properties());
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(folder.identityFile(), "cluster.id=cluster\n");
    Peers peers = new Peers(settings, Optional.empty(), () -> status(false));
    StatusServer.serve(settings.statusServer(1), Optional.empty(), () -> status(true));

    FutureTask<Void> vote =
        new FutureTask<>(
            () -> {
              new Admission(settings, folder, peers).awaitVote();
              return null;
            });
    Thread.ofPlatform().daemon().start(vote);
    assertThatThrownBy(() -> assertThat(vote).succeedsWithin(1, SECONDS))
        .isInstanceOf(AssertionError.class);

    StatusServer.serve(settings.statusServer(2), Optional.empty(), () -> status(false));
    vote.get();
  }

  private static NodeStatus status(boolean serving) {
    return new NodeStatus(
        "cluster",
        new RaftPosition(4, 90),
        new Election(4, 1),
        serving,
        true,
        serving,
        LogNodeHealth.ABSENT,
        new Holdings(Map.of(), Set.of()));
  }
}
