package baton.lognode;

import static baton.lognode.Writers.patiently;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.OpenSpools;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What the commit protocol assumes of a {@link Spool}, on real log nodes. */
@Tag("processes")
@Timeout(600)
class SpoolsOnKafkaTest {
  /** What a new connection shows. */
  private record Seen(long epoch, List<String> records) {}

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
    while (patiently(log::prepareSpools).isEmpty()) {
      Thread.sleep(100);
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
  void aReplacedNodeIsNotReadyWhileTheControlStreamListsItsSpool() throws Exception {
    var _ = patiently(() -> Founding.attempt(log, new byte[1], 1));
    append(2, "uncopied").close();
    record(new OpenSpools(1, 0, List.of(new OpenSpools.Opened(2, read(2).epoch(), 1))));
    nodes.awaitInSync(0, 1, 2);

    nodes.kill(2);
    nodes.wipeDisk(2);
    nodes.start(2);
    for (String answer; !(answer = nodes.readiness(2)).equals("503 awaiting a worker"); ) {
      assertThat(answer).isNotEqualTo("200 ready");
      Thread.sleep(100);
    }
    record(OpenSpools.NONE);

    nodes.awaitReady(0, 1, 2);
  }

  /** As the leader would. */
  private void record(OpenSpools entry) throws InterruptedException {
    var _ =
        patiently(
            () -> {
              log.confirmEnd(Streams.CONTROL);
              ControlLogState state = ControlLogState.read(log);
              return new ControlRecord.LeaderAppend(
                      state.generation(), state.lastCommitted(), List.of(entry))
                  .appendTo(log);
            });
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
  void aNodeGoesOnWithASpoolThatIsDamagedOrLost() throws Exception {
    for (String record : List.of("first", "damaged", "last")) {
      append(2, record).close();
    }
    nodes.awaitReady(0, 1, 2);

    nodes.kill(2);
    Path file = segmentsOf(2).getFirst().file();
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("damaged", "DAMAGED"), ISO_8859_1);
    nodes.start(2);
    nodes.awaitReady(2);

    assertThat(read(2).records()).containsOnly("first");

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
            return new Seen(
                spool.epoch(),
                spool.readFrom(0).stream().map(each -> new String(each, ISO_8859_1)).toList());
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
