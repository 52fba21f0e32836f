package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.Topic;
import baton.server.kafka.status.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two logs have run in turn in the same folders, and copies of the first one's disks come back. */
@Tag("processes")
@Timeout(600)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class EarlierLogTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;

  @BeforeEach
  void runTwoLogs() throws Exception {
    nodes = new LogNodes(folder);
    foundALog();
    for (int node = 0; node < 3; node++) {
      nodes.copyDisk(node);
    }
    nodes.kill(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      nodes.wipeDisk(node);
    }
    foundALog();
  }

  private void foundALog() throws Exception {
    nodes.startAll();
    Topic.prepare(nodes.settings());
    nodes.awaitInSync(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      while (!isPinnedToItsDisk(nodes.status(node))) {
        Thread.sleep(50);
      }
    }
  }

  private static boolean isPinnedToItsDisk(NodeStatus node) {
    return !node.holdings().topicIds().isEmpty()
        && node.holdings().topicIds().equals(node.holdings().pinnedTopicIds());
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void oneSuchDiskStaysOutAndTwoStartNothing() throws Exception {
    List<Long> epochs;
    try (KafkaLog log = new KafkaLog(nodes.settings())) {
      do {
        epochs = log.epochs();
      } while (!epochs.equals(log.epochs()));
      nodes.kill(0, 1, 2);
      nodes.restoreDisk(0);
      nodes.start(0, 1, 2);
      nodes.awaitServing(1, 2);
      nodes.awaitOutput("This folder holds another log");
      assertThat(log.epochs().get(Streams.CONTROL)).isGreaterThan(epochs.get(Streams.CONTROL));
    }

    nodes.kill(0, 1, 2);
    nodes.restoreDisk(1);
    nodes.start(0, 1, 2);
    nodes.awaitOutput("hold data of different clusters");

    nodes.kill(2);
    nodes.wipeDisk(2);
    nodes.start(2);
    nodes.awaitOutput("last served another log");
    for (int node = 0; node < 3; node++) {
      assertThat(nodes.status(node).running()).isFalse();
    }

    nodes.kill(2);
    nodes.restoreDisk(2);
    nodes.start(2);
    nodes.awaitServing(0, 1, 2);
  }
}
