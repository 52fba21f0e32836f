package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves and replaces real log nodes as the manual says, while writers append. */
@Tag("processes")
@Timeout(400)
class NewAddressTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  Writers writers;

  @BeforeEach
  void start() throws Exception {
    nodes = new LogNodes(folder);
    nodes.startAll();
    writers = new Writers(nodes.settings());
    writers.awaitProgress();
    nodes.awaitReady(0, 1, 2);
  }

  @AfterEach
  void stop() {
    nodes.close();
    writers.close();
  }

  /** Neither the other nodes nor the writers are ever told of a new address. */
  @Test
  void oneNodeIsMovedAndAnotherReplacedAndTheyServeWithoutTheThird() throws Exception {
    nodes.stop(0);
    nodes.readdress(0);
    nodes.start(0);
    nodes.awaitReady(0);

    nodes.kill(1);
    nodes.wipeDisk(1);
    nodes.readdress(1);
    nodes.start(1);
    nodes.awaitReady(1, 0);

    nodes.kill(2);
    writers.assertNothingLost();
  }

  /** The outage makes each of Kafka's clients go back to the addresses that it was made with. */
  @Test
  void busyAndIdleClientsOutlastAnOutageAfterEveryNodeHasMoved() throws Exception {
    List<byte[]> record = List.of(new byte[Long.BYTES]);
    try (KafkaLog idle = new KafkaLog(nodes.settings());
        KafkaLog reader = new KafkaLog(nodes.settings())) {
      List<Runnable> calls =
          List.of(
              () -> reader.confirmEnd(Streams.CONTROL),
              () -> reader.readFrom(Streams.CONTROL, 0),
              () -> idle.trim(Streams.CONTROL, 0),
              () -> idle.append(Streams.CONTROL, record));
      assertEachSucceedsInTheEnd(calls);
      for (int node = 0; node < 3; node++) {
        nodes.stop(node);
        nodes.readdress(node);
        nodes.start(node);
        nodes.awaitReady(0, 1, 2);
        writers.awaitProgress();
      }
      nodes.kill(0, 1, 2);
      nodes.startAll();
      nodes.awaitReady(0, 1, 2);

      assertEachSucceedsInTheEnd(calls);
      writers.assertNothingLost();
    }
  }

  private static void assertEachSucceedsInTheEnd(List<Runnable> calls) {
    for (Runnable call : calls) {
      assertTimeoutPreemptively(
          Duration.ofMinutes(2),
          () ->
              Writers.patiently(
                  () -> {
                    call.run();
                    return call;
                  }));
    }
  }

  @Test
  void aNodeIsReadyOnlyWhileItHasEveryRecord() throws Exception {
    nodes.stop(0);
    writers.awaitProgress();
    nodes.startWithoutCopying(0);
    nodes.awaitServing(0);
    for (int probe = 0; probe < 10; probe++, Thread.sleep(100)) {
      assertThat(nodes.readiness(0)).startsWith("503");
    }
  }

  @Test
  void allThreeMoveAtOnce() throws Exception {
    writers.pause();
    nodes.kill(0, 1, 2);
    nodes.readdress(0, 1, 2);
    nodes.startAll();
    writers.reconnect(nodes.settings());
    writers.resume();
    writers.assertNothingLost();
    assertThat(nodes.output()).doesNotContain("damaged");
  }

  /** The node that stayed has the longest log, so it must ask for votes at a new address. */
  @Test
  void twoMoveAtOnceWhileTheThirdRuns() throws Exception {
    nodes.stop(0);
    writers.awaitProgress();
    Thread.sleep(2_000);
    nodes.stop(1);
    nodes.readdress(0, 1);
    nodes.start(1);
    for (int poll = 0; poll < 200 && !nodes.output().contains("vouches for this one"); poll++) {
      Thread.sleep(100);
    }
    nodes.start(0);

    nodes.awaitReady(0, 1, 2);
    writers.assertNothingLost();
  }

  @Test
  void aReplacementWaitsWhileTheOldNodeRuns() throws Exception {
    Process twin = nodes.startTwinOf(2);
    try {
      while (!nodes.outputOfTwin().contains("Stop the node that runs there")) {
        assertThat(twin.isAlive()).isTrue();
        Thread.sleep(100);
      }
      assertThat(nodes.output()).doesNotContain("has moved");

      nodes.stop(2);
      while (!nodes.outputOfTwin().contains("serves at")) {
        assertThat(twin.isAlive()).isTrue();
        Thread.sleep(100);
      }
      nodes.awaitInSync(0, 1, 2);
      writers.assertNothingLost();
    } finally {
      twin.destroyForcibly().waitFor();
    }
  }
}
