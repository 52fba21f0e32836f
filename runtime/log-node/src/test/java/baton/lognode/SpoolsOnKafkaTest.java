package baton.lognode;

import static baton.lognode.Writers.patiently;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.engine.cluster.port.Streams;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Segment;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.SpoolTopic;
import baton.server.kafka.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a takeover assumes of a {@link Spool} of 0.4.0, on real log nodes. */
@Tag("processes")
@Timeout(600)
class SpoolsOnKafkaTest {
  /** What a new connection shows. */
  private record Seen(long epoch, List<String> records, List<SpoolNote> notes) {
    boolean mayHaveLostRecordsOf(long earlierEpoch) {
      return notes.stream()
          .anyMatch(note -> note.isOfARunAfter(earlierEpoch) && note.lost() == Extent.ANY_RECORD);
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  KafkaLog log;

  @BeforeEach
  void start() throws Exception {
    nodes = new LogNodes(folder);
    nodes.startAll();
    Topic.prepare(nodes.settings());
    log = new KafkaLog(nodes.settings());
    prepareSpools();
  }

  /** As a leader of 0.4.0 does. */
  private void prepareSpools() throws Exception {
    nodes.awaitReady(0, 1, 2);
    String name = SpoolTopic.nameFor(Topic.idOf(nodes.settings()));
    Map<String, String> settings =
        Map.of(
            "min.insync.replicas", "1",
            "retention.ms", "-1",
            "segment.ms", "1000",
            "message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", nodes.address(0).toString()))) {
      var replicas = Map.of(0, List.of(0), 1, List.of(1), 2, List.of(2));
      admin.createTopics(List.of(new NewTopic(name, replicas).configs(settings))).all().get();
    }
  }

  @AfterEach
  void stop() {
    log.close();
    nodes.close();
  }

  @Test
  void everyRestartEndsTheConnectionAndTheEpoch() throws Exception {
    Spool before = append(1, "kept");
    long epoch = before.epoch();
    nodes.copyDisk(1);
    append(1, "lost with the old disk").close();

    nodes.kill(1);
    nodes.restoreDisk(1);
    nodes.start(1);
    Seen onOldDisk = read(1);

    assertThat(onOldDisk.records()).containsOnly("kept");
    assertThat(onOldDisk.epoch()).isNotEqualTo(epoch);
    assertThatThrownBy(() -> before.append(new byte[1])).isInstanceOf(LogUnavailable.class);

    nodes.awaitReady(0, 1, 2);
    append(0, "outlasts a blackout").close();
    long otherEpoch = read(0).epoch();
    nodes.kill(0, 1, 2);
    nodes.startAll();

    assertThat(read(0).records()).containsOnly("outlasts a blackout");
    assertThat(read(0).epoch()).isNotEqualTo(otherEpoch);
    assertThat(read(1).epoch()).isNotIn(epoch, onOldDisk.epoch());
  }

  @Test
  void aTrimShowsThatKafkaHasFencedTheNodeForAMoment() throws Exception {
    Spool before = append(1, "kept");
    long epoch = before.epoch();

    nodes.signal(1, "STOP");
    while (isListed(1)) {
      Thread.sleep(100);
    }
    nodes.signal(1, "CONT");
    while (read(1).epoch() == epoch) {
      Thread.sleep(100);
    }

    assertThatThrownBy(() -> before.trim(0)).isInstanceOf(LogUnavailable.class);
    while (read(1).notes().stream().noneMatch(note -> note.hasRunSince(epoch))) {
      Thread.sleep(100);
    }
  }

  /** Kafka lists only the brokers that it has not fenced. */
  private boolean isListed(int node) throws InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", nodes.address(0).toString()))) {
      return admin
          .describeCluster(new DescribeClusterOptions().timeoutMs(1_000))
          .nodes()
          .get()
          .stream()
          .anyMatch(each -> each.id() == node);
    } catch (ExecutionException notYet) {
      return true;
    }
  }

  @Test
  void theOtherSpoolsTakeNewConnectionsWhileANodeIsDown() throws Exception {
    append(0, "before").close();

    nodes.kill(2);
    while (isListed(2)) {
      Thread.sleep(100);
    }

    append(0, "after").close();
    append(1, "after").close();
    assertThat(read(0).records()).containsOnly("before", "after");
    assertThatThrownBy(() -> log.spool(2).epoch()).isInstanceOf(LogUnavailable.class);
  }

  @Test
  void aSpoolThatHasLostRecordsSaysSoAfterEveryRestart() throws Exception {
    append(0, "committed").close();
    append(1, "committed").close();
    append(1, "later").close();
    long[] epochs = {read(0).epoch(), read(1).epoch(), read(2).epoch()};
    nodes.awaitReady(0, 1, 2);

    nodes.kill(0, 1, 2);
    nodes.wipeDisk(0);
    spoil(1, "committed");
    nodes.startAll();
    nodes.awaitReady(0, 1, 2);
    nodes.kill(1);
    nodes.start(1);
    nodes.awaitReady(0, 1, 2);

    assertThat(read(0).mayHaveLostRecordsOf(epochs[0])).isTrue();
    assertThat(read(1).mayHaveLostRecordsOf(epochs[1])).isTrue();
    assertThat(read(1).mayHaveLostRecordsOf(read(1).epoch())).isFalse();
    assertThat(read(2).mayHaveLostRecordsOf(epochs[2])).isFalse();
  }

  @Test
  void soDoesOneWhoseFolderIsMissingAfterATrim() throws Exception {
    for (int count = 0; count < 10; count++) {
      append(2, "copied").close();
    }
    append(2, "committed").trim(10);
    long epoch = read(2).epoch();
    Path trims = folder.resolve("log-2/baton-trims");
    while (!Files.exists(trims) || !Files.readString(trims).contains(" 2 10\n")) {
      Thread.sleep(100);
    }

    nodes.stop(2);
    Utils.delete(segmentsOf(2).getFirst().file().getParent().toFile());
    nodes.start(2);
    nodes.awaitReady(2);

    assertThat(read(2).mayHaveLostRecordsOf(epoch)).isTrue();
  }

  @Test
  void soDoesOneOnAnOldDisk() throws Exception {
    nodes.awaitReady(0, 1, 2);
    nodes.copyDisk(0);
    KafkaFolder disk = new KafkaFolder(folder.resolve("log-0"));
    for (long copied = disk.position().endOffset(); disk.position().endOffset() < copied + 40; ) {
      Thread.sleep(200);
    }
    append(0, "committed").close();
    long epoch = read(0).epoch();

    nodes.kill(0, 1, 2);
    nodes.restoreDisk(0);
    nodes.startAll();
    nodes.awaitReady(0, 1, 2);

    assertThat(read(0).mayHaveLostRecordsOf(epoch)).isTrue();
  }

  @Test
  void aSpoolsTopicFileCostsNoRecord() throws Exception {
    append(1, "kept").close();
    nodes.awaitReady(0, 1, 2);

    nodes.kill(1);
    Files.writeString(segmentsOf(1).getFirst().file().resolveSibling("partition.metadata"), "bad");
    nodes.start(1);
    nodes.awaitReady(1);

    assertThat(read(1).records()).containsOnly("kept");
    assertThat(nodes.output()).doesNotContain("afresh");
  }

  private void spoil(int node, String record) throws IOException {
    Path file = segmentsOf(node).getFirst().file();
    String spoilt = "#".repeat(record.length());
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace(record, spoilt), ISO_8859_1);
  }

  @Test
  void aNodeGoesOnWithASpoolThatIsDamagedOrLost() throws Exception {
    for (String record : List.of("first", "damaged", "last")) {
      append(2, record).close();
    }
    nodes.awaitReady(0, 1, 2);

    nodes.kill(2);
    spoil(2, "damaged");
    nodes.start(2);
    nodes.awaitReady(2);

    assertThat(read(2).records()).containsOnly("first", "last");

    nodes.kill(2);
    nodes.wipeDisk(2);
    nodes.start(2);
    nodes.awaitReady(2);
    append(2, "anew").close();

    assertThat(read(2).records()).containsOnly("anew");
    assertThat(patiently(() -> log.append(Streams.CONTROL, List.of(new byte[1])))).hasSize(1);
  }

  @Test
  void aTrimUpToANewFileErasesAllBeforeItAndTheTopicGoesWithItsLog() throws Exception {
    for (int round = 0; round < 2; round++) {
      append(0, "secret").close();
      patiently(
          () -> {
            try (Spool spool = log.spool(0)) {
              spool.trim(spool.appendInNewFile("mark".getBytes(ISO_8859_1)));
              return true;
            }
          });

      assertThat(read(0).records()).containsOnly("mark");
      while (hasFileWith(0, "secret")) {
        Thread.sleep(200);
      }
    }

    Topic.delete(nodes.settings(), Topic.idOf(nodes.settings()));

    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", nodes.settings().bootstrapServers()))) {
      while (admin.listTopics().names().get().stream().anyMatch(SpoolTopic::isNamed)) {
        Thread.sleep(200);
      }
    }
  }

  /** Returns the connection that took it. A try that failed may have stored it too. */
  private Spool append(int node, String record) throws InterruptedException {
    return patiently(
        () -> {
          Spool spool = log.spool(node);
          var _ = spool.append(record.getBytes(ISO_8859_1));
          return spool;
        });
  }

  private Seen read(int node) throws InterruptedException {
    return patiently(
        () -> {
          try (Spool spool = log.spool(node)) {
            List<String> records = new ArrayList<>();
            List<SpoolNote> notes = new ArrayList<>();
            var _ =
                spool.visitFrom(
                    0, each -> records.add(new String(each.bytes(), ISO_8859_1)), notes::add);
            return new Seen(spool.epoch(), records, notes);
          }
        });
  }

  private boolean hasFileWith(int node, String text) throws IOException {
    for (Segment segment : segmentsOf(node)) {
      try {
        if (Files.readString(segment.file(), ISO_8859_1).contains(text)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // Kafka has just deleted it.
      }
    }
    return false;
  }

  private List<Segment> segmentsOf(int node) throws IOException {
    return KafkaFolder.segmentsOf(
        new KafkaFolder(folder.resolve("log-" + node))
            .replicas().stream()
                .filter(replica -> SpoolTopic.isNamed(replica.getFileName().toString()))
                .findAny()
                .orElseThrow());
  }
}
