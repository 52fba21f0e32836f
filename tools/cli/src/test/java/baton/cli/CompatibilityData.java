package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;

import baton.command.Launcher;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Provider;
import baton.engine.state.Partitioner;
import baton.server.archive.LogReader;
import baton.server.filelog.FileLogView;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.steps.program.Program;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Makes this version's log, disks and backup for {@link CompatibilityTest}, once for each release:
 *
 * <pre>mvn -pl tools/cli -am test -Dtest=CompatibilityData -Dbaton.compatibility.write=true</pre>
 */
@Timeout(600)
@EnabledIfSystemProperty(named = "baton.compatibility.write", matches = "true")
class CompatibilityData {
  static final Path FOLDER =
      Path.of(System.getProperty("baton.home"), "tools/cli/src/test/resources/compatibility");

  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<String> history = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void write() throws Exception {
    Path kept = FOLDER.resolve(Launcher.VERSION.substring("baton ".length()));
    assertThat(kept).as("what a release has written is never replaced").doesNotExist();
    Path data = folder.resolve("data");
    List<String> source = Files.readAllLines(FOLDER.resolve("Library.java"));
    Path application = Files.createDirectory(folder.resolve("app"));
    Files.copy(FOLDER.resolve("Annex.java"), application.resolve("Annex.java"));
    List<String> wing = Files.readAllLines(FOLDER.resolve("Wing.java"));
    Files.write(
        application.resolve("Wing.java"),
        wing.stream()
            .filter(line -> !line.endsWith("// third deploy"))
            .map(line -> line.replace("// was: ", ""))
            .toList());

    Files.write(
        application.resolve("Library.java"),
        source.stream().filter(line -> !line.endsWith("// second deploy")).toList());
    try (var dev =
        new DevProcess(
            application, data, "--set=minBytesBetweenBases=1024", "--set=layerMillis=0")) {
      writeBase(dev, data);
      writeLayers(dev, data);
    }
    Files.write(application.resolve("Library.java"), source);
    try (var dev = new DevProcess(application, data)) {
      setReceiver(dev);
      writeDeltas(dev, data);
    }
    Files.write(application.resolve("Wing.java"), wing);
    try (var issuer = new OneUserIssuer();
        var dev =
            new DevProcess(
                application,
                data,
                "--set=snapshotMillis=3600000",
                "--oidc-issuer=" + issuer.url,
                "--oidc-audience=" + OneUserIssuer.AUDIENCE)) {
      writeInput(dev);
      writeWingInput(dev, issuer.token());
    }
    checkContents(logState(data));
    checkWingContents(data);

    assertThat(Commands.run("backup", "--log", data, "-o", folder.resolve("backup")).status())
        .isZero();
    Files.deleteIfExists(folder.resolve("backup/lock"));
    try (Stream<Path> files = Files.list(folder.resolve("backup"))) {
      assertThat(files).anyMatch(file -> file.getFileName().toString().startsWith("layer-"));
    }
    List<String> clusterHistory = writeCluster(application, folder.resolve("cluster"));
    copyFiles(data.resolve("log"), kept.resolve("log"));
    zip(data, "{store,baton-*}", kept.resolve("dev-disk.zip"));
    zip(folder.resolve("cluster"), "{log,worker}-?", kept.resolve("cluster-disks.zip"));
    copyFiles(folder.resolve("backup"), kept.resolve("backup"));
    Files.write(kept.resolve("history.jsonl"), history);
    Files.write(kept.resolve("cluster-history.jsonl"), clusterHistory);
  }

  static void copyFiles(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        copy(file, to);
      }
    }
  }

  private static void copy(Path fileOrFolder, Path into) throws IOException {
    Path copy = into.resolve(fileOrFolder.getFileName().toString());
    if (Files.isDirectory(fileOrFolder)) {
      copyFiles(fileOrFolder, copy);
    } else if (!fileOrFolder.endsWith("baton-admin-token")) {
      Files.copy(fileOrFolder, copy);
    }
  }

  /** Disks are kept in zip files, since they are mostly room that is set aside. */
  private static void zip(Path from, String glob, Path zip) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zip, Map.of("create", "true"));
        DirectoryStream<Path> chosen = Files.newDirectoryStream(from, glob)) {
      for (Path each : chosen) {
        copy(each, archive.getPath("/"));
      }
    }
  }

  static void unzip(Path zip, Path to) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zip)) {
      copyFiles(archive.getPath("/"), to);
    }
  }

  /**
   * Restores the backup onto real nodes, which are killed just after a request of their own.
   * Returns the history as they tell it, since an abort that they replayed has no stack trace.
   */
  private List<String> writeCluster(Path application, Path nodes) throws Exception {
    try (var cluster = new ClusterProcesses(application, nodes)) {
      String log = cluster.startLog();
      assertThat(Commands.run("restore", folder.resolve("backup"), "--log", log).status()).isZero();
      cluster.up();
      setReceiver(cluster);
      List<String> retried = new ArrayList<>();
      for (String line : history) {
        JsonNode request = JSON.readTree(line).get(0);
        retried.add(
            JSON.writeValueAsString(List.of(request, cluster.call(List.of(request)).get(0))));
      }
      try (KafkaLog kafka = new KafkaLog(new KafkaSettings(log, "baton", new Properties()))) {
        JsonNode replies = cluster.call(List.of(request("in-cluster", "Member", "join", "di")));
        assertThat(replies.at("/0/status").asText()).isEqualTo("committed");
        cluster.kill("worker-0");
        cluster.kill("worker-1");
        ControlLogState state = ControlLogState.read(kafka);
        checkKeysAndReceiver(state);
      }
      return retried;
    }
  }

  private void writeBase(DevProcess dev, Path data) throws Exception {
    record(dev, "Library", "found");
    for (String member : List.of("ada", "bob", "cy")) {
      record(dev, "Member", "join", member);
    }
    for (String reminder : List.of("overdue", "distant", "letter", "gone", "gone-late")) {
      record(dev, "Reminder", "create", reminder);
    }
    record(dev, "Reminder/overdue", "schedule", "2001-01-01T00:00:00Z");
    record(dev, "Reminder/distant", "schedule", "2999-01-01T00:00:00Z");
    record(dev, "Reminder/letter", "write", 2);
    record(dev, "Annex", "file", 0, 600);
    record(dev, "Annex", "enrol", "Ayr", "ada");
    record(dev, "Purchase", "begin", "asleep");
    record(dev, "Purchase", "begin", "ended");
    record(dev, "Library", "lend", "ada", "Emma", 0);
    record(dev, "Library", "lend", "ada", "", 0);
    for (String shelf : List.of("top", "gone", "full")) {
      record(dev, "Shelf", "build", shelf, 10);
    }
    record(dev, "Repair", "begin", "roof");
    awaitSnapshot(data, record(dev, "Library", "lend", "ada", "Élan vital", 0));
    awaitSnapshot(data, churn(dev, "Shelf/full", "fill"));
    long earlier = logState(data).snapshot().orElseThrow().number();
    Await.until(
        () -> {
          awaitSnapshot(data, churn(dev, "Shelf/full", "fill"));
          return baseIn(data).number() > earlier;
        });
  }

  /** It takes two for the log to drop deltas, and so for a backup to copy the layers. */
  private void writeLayers(DevProcess dev, Path data) throws Exception {
    Snapshot.Base base = baseIn(data);
    record(dev, "Shelf/top", "label", "oak");
    record(dev, "Shelf/gone", "remove");
    awaitSnapshot(data, record(dev, "Wing", "donations", donation(0, 5)));
    long number = logState(data).snapshot().orElseThrow().number();
    Await.until(
        () -> {
          awaitSnapshot(data, churn(dev, "Library/main", "loans"));
          Snapshot snapshot = logState(data).snapshot().orElseThrow();
          assertThat(snapshot.base().number()).isEqualTo(base.number());
          return snapshot.base().lastNumber() >= number
              && snapshot.oldestKeptNumber() > base.number();
        });
  }

  /** What {@code baton consume} sends for one record. */
  static JsonNode donation(long offset, int books) throws IOException {
    return JSON.readTree(
        """
        {"action": "RUN", "topic": "gifts", "topicId": "first", "partition": 0, "from": %d, "to": %d, "error": null,
         "entries": [{"partition": 0, "offset": %d, "time": "2026-01-01T00:00:00Z", "key": null, "value": {"books": %d}}]}
        """
            .formatted(offset, offset + 1, offset, books));
  }

  /** It is never called. A webhook is left out, since the log would name a file of this host. */
  private static void setReceiver(WorkerEndpoint worker) throws Exception {
    String words = "effect set Invoice https://billing.invalid/invoices --answers 402 --rate 7";
    Commands.Outcome outcome;
    do {
      outcome = Commands.run((Object[]) (words + " --url " + worker.url()).split(" ", -1));
    } while (outcome.errors().contains("Ask for it again"));
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
  }

  private void writeWingInput(DevProcess dev, String token) throws Exception {
    record(dev, "Wing", "donations", donation(1, 8));
    record(dev, "Repair", "begin", "door");
    // Until the worker has read the issuer's keys, it gives a 503.
    Await.until(
        () ->
            dev.callAs(token, request("signed-in", "Wing", "sign"))
                .at("/0/status")
                .asText()
                .equals("committed"));
  }

  private static void checkWingContents(Path data) throws IOException {
    ControlLogState state = logState(data);
    Snapshot snapshot = state.snapshot().orElseThrow();
    assertThat(snapshot.base().number()).isPositive();
    assertThat(snapshot.base().layers().orElseThrow().count()).isGreaterThan(1);
    checkKeysAndReceiver(state);
    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      LogReader reader = new LogReader(log, Duration.ZERO);
      Program program = reader.program(reader.head().code());
      assertThat(program.awaitsSweep(snapshot.storedKinds().toBitSet()))
          .as("stored objects that await their migration")
          .isTrue();
    }
  }

  private static void checkKeysAndReceiver(ControlLogState state) {
    assertThat(state.snapshot().orElseThrow().partitioner()).isNotEqualTo(Partitioner.UNKEYED);
    assertThat(state.roster().orElseThrow().providers())
        .map(Provider::key)
        .containsExactly("effect Invoice");
  }

  /** A call that the history leaves out. Returns its position. */
  private static long churn(WorkerEndpoint worker, String target, String method) throws Exception {
    JsonNode reply =
        worker.call(List.of(request(UUID.randomUUID().toString(), target, method))).get(0);
    assertThat(reply.path("status").asText()).as("%s", reply).isEqualTo("committed");
    return reply.path("position").asLong();
  }

  private static Snapshot.Base baseIn(Path data) throws IOException {
    return logState(data).snapshot().orElseThrow().base();
  }

  private void writeDeltas(DevProcess dev, Path data) throws Exception {
    awaitSnapshot(data, record(dev, "Library", "lend", "ada", "Ulysses", 10));
    record(dev, "Library", "lend", "bob", "", 0);
    record(dev, "Annex", "discard", 7);
    record(dev, "Annex", "enrol", "Ayr", "cy");
    record(dev, List.of(request("first-page", "Annex", "readers", "Ayr", null)));
    record(dev, "Purchase", "begin", "asking");
    awaitSnapshot(data, record(dev, "Reminder/gone", "remove"));
  }

  private void writeInput(DevProcess dev) throws Exception {
    record(dev, "Library", "lend", "bob", "Kim", 0);
    record(dev, "Library", "lend", "bob", "", 0);
    record(dev, "Reminder/gone-late", "remove");
    record(dev, "Annex", "file", 600, 700);
    record(dev, "Purchase", "begin", "unapproved");
    // These conflict, and some do more work than a batch allows, so some are struck and deferred.
    record(
        dev,
        IntStream.range(0, 8)
            .mapToObj(
                i -> request("together-" + i, "Library", "lend", "cy", "Dune", i % 2 * 3_000_000))
            .toList());
  }

  private static void checkContents(ControlLogState log) {
    assertThat(log.code().orElseThrow().ancestors()).as("earlier deploys").isNotEmpty();
    Snapshot snapshot = log.snapshot().orElseThrow();
    assertThat(snapshot.number() - snapshot.base().number()).as("deltas").isGreaterThan(1);
    assertThat(log.batches())
        .flatMap(manifest -> manifest.parts())
        .flatMap(part -> BatchPart.decode(((Payload.InlinePayload) part).bytes()).calls())
        .as("calls to replay")
        .hasSizeGreaterThanOrEqualTo(13);
  }

  /** Returns the position. */
  private long record(DevProcess dev, String target, String method, Object... arguments)
      throws Exception {
    // Dated IDs are stored differently from others, so both kinds are used.
    String format = history.size() % 2 == 0 ? "request-%d" : "019b76da-a800-7000-8000-%012d";
    JsonNode request = request(format.formatted(history.size()), target, method, arguments);
    return record(dev, List.of(request)).at("/0/position").asLong();
  }

  private JsonNode record(DevProcess dev, List<? extends JsonNode> requests) throws Exception {
    JsonNode replies = dev.call(requests);
    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).has("position")).as("%s", replies.get(i)).isTrue();
      history.add(JSON.writeValueAsString(List.of(requests.get(i), replies.get(i))));
    }
    return replies;
  }

  private static void awaitSnapshot(Path data, long position) throws Exception {
    Await.until(() -> logState(data).snapshot().orElseThrow().position() > position);
  }

  private static ControlLogState logState(Path data) throws IOException {
    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      return ControlLogState.read(log);
    }
  }
}
