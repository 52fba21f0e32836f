package baton.lognode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.lognode.folder.Segment;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.Topic;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real broker answers promptly, but wrongly, and its clients must not believe it. */
@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class UntrustedBrokerTest {
  private static final int STREAM = Streams.CONTROL;
  private static final int INDEX_ENTRY_BYTES = 8;
  private static final int CHECKSUM_AT = 17;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Random random = new Random(1);
  private LogNodes nodes;
  private KafkaLog log;

  @BeforeEach
  void start() throws Exception {
    nodes = new LogNodes(folder);
    nodes.startAll();
    Topic.prepare(nodes.settings());
    log = new KafkaLog(nodes.settings());
  }

  @AfterEach
  void stop() {
    nodes.close();
    log.close();
  }

  @Test
  void recordsThatADamagedIndexSkipsAreRead() throws Exception {
    long last = 0;
    while (last < 100) {
      last = append();
    }
    Path replica = folder.resolve("log-" + leader()).resolve("baton-" + STREAM);
    try (var index =
        new RandomAccessFile(replica.resolve("0".repeat(20) + ".index").toFile(), "rw")) {
      // Every read from the second record to the sixtieth now begins at the sixtieth.
      index.seek(60 * INDEX_ENTRY_BYTES + Integer.BYTES);
      int position = index.readInt();
      for (int entry = 0; entry < 60; entry++) {
        index.seek((long) entry * INDEX_ENTRY_BYTES + Integer.BYTES);
        index.writeInt(position);
      }
    }

    long[] all = LongStream.rangeClosed(0, last).toArray();
    List<Log.Entry> read = patiently(() -> log.readFrom(STREAM, 0));
    assertThat(read.stream().mapToLong(Log.Entry::offset).toArray()).startsWith(all);
    assertThat(patiently(() -> log.read(STREAM, new long[] {30})).getFirst())
        .isEqualTo(read.get(30).bytes());
  }

  /** Kafka's checksum leaves it out. The batches are so small that the index skips none. */
  @Test
  void aWrongBaseOffsetPassesNoRecordOffAsAnother() throws Exception {
    for (int count : new int[] {1, 1, 6, 1, 1, 6}) {
      List<byte[]> records =
          IntStream.range(0, count)
              .mapToObj(_ -> ("" + random.nextLong()).getBytes(UTF_8))
              .toList();
      patiently(() -> log.append(STREAM, records));
    }
    nodes.awaitEqualCopies();
    List<String> truth = texts(patiently(() -> log.readFrom(STREAM, 0)));
    Path replica = folder.resolve("log-" + leader()).resolve("baton-" + STREAM);
    Path segment = replica.resolve("0".repeat(20) + ".log");
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      for (long position = 0; position < file.length(); ) {
        file.seek(position);
        long baseOffset = file.readLong();
        int length = file.readInt();
        file.seek(position);
        file.writeLong(baseOffset ^ 1);
        for (int offset = 0; offset < truth.size(); offset++) {
          if (offset >= baseOffset - 1 && offset <= baseOffset + 2) {
            long from = offset;
            assertThat(texts(patiently(() -> log.readFrom(STREAM, from))))
                .as("from %d, with the batch at %d damaged", from, baseOffset)
                .isEqualTo(truth.subList(offset, truth.size()));
          }
        }
        file.seek(position);
        file.writeLong(baseOffset);
        position += Long.BYTES + Integer.BYTES + length;
      }
    }
  }

  /** Four records end the first file, so no answer shows a neighbour of their batch. */
  @Test
  void nobodyTakesOneReplicasWordForTheLastBatchOfAFile() throws Exception {
    appendOneBatchAndBeginAFile("baton");
    nodes.awaitEqualCopies();
    int leader = leader();

    flipInFirstFile(leader, Long.BYTES - 1); // The batch now ends just where the stream does.
    assertThat(texts(patiently(() -> log.readFrom(STREAM, 1)))).containsExactly("b", "c", "d", "e");
    flipInFirstFile(leader, Long.BYTES - 1);

    append();
    for (int node = 0; node < 3; node++) {
      flipInFirstFile(node, node == leader ? Long.BYTES - 1 : CHECKSUM_AT);
    }
    assertThatThrownBy(() -> log.readFrom(STREAM, 1)).isInstanceOf(LogUnavailable.class);
  }

  /** In its copy the next batch would follow the shifted one, and so confirm it to any reader. */
  @Test
  void aFollowerDoesNotCopyAShiftedBatch() throws Exception {
    int laggard = 2;
    nodes.awaitInSync(0, 1, 2);
    nodes.signal(laggard, "STOP");
    nodes.awaitInSync(0, 1);
    appendOneBatchAndBeginAFile("baton");
    append();
    flipInFirstFile(leader(), Long.BYTES - 1);
    nodes.signal(laggard, "CONT");

    while (firstFile(laggard).toFile().length() == 0
        && !nodes.output().contains("would leave a gap")) {
      Thread.sleep(50);
    }
    assertThat(new Segment(firstFile(laggard)).check().damaged()).isFalse();
  }

  /** No worker accepts such a topic, but a backup may have to read one. */
  @Test
  void theOnlyReplicaNeedsNoSecond() throws Exception {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", nodes.settings().bootstrapServers()))) {
      var topic = new NewTopic("single", Streams.COUNT, (short) 1);
      topic.configs(Map.of("min.insync.replicas", "1", "retention.ms", "-1", "segment.ms", "1000"));
      LogNodes.create(admin, topic);
    }
    appendOneBatchAndBeginAFile("single");

    try (KafkaLog single = new KafkaLog(nodes.settings("single", new Properties()))) {
      assertThat(texts(patiently(() -> single.readFrom(STREAM, 1))))
          .containsExactly("b", "c", "d", "e");
    }
  }

  private void appendOneBatchAndBeginAFile(String topic) {
    var text = new StringSerializer();
    Map<String, Object> settings = clientSettings();
    settings.put("linger.ms", 60_000);
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (String record : List.of("a", "b", "c", "d")) {
        var _ = producer.send(new ProducerRecord<>(topic, STREAM, 0L, null, record));
      }
      producer.flush();
      // A later date begins a new file.
      var _ = producer.send(new ProducerRecord<>(topic, STREAM, 10_000L, null, "e"));
    }
  }

  private Path firstFile(int node) {
    return folder.resolve("log-%d/baton-%d/%020d.log".formatted(node, STREAM, 0));
  }

  private void flipInFirstFile(int node, int position) throws IOException {
    try (var file = new RandomAccessFile(firstFile(node).toFile(), "rw")) {
      file.seek(position);
      int flipped = file.read() ^ 1;
      file.seek(position);
      file.write(flipped);
    }
  }

  /** A batch that fills an answer has no neighbour there, so the other replicas are asked. */
  @Test
  @Timeout(60)
  void anAnswerThatCannotBeCheckedSpoilsNoLaterRead() throws Exception {
    byte[] large = new byte[300_000];
    random.nextBytes(large);
    byte[] small = {1};
    // All in one try, since a read that fails gets a new consumer.
    List<Log.Entry> afterTrim =
        patiently(
            () -> {
              long[] offsets = log.append(STREAM, List.of(large));
              long last = log.append(STREAM, List.of(small))[0];
              assertThat(log.read(STREAM, offsets)).containsExactly(large);
              log.trim(STREAM, last);
              return log.readFrom(STREAM, offsets[0]);
            });
    assertThat(afterTrim.getFirst().bytes()).isEqualTo(small);
  }

  private static List<String> texts(List<Log.Entry> entries) {
    return entries.stream().map(entry -> new String(entry.bytes(), UTF_8)).toList();
  }

  @Test
  void aDeposedLeadersEndIsNotTakenForThePresent() throws Exception {
    try (KafkaLog reader = new KafkaLog(nodes.settings())) {
      append();
      patiently(() -> readToTheEnd(reader));
      int deposed = leader();
      int[] others = IntStream.range(0, 3).filter(node -> node != deposed).toArray();
      nodes.signal(deposed, "STOP");
      append();
      long last = append(); // The first may have been waiting for the frozen node too.
      for (int node : others) {
        nodes.signal(node, "STOP");
      }
      nodes.signal(deposed, "CONT"); // Nobody can tell it that it leads no more.

      assertThatThrownBy(() -> readToTheEnd(reader)).isInstanceOf(LogUnavailable.class);
      for (int tries = 0; tries < 3; tries++) {
        assertThatThrownBy(() -> log.readFrom(STREAM, 0)).isInstanceOf(LogUnavailable.class);
      }

      for (int node : others) {
        nodes.signal(node, "CONT");
      }
      assertThat(patiently(() -> readToTheEnd(reader))).map(Log.Entry::offset).contains(last);
    }
  }

  private static List<Log.Entry> readToTheEnd(Log reader) {
    reader.confirmEnd(STREAM);
    return reader.readFrom(STREAM, 0);
  }

  /** Each record is large enough to get an entry in the index. */
  private long append() throws InterruptedException {
    byte[] bytes = new byte[6_000];
    random.nextBytes(bytes);
    return patiently(() -> log.append(STREAM, List.of(bytes)))[0];
  }

  private int leader() throws Exception {
    try (Admin admin = Admin.create(clientSettings())) {
      var topic = admin.describeTopics(List.of("baton")).allTopicNames().get().get("baton");
      return topic.partitions().get(STREAM).leader().id();
    }
  }

  /** A frozen node holds such a client up only briefly. */
  private Map<String, Object> clientSettings() {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", nodes.settings().bootstrapServers());
    settings.put("request.timeout.ms", 1_000);
    settings.put("socket.connection.setup.timeout.ms", 1_000);
    return settings;
  }

  private static <T> T patiently(Supplier<T> call) throws InterruptedException {
    for (; ; Thread.sleep(50)) {
      try {
        return call.get();
      } catch (LogUnavailable notYet) {
        // The test's timeout ends this.
      }
    }
  }
}
