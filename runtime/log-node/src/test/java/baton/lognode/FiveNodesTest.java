package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.lognode.folder.KafkaFolder;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Among five log nodes, the controllers go on without two of a stream's three. Of those three, one
 * is down at first, and the end of another's copy comes to be damaged.
 */
@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class FiveNodesTest {
  private static final int[] ALL = {0, 1, 2, 3, 4};
  private static final int STREAM = Streams.CONTROL;
  private static final byte[] RECORD = {1, 2, 3};
  private static final String REFUSAL = "Records that may have been acknowledged";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  int damaged;
  int partner;
  int laggard;

  @BeforeEach
  void startAndLoseOne() throws Exception {
    nodes = new LogNodes(folder, ALL.length);
    nodes.start(ALL);
    nodes.awaitServing(ALL);
    Topic.prepare(nodes.settings());
    append();
    nodes.awaitReady(ALL);
    for (int node : ALL) {
      while (!nodes.status(node).holdings().wasInSync()) {
        Thread.sleep(50);
      }
    }
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", nodes.settings().bootstrapServers()))) {
      var topic = admin.describeTopics(List.of("baton")).allTopicNames().get().get("baton");
      List<Node> replicas = topic.partitions().get(STREAM).replicas();
      damaged = replicas.get(0).id();
      partner = replicas.get(1).id();
      laggard = replicas.get(2).id();
    }
    nodes.stop(laggard);
    append();
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void afterABlackoutTheLogWaitsForARecordThatAnOldDiskHad() throws Exception {
    long offset = appendAfterACopyOfThePartner();
    nodes.kill(ALL);
    nodes.restoreDisk(partner);
    byte[] whole = damageTheLastRecord();
    nodes.start(ALL);
    assertThatTheLogWaits();

    nodes.kill(damaged);
    Files.write(lastFile(), whole);
    nodes.start(damaged);
    assertThatTheLogServes(offset);
  }

  @Test
  void theLogAlsoWaitsIfTheOldDisksControllerHasCaughtUp() throws Exception {
    nodes.startWithoutCopying(laggard);
    nodes.awaitServing(laggard);
    appendAfterACopyOfThePartner();
    nodes.kill(damaged, partner);
    nodes.restoreDisk(partner);
    damageTheLastRecord();
    nodes.start(partner);
    nodes.awaitServing(partner);
    nodes.start(damaged);
    assertThatTheLogWaits();
  }

  @Test
  void theLogAlsoWaitsIfTheOldDiskComesLast() throws Exception {
    nodes.startWithoutCopying(laggard);
    nodes.awaitServing(laggard);
    appendAfterACopyOfThePartner();
    nodes.kill(damaged, partner);
    nodes.restoreDisk(partner);
    damageTheLastRecord();
    nodes.start(damaged);
    assertThatTheLogWaits();
    nodes.start(partner);
    nodes.awaitServing(partner);
    assertThatTheLogWaits();
  }

  @Test
  void nodesThatLosePowerInTurnComeBackDespiteATornEnd() throws Exception {
    long offset = append();
    nodes.kill(partner);
    awaitFourSecondsOfTheControllers();
    nodes.kill(ALL);
    Files.writeString(lastFile(), "garbage".repeat(20), StandardOpenOption.APPEND);
    nodes.start(ALL);
    assertThatTheLogServes(offset);
  }

  private long append() throws InterruptedException {
    try (KafkaLog log = new KafkaLog(nodes.settings())) {
      return Writers.patiently(() -> log.append(STREAM, List.of(RECORD)))[0];
    }
  }

  private long appendAfterACopyOfThePartner() throws Exception {
    nodes.copyDisk(partner);
    long offset = append();
    awaitFourSecondsOfTheControllers();
    return offset;
  }

  private void awaitFourSecondsOfTheControllers() throws InterruptedException {
    long end = nodes.status(damaged).position().endOffset();
    for (int ticks = 0; ticks < 20; Thread.sleep(50)) {
      long later = nodes.status(damaged).position().endOffset();
      ticks += later > end ? 1 : 0;
      end = later;
    }
  }

  /** Returns the file as it was. The notes of what is committed go too, since they may be late. */
  private byte[] damageTheLastRecord() throws IOException {
    Files.deleteIfExists(folder.resolve("log-" + damaged + "/replication-offset-checkpoint"));
    Files.deleteIfExists(folder.resolve("log-" + damaged + "/baton-committed"));
    byte[] whole = Files.readAllBytes(lastFile());
    byte[] bytes = whole.clone();
    bytes[bytes.length - 1] ^= 1;
    Files.write(lastFile(), bytes);
    return whole;
  }

  /** Three of the five nodes run, but only one of them has the control stream. */
  @Test
  void knownIssueTwoOfFiveNodesStopTheLogIfTheyShareAStream() throws Exception {
    nodes.stop(partner);

    try (KafkaLog log = new KafkaLog(nodes.settings())) {
      assertThatThrownBy(() -> log.append(STREAM, List.of(RECORD)))
          .isInstanceOf(LogUnavailable.class);
    }
  }

  private Path lastFile() throws IOException {
    Path replica = folder.resolve("log-" + damaged + "/baton-" + STREAM);
    return KafkaFolder.segmentsOf(replica).getLast().file();
  }

  /** Until the damaged node next says so. */
  private void assertThatTheLogWaits() throws Exception {
    for (long before = refusalCount(); refusalCount() == before; Thread.sleep(50)) {
      assertThat(nodes.status(damaged).serving()).as("it goes on without the record").isFalse();
    }
  }

  private long refusalCount() throws IOException {
    return nodes.output().lines().filter(line -> line.contains(REFUSAL)).count();
  }

  private void assertThatTheLogServes(long offset) throws Exception {
    nodes.awaitReady(ALL);
    assertThat(append()).isGreaterThan(offset);
  }
}
