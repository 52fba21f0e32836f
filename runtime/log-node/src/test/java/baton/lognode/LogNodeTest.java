package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.kafka.status.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real Kafka processes under appends. {@code -Dbaton.long=true} adds the slower cases. */
@Tag("processes")
@Timeout(600)
class LogNodeTest {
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
    nodes.awaitInSync(0, 1, 2);
  }

  @AfterEach
  void stop() {
    nodes.close();
    writers.close();
  }

  @Test
  void anOldDiskAndALaggardCannotOutvoteTheOnlyCopy() throws Exception {
    refusesAnUnsafeTopic(); // It needs a Kafka, and starting one takes longer than the check.
    recordsCarryNoClock(); // Likewise.
    nodes.copyDisk(1);
    nodes.kill(2);
    writers.awaitProgress();
    nodes.kill(0, 1);
    nodes.restoreDisk(1);

    nodes.start(1, 2);
    nodes.status(1);
    nodes.status(2);
    Thread.sleep(500);
    assertThat(List.of(nodes.status(1), nodes.status(2))).noneMatch(NodeStatus::running);

    nodes.start(0);
    nodes.awaitServing(0, 1, 2);
    writers.assertNothingLost();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aDiskDamagedInABlackoutDoesNotCutTheOthersShort() throws Exception {
    nodes.kill(0, 1, 2);
    nodes.damageDisk(0);
    nodes.startAll();
    writers.assertNothingLost();
  }

  /** Kafka would delete the records below those start offsets, and fail on the other two files. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aNodeChecksItsSmallFilesBeforeKafkaReadsThem() throws Exception {
    nodes.kill(1);
    Path data = folder.resolve("log-1");
    Files.writeString(data.resolve("log-start-offset-checkpoint"), "0\n1\nbaton 0 3\n");
    Files.writeString(data.resolve("baton-1/leader-epoch-checkpoint"), "0\n1\n0 O\n");
    Path votes = data.resolve("__cluster_metadata-0/%020d.log".formatted(0));
    byte[] bytes = Files.readAllBytes(votes);
    bytes[bytes.length / 2] ^= 1;
    Files.write(votes, bytes);

    nodes.start(1);
    nodes.awaitServing(1);
    nodes.awaitInSync(0, 1, 2);

    assertThat(nodes.output())
        .contains("leader-epoch-checkpoint is damaged", votes + " is damaged");
    assertThat(nodes.status(1).holdings().replicas().values())
        .hasSize(Streams.COUNT)
        .allMatch(replica -> replica.trimmedOffset() == 0);
    writers.assertNothingLost();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void eachNodeInTurnIsDamagedWhileItRuns() throws Exception {
    for (int node = 0; node < 3; node++) {
      nodes.damageDisk(node);
      assertThat(nodes.awaitExit(node)).isEqualTo(1);
      writers.assertNothingLost();
      nodes.start(node);
      nodes.awaitServing(node);
      nodes.awaitInSync(0, 1, 2);
    }
    writers.assertNothingLost();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aLeaderThatIsCutBackIntoAnEarlierEpochIsWholeAfterOneStart() throws Exception {
    for (int turn = 0; turn < 4; turn++) {
      nodes.kill(0, 1, 2);
      if (turn >= 2) {
        nodes.damageDisk(turn - 2);
      }
      nodes.startAll();
      nodes.awaitInSync(0, 1, 2);
      writers.awaitProgress(); // So every epoch has records.
      nodes.spreadLeaders();
      writers.awaitProgress();
      nodes.awaitInSync(0, 1, 2);
      assertThat(nodes.damagedSegments()).isEmpty();
    }
    writers.assertNothingLost();
  }

  /** Their one date is such that no retention time could expire them. */
  private void recordsCarryNoClock() throws Exception {
    KafkaSettings log = nodes.settings();
    Map<TopicPartition, OffsetSpec> newest = new HashMap<>();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      newest.put(new TopicPartition(log.topic(), stream), OffsetSpec.maxTimestamp());
    }
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", log.bootstrapServers()))) {
      var found = admin.listOffsets(newest).all().get().values();
      assertThat(found.stream().mapToLong(each -> each.timestamp()).max())
          .hasValue(Instant.parse("9000-01-01T00:00:00Z").toEpochMilli());
    }
  }

  private void appendsNothingWhileTheTopicIsUnsafe() throws Exception {
    KafkaSettings changed = nodes.settings("changed", new Properties());
    Topic.prepare(changed);
    try (KafkaLog log = new KafkaLog(changed)) {
      List<byte[]> record = List.of(new byte[1]);
      Writers.patiently(() -> log.append(Streams.CONTROL, record));
      nodes.configure("changed", "min.insync.replicas", "1");
      Writers.awaitRefusal(
          "min.insync.replicas must be at least 2", () -> log.append(Streams.CONTROL, record));
      nodes.configure("changed", "min.insync.replicas", "2");
      Writers.patiently(() -> log.append(Streams.CONTROL, record));
    }
  }

  /** An earlier purge has begun the present segments, with a later date than the usual one. */
  private void aPurgeBeginsNewFilesWhateverTheClocksSay() throws Exception {
    KafkaSettings purged = nodes.settings("purged", new Properties());
    Topic.prepare(purged);
    long aheadMillis = Instant.parse("9001-01-01T00:00:00Z").toEpochMilli();
    var bytes = new ByteArraySerializer();
    Map<String, Object> client = Map.of("bootstrap.servers", purged.bootstrapServers());
    try (var producer = new KafkaProducer<>(client, bytes, bytes)) {
      producer.send(new ProducerRecord<>("purged", 0, aheadMillis, null, new byte[1])).get();
    }
    try (KafkaLog log = new KafkaLog(purged)) {
      long offset = Writers.patiently(log::beginNewFiles)[0];
      assertThat(List.of(0, 1, 2))
          .map(node -> folder.resolve("log-%d/purged-0/%020d.log".formatted(node, offset)))
          .anyMatch(Files::exists);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aWorkerCopesWithChangedSettingsAndWrongClocks() throws Exception {
    appendsNothingWhileTheTopicIsUnsafe(); // One test, since starting a Kafka takes longest.
    aPurgeBeginsNewFilesWhateverTheClocksSay();
  }

  /** That file has no checksum, and most streams of a small cluster have no record yet. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aWrongDigitInOneCheckpointDoesNotStopAnUnusedStream() throws Exception {
    Topic.prepare(nodes.settings("unused", new Properties()));
    for (int node = 0; node < 3; node++) {
      while (!Files.exists(folder.resolve("log-" + node + "/unused-0/partition.metadata"))
          || !nodes.status(node).holdings().wasInSync()) {
        Thread.sleep(50);
      }
    }
    nodes.kill(0, 1, 2);
    Files.writeString(folder.resolve("log-1/replication-offset-checkpoint"), "0\n1\nunused 0 8\n");
    nodes.startAll();
    writers.assertNothingLost();

    nodes.kill(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      for (String since020 : List.of("was-in-sync", "identity", "committed")) {
        Files.deleteIfExists(folder.resolve("log-" + node + "/baton-" + since020));
      }
    }
    Files.writeString(folder.resolve("log-1/replication-offset-checkpoint"), "0\n1\nunused 0 8\n");
    nodes.startAll();
    writers.assertNothingLost();
  }

  private void refusesAnUnsafeTopic() throws Exception {
    KafkaSettings unsafe = nodes.settings("unsafe", new Properties());
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", unsafe.bootstrapServers()))) {
      NewTopic topic =
          new NewTopic("unsafe", Streams.COUNT, (short) 1).configs(Map.of("flush.messages", "9"));
      LogNodes.create(admin, topic);
    }
    assertThatThrownBy(() -> Topic.prepare(unsafe))
        .isInstanceOf(FatalException.class)
        .hasMessageContainingAll("3 replicas", "flush.messages must be 1");
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void eachNodeInTurnLosesItsDiskInABlackout() throws Exception {
    for (int turn = 0; turn < 6; turn++) {
      int node = turn % 3;
      if (turn >= 3) {
        nodes.copyDisk(node);
      }
      nodes.awaitInSync(0, 1, 2);
      writers.awaitProgress(); // So the copy is an old one.
      nodes.kill(0, 1, 2);
      if (turn >= 3) {
        nodes.restoreDisk(node);
      } else {
        nodes.wipeDisk(node);
      }
      nodes.startAll();
      writers.assertNothingLost();
    }
  }

  /** Whichever node is the controller, its turn comes. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aFrozenControllerIsFencedByTheNextAndComesBack() throws Exception {
    for (int node = 0; node < 3; node++) {
      nodes.signal(node, "STOP");
      writers.awaitProgress();
      nodes.awaitController((node + 1) % 3, (node + 2) % 3);
      nodes.awaitInSync(
          Stream.of(0, 1, 2).filter(Predicate.isEqual(node).negate()).toArray(Integer[]::new));
      nodes.signal(node, "CONT");
      nodes.awaitInSync(0, 1, 2);
    }
    assertThat(nodes.output()).contains("Fenced log node");
    writers.assertNothingLost();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void eachNodeInTurnIsFrozenAndThenReplaced() throws Exception {
    for (int node = 0; node < 3; node++) {
      writers.takeLongestGapMillis();
      nodes.signal(node, "STOP");
      writers.awaitProgress();
      nodes.signal(node, "CONT");
      nodes.awaitInSync(0, 1, 2);
      writers.awaitProgress();
      System.out.printf("Node %d frozen: a gap of %d ms%n", node, writers.takeLongestGapMillis());
      nodes.kill(node);
      writers.awaitProgress();
      System.out.printf("Node %d killed: a gap of %d ms%n", node, writers.takeLongestGapMillis());
      nodes.wipeDisk(node);
      nodes.start(node);
      nodes.awaitServing(node);
      writers.assertNothingLost();
      nodes.awaitInSync(0, 1, 2);
    }
  }
}
