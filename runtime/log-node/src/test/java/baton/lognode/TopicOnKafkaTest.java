package baton.lognode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.LogClock;
import baton.server.kafka.Topic;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The topic's creation, retention and clocks, on real brokers. */
@Tag("processes")
@Timeout(300)
class TopicOnKafkaTest {
  private static final List<Integer> WRITTEN = List.of(Streams.CONTROL, Streams.CODE);

  /** Between the time of day and the monotonic clock, by which a reading goes on. */
  private static final long DRIFT_MILLIS = 100;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  Admin admin;

  /** As in a Kafka that is not Baton's. */
  public static final class AnyChange implements AlterConfigPolicy {
    @Override
    public void validate(RequestMetadata request) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  @AfterEach
  void stop() {
    admin.close();
    nodes.close();
  }

  /** No batch follows this one to vouch for its offsets, so a second replica is asked. */
  @Test
  void aSoundBatchAtTheEndIsReadWithoutAWarning() throws Exception {
    start("");
    Topic.prepare(nodes.settings());
    PrintStream usual = System.err;
    ByteArrayOutputStream logged = new ByteArrayOutputStream();
    System.setErr(new PrintStream(logged, true, UTF_8));
    try (KafkaLog log = new KafkaLog(nodes.settings())) {
      List<byte[]> records = Collections.nCopies(50, new byte[1]);
      for (int round = 0; round < 5; round++) {
        long last = Writers.patiently(() -> log.append(Streams.CONTROL, records))[49];
        assertThat(Writers.patiently(() -> log.read(Streams.CONTROL, new long[] {last})))
            .hasSize(1);
      }
    } finally {
      System.setErr(usual);
    }
    assertThat(logged.toString(UTF_8)).doesNotContain("corrupt");
  }

  @Test
  void aTrimDoesNotReachATopicThatHasTakenTheName() throws Exception {
    start("");
    Topic.prepare(nodes.settings());
    List<byte[]> records = Collections.nCopies(5, new byte[1]);
    try (KafkaLog paused = new KafkaLog(nodes.settings())) {
      var _ = Writers.patiently(() -> paused.append(Streams.CONTROL, records));
      Writers.patiently(() -> trim(paused, 1));
      String oldId = Topic.idOf(nodes.settings());
      Topic.delete(nodes.settings(), oldId);
      for (int node = 0; node < 3; node++) {
        while (nodes.status(node).holdings().topicIds().contains(oldId)) {
          Thread.sleep(100);
        }
      }
      Topic.prepare(nodes.settings());
      try (KafkaLog restored = new KafkaLog(nodes.settings())) {
        var _ = Writers.patiently(() -> restored.append(Streams.CONTROL, records));

        assertThatThrownBy(() -> Writers.patiently(() -> trim(paused, 3)))
            .hasMessageContaining("has been replaced");

        assertThat(
                Writers.patiently(() -> restored.readFrom(Streams.CONTROL, 0)).getFirst().offset())
            .isZero();
      }
    }
  }

  private static long trim(KafkaLog log, long beforeOffset) {
    log.trim(Streams.CONTROL, beforeOffset);
    return beforeOffset;
  }

  /** The socket stands for a proxy, which holds the rest of a dead worker's request. */
  @Test
  void aPurgeClosesTheConnectionsOverWhichAnOldAppendCouldStillCome() throws Exception {
    start("");
    Topic.prepare(nodes.settings());
    try (KafkaLog log = new KafkaLog(nodes.settings());
        Socket proxy = new Socket(nodes.address(0).host(), nodes.address(0).port())) {
      proxy.setSoTimeout(30_000);
      // A request for the API's versions, whose answer shows that the broker has the connection.
      proxy.getOutputStream().write(HexFormat.of().parseHex("0000000a001200000000000100000000"));
      DataInputStream answers = new DataInputStream(proxy.getInputStream());
      answers.skipNBytes(answers.readInt());
      List<byte[]> record = List.of(new byte[1]);
      long before = Writers.patiently(() -> log.append(Streams.CONTROL, record))[0];

      assertThat(log.shutOutEarlierAppends()).isEmpty();

      assertThat(answers.read()).isEqualTo(-1);
      assertThat(Writers.patiently(() -> log.append(Streams.CONTROL, record))[0])
          .isGreaterThan(before);
    }
  }

  @Test
  void onBatonsOwnLogNodes() throws Exception {
    start("");
    aWorkerWaitsForTheTopicAndDoesNotCreateIt();

    for (String change :
        List.of("retention.ms=60000", "retention.bytes=1", "cleanup.policy=compact")) {
      String[] parts = change.split("=", 2);
      assertThatThrownBy(() -> nodes.configure("baton", parts[0], parts[1]))
          .hasCauseInstanceOf(PolicyViolationException.class);
    }
    NewTopic compacted =
        new NewTopic("mine", 1, (short) 3).configs(Map.of("cleanup.policy", "compact"));
    assertThatThrownBy(() -> admin.createTopics(List.of(compacted)).all().get())
        .hasCauseInstanceOf(PolicyViolationException.class);
    assertReadsTheTimeOfDay(nodes.settings());
    assertThat(admin.listTopics().names().get()).containsExactly("baton");
    aWorkerReadsTheClocksWithoutTheStatusPorts("baton");
  }

  @Test
  void onAKafkaWithItsUsualDefaults() throws Exception {
    start(
        """
        alter.config.policy.class.name=%s
        log.message.timestamp.after.max.ms=3600000
        log.retention.check.interval.ms=200
        """
            .formatted(AnyChange.class.getName()));
    noRetentionTimeExpiresARecordOfThisReleaseOrTheLast();
    aPurgeStillBeginsNewFiles();
    codeOfTheLastReleaseOutlastsItsClosedSegment();
    aWorkerReadsTheClocksWithoutTheStatusPorts("new");
    appendsStopOnceAStreamHasTooFewReplicas();
  }

  private void appendsStopOnceAStreamHasTooFewReplicas() throws Exception {
    Topic.prepare(settings("thinned"));
    try (KafkaLog log = new KafkaLog(settings("thinned"))) {
      Writers.patiently(() -> log.append(Streams.CONTROL, List.of(new byte[1])));
      var toOne = Optional.of(new NewPartitionReassignment(List.of(0)));
      admin
          .alterPartitionReassignments(Map.of(new TopicPartition("thinned", Streams.CODE), toOne))
          .all()
          .get();

      Writers.awaitRefusal(
          "at least 3 replicas", () -> log.append(Streams.CONTROL, List.of(new byte[1])));
    }
  }

  private void aWorkerReadsTheClocksWithoutTheStatusPorts(String topic) throws Exception {
    // The status port of this address is closed, and the clients go to the real brokers.
    Properties real = new Properties();
    real.put("bootstrap.servers", nodes.settings().bootstrapServers());
    var foreign = new KafkaSettings("127.0.0.1:" + LogNodes.freePorts(3), topic, real);
    assertReadsTheTimeOfDay(foreign);
    while (!admin.listTopics().names().get().contains(topic + "-clock")) {
      Thread.sleep(100); // The broker that is asked may be behind.
    }
  }

  /** However late a node's answer arrives, it was given while the clock was being read. */
  private static void assertReadsTheTimeOfDay(KafkaSettings settings) {
    long beforeMillis;
    OptionalLong reading;
    int tries = 0;
    do {
      assertThat(tries++).as("readings that gave no time").isLessThan(5);
      beforeMillis = System.currentTimeMillis();
      reading = LogClock.read(settings).millis();
    } while (reading.isEmpty());
    assertThat(reading.getAsLong())
        .isBetween(beforeMillis - DRIFT_MILLIS, System.currentTimeMillis() + DRIFT_MILLIS);
  }

  private void aWorkerWaitsForTheTopicAndDoesNotCreateIt() throws Exception {
    FutureTask<String> waiting = new FutureTask<>(() -> Topic.await(nodes.settings()));
    Thread.ofPlatform().daemon().start(waiting);
    Thread.sleep(2_000);
    assertThat(Topic.isMissing(nodes.settings())).isTrue();
    assertThat(waiting).isNotDone();

    Topic.prepare(nodes.settings());
    assertThat(waiting.get()).isNotEmpty();
  }

  private void noRetentionTimeExpiresARecordOfThisReleaseOrTheLast() throws Exception {
    writeAsTheLastReleaseDid("upgraded");
    writeAsTheLastReleaseDid("control");
    Topic.await(settings("upgraded"));
    Topic.prepare(settings("new"));
    for (String topic : List.of("upgraded", "new")) {
      try (KafkaLog log = new KafkaLog(settings(topic))) {
        Writers.patiently(() -> log.append(Streams.CONTROL, List.of(new byte[1])));
        long written = topic.equals("new") ? 0 : 1;
        assertThat(Writers.patiently(log::expirableEnds)).startsWith(written, written, 0);
        finishUpgrade(log);
        assertThat(Writers.patiently(log::expirableEnds)).startsWith(written, written, 0);
        Writers.patiently(() -> log.append(Streams.CODE, List.of(new byte[1])));
      }
      nodes.configure(topic, "retention.ms", "1");
    }

    nodes.configure("control", "retention.ms", "86400000");
    for (int stream : WRITTEN) {
      while (firstOffset("control", stream) == 0) {
        Thread.sleep(100);
      }
    }
    Thread.sleep(2_000); // Ten more of Kafka's checks.
    for (int stream : WRITTEN) {
      assertThat(firstOffset("upgraded", stream)).isZero();
      assertThat(firstOffset("new", stream)).isZero();
    }
    assertThatThrownBy(() -> Topic.prepare(settings("new")))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("retention.ms must be -1");
  }

  /** Later deploys and backups read all code that has ever run. */
  private void codeOfTheLastReleaseOutlastsItsClosedSegment() throws Exception {
    writeAsTheLastReleaseDid("closed");
    byte[][] code = {new byte[1], new byte[Log.MAX_RECORD_BYTES], {2}};
    new Random(1).nextBytes(code[1]);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(client(), bytes, bytes)) {
      producer.send(new ProducerRecord<>("closed", Streams.CODE, 0L, null, code[1])).get();
      // A later date closes the segment, as 64 MB of code would.
      producer.send(new ProducerRecord<>("closed", Streams.CODE, 5_000L, null, code[2])).get();
    }
    Topic.await(settings("closed"));
    List<Integer> recordCounts = new ArrayList<>();
    for (int leader = 0; leader < 2; leader++) {
      try (KafkaLog log = new KafkaLog(settings("closed"))) {
        finishUpgrade(log);
        recordCounts.add(Writers.patiently(() -> log.readFrom(Streams.CODE, 0)).size());
      }
    }
    assertThat(recordCounts)
        .as("only the first leader copies")
        .containsOnly(recordCounts.getFirst());

    nodes.configure("closed", "retention.ms", "86400000");
    for (int node = 0; node < 3; node++) {
      Path segment = folder.resolve("log-%d/closed-%d/%020d.log".formatted(node, Streams.CODE, 0));
      while (Files.exists(segment)) {
        Thread.sleep(100);
      }
    }
    assertThat(firstOffset("closed", Streams.CODE)).isEqualTo(2);
    try (KafkaLog log = new KafkaLog(settings("closed"))) {
      assertThat(Writers.patiently(() -> log.read(Streams.CODE, new long[] {0, 1, 2})))
          .containsExactly(code);
    }
  }

  /** As a leader does, this tries again if an election among the log nodes cuts it short. */
  private static void finishUpgrade(KafkaLog log) throws InterruptedException {
    Writers.patiently(
        () -> {
          log.finishUpgrade();
          return null;
        });
  }

  private void aPurgeStillBeginsNewFiles() throws Exception {
    try (KafkaLog log = new KafkaLog(settings("upgraded"))) {
      for (int purge = 0; purge < 2; purge++) {
        long offset = Writers.patiently(log::beginNewFiles)[Streams.CONTROL];
        String segment = "log-%d/upgraded-%d/%020d.log";
        assertThat(Stream.of(0, 1, 2))
            .map(node -> folder.resolve(segment.formatted(node, Streams.CONTROL, offset)))
            .anyMatch(Files::exists);
      }
    }
  }

  private void writeAsTheLastReleaseDid(String topic) throws Exception {
    Map<String, String> config = new HashMap<>();
    config.put("retention.ms", "-1");
    config.put("segment.ms", "1000");
    config.put("message.timestamp.type", "CreateTime");
    NewTopic created = new NewTopic(topic, Streams.COUNT, (short) 3).configs(config);
    LogNodes.create(admin, created);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(client(), bytes, bytes)) {
      for (int stream : WRITTEN) {
        producer.send(new ProducerRecord<>(topic, stream, 0L, null, new byte[1])).get();
      }
    }
  }

  private long firstOffset(String topic, int stream) throws Exception {
    TopicPartition partition = new TopicPartition(topic, stream);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.earliest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private void start(String kafkaSettings) throws Exception {
    nodes = new LogNodes(folder);
    admin = Admin.create(client());
    Path file = Files.writeString(folder.resolve("kafka.properties"), kafkaSettings);
    nodes.flags.addAll(List.of("--kafka-config", file.toString()));
    nodes.startAll();
  }

  private Map<String, Object> client() {
    return Map.of("bootstrap.servers", nodes.settings().bootstrapServers());
  }

  private KafkaSettings settings(String topic) {
    return nodes.settings(topic, new Properties());
  }
}
