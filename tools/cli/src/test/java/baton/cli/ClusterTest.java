package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Streams;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real worker and Kafka processes. One long story, since starting them is what takes the time. */
@Tag("processes")
@Timeout(600)
class ClusterTest {
  private final int port = FreePorts.run(1_000);
  private final Bank bank = new Bank(port, 4);
  private volatile boolean loading = true;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void survivesFaultsAndComesBackLargerFromTrimmedLogsAlone() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    up(application, 4);
    Thread load = Thread.ofPlatform().daemon().start(this::load);
    for (String name : List.of("worker-0", "log-1")) {
      bank.moveSome();
      kill(name);
      bank.moveSome();
      assertThat(cluster("status").status()).isOne();
      empty(name);
      assertThat(cluster("start", name).errors()).isEmpty();
    }
    awaitTrimmings(3);
    killAll(); // In the middle of the load, like a blackout.

    for (int worker = 0; worker < 4; worker++) {
      empty("worker-" + worker);
    }
    bank.useWorkers(port, 7);
    up(Bank.writeSource(application, "two"), 7);
    assertThat(bank.version()).as("a start deploys nothing").isEqualTo("one");

    bank.moveSome();
    while (countReplays() == 0) { // Each fault so far came just after a snapshot.
      killAll();
      up(application, 7);
      bank.moveSome();
    }
    assertThat(cluster("down").status()).isZero();
    long replayCount = countReplays();
    assertThat(replayCount).isPositive();
    up(application, 7);
    assertThat(countReplays()).as("a stop under load leaves no replay").isEqualTo(replayCount);
    loading = false;
    load.join();
    bank.audit();
  }

  @AfterEach
  void down() {
    cluster("down");
  }

  private void load() {
    while (loading) {
      bank.moveSome();
      Await.pause();
    }
  }

  private void up(Path application, int workerCount) {
    Commands.Outcome outcome =
        cluster(
            "up",
            application,
            "--workers",
            workerCount,
            "--port",
            port,
            "--worker-memory",
            300,
            "--",
            "--set",
            "minBytesBetweenBases=10000",
            "--set",
            "trimMillis=200",
            "--set",
            "maxInlineBytes=0",
            "--set",
            "snapshotMillis=200");
    assertThat(outcome.errors()).isEmpty();
  }

  /** Waits until the start of each kind of stream has moved that many times. */
  private void awaitTrimmings(int count) throws Exception {
    String server = node("log-0").path("address").asText();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
      awaitTrimmings(admin, Streams.CONTROL, count, () -> false);
      awaitTrimmingsOfInput(admin, count);
      awaitTrimmings(admin, Streams.state(0), count, () -> false);
    }
  }

  /** An appender leaves a stream for good if another wins a race, so only those in use can move. */
  private static void awaitTrimmingsOfInput(Admin admin, int count) throws Exception {
    boolean hasAnyMoved = false;
    for (int stream = Streams.input(0); stream < Streams.state(0); stream++) {
      int each = stream;
      hasAnyMoved |= awaitTrimmings(admin, stream, count, () -> isUnused(admin, each));
    }
    assertThat(hasAnyMoved).as("some input stream is in use").isTrue();
  }

  /**
   * Whether it holds no more than the losers of a few races, and takes no record while the other
   * input streams take forty.
   */
  private static boolean isUnused(Admin admin, int stream) throws Exception {
    long end = offsetOf(admin, stream, OffsetSpec.latest());
    if (end - offsetOf(admin, stream, OffsetSpec.earliest()) >= 20) {
      return false;
    }
    long wantedCount = countInput(admin) + 40;
    Callable<Boolean> isQuiet = () -> offsetOf(admin, stream, OffsetSpec.latest()) == end;
    Await.until(() -> countInput(admin) >= wantedCount || !isQuiet.call());
    return isQuiet.call();
  }

  private static long countInput(Admin admin) throws Exception {
    long count = 0;
    for (int stream = Streams.input(0); stream < Streams.state(0); stream++) {
      count += offsetOf(admin, stream, OffsetSpec.latest());
    }
    return count;
  }

  /** Returns false if it was excused first. */
  private static boolean awaitTrimmings(
      Admin admin, int stream, int count, Callable<Boolean> isExcused) throws Exception {
    Set<Long> starts = new HashSet<>(Set.of(0L));
    Await.until(
        () -> {
          starts.add(offsetOf(admin, stream, OffsetSpec.earliest()));
          return starts.size() > count || isExcused.call();
        });
    return starts.size() > count;
  }

  private static long offsetOf(Admin admin, int stream, OffsetSpec which) throws Exception {
    TopicPartition partition = new TopicPartition("baton", stream);
    return admin.listOffsets(Map.of(partition, which)).partitionResult(partition).get().offset();
  }

  private void kill(String name) throws IOException {
    ProcessHandle process = ProcessHandle.of(node(name).path("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  private void killAll() throws IOException {
    List<ProcessHandle> processes =
        nodes().map(node -> ProcessHandle.of(node.path("pid").asLong()).orElseThrow()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private long countReplays() throws IOException {
    long count = 0;
    for (int worker = 0; worker < 7; worker++) {
      String output = Files.readString(folder.resolve("cluster/output/worker-" + worker + ".log"));
      count += output.lines().filter(line -> line.contains("replaying: positions")).count();
    }
    return count;
  }

  private void empty(String name) throws IOException {
    Path data = Path.of(node(name).path("data").asText());
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private Stream<JsonNode> nodes() throws IOException {
    JsonNode listing = new ObjectMapper().readTree(folder.resolve("cluster/cluster.json").toFile());
    return listing.path("nodes").valueStream();
  }

  private JsonNode node(String name) throws IOException {
    return nodes().filter(node -> node.path("name").asText().equals(name)).findAny().orElseThrow();
  }

  private Commands.Outcome cluster(String command, Object... more) {
    Stream<Object> first = Stream.of("cluster", command, "--dir", folder.resolve("cluster"));
    return Commands.run(Stream.concat(first, Stream.of(more)).toArray());
  }
}
