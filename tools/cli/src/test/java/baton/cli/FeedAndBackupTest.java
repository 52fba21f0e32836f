package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.server.archive.LogReader;
import baton.server.archive.Mark;
import baton.server.feed.Feed;
import baton.server.feed.LargeValues;
import baton.server.filelog.FileLog;
import baton.server.filelog.FileLogView;
import baton.steps.bytes.ByteWriter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The feed, lists, exports, backups and restores, on real processes with the log in files. */
@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class FeedAndBackupTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Add(String key, int from, int count, JsonNode reply) {
    long position() {
      return reply.path("position").asLong();
    }
  }

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Add> adds = new ArrayList<>();
  private Path served;
  private Process dev;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void anExportAndTheFeedAfterItGiveTheSerialState() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addUntilBases(2);
    add(List.of("long"), 5_000); // An inspection would cut this short.

    String mark = run("export", "--log", data, "-o", folder.resolve("export")).strip();
    Map<String, List<Integer>> state = new HashMap<>();
    apply(Files.readString(folder.resolve("export/Tally.jsonl")), state);
    assertThat(state).isEqualTo(serialState(Long.MAX_VALUE));

    addSome();
    add(List.of("newest"), 1);
    assertThat(listInPagesOf(7))
        .containsExactlyInAnyOrderElementsOf(serialState(Long.MAX_VALUE).keySet());
    assertThat(run("list", "Tally", "--url", url).lines())
        .containsExactlyInAnyOrderElementsOf(serialState(Long.MAX_VALUE).keySet());

    // The reader starts before a crash, and must go on after it.
    long until = lastPosition() + 100; // Positions have gaps, so the next one may be void.
    var follower = CompletableFuture.supplyAsync(() -> feed("--after", mark, "--until", until));
    Await.until(() -> get("/metrics").body().contains("baton_feed_readers 1.0"));
    kill();
    start(data, "one", 600);
    add(List.of("after the crash"), 1);
    while (lastPosition() < until) {
      addSome();
    }
    apply(follower.get(), state);
    long reached = parse(follower.get()).getLast().path("through").asLong();
    assertThat(reached).isGreaterThanOrEqualTo(until);
    assertThat(state).containsKey("after the crash").isEqualTo(serialState(reached));

    List<JsonNode> replies = new ArrayList<>();
    for (String shard : List.of("0/3", "1/3", "2/3")) {
      long through = -1;
      for (JsonNode line :
          parse(feed("--until", lastPosition(), "--only", "reply", "--shard", shard))) {
        if (line.has("through")) {
          assertThat(line.path("through").asLong()).isGreaterThan(through);
          through = line.path("through").asLong();
        } else {
          assertThat(line.path("position").asLong()).isGreaterThan(through);
          replies.add(((ObjectNode) line).without("kind"));
        }
      }
    }
    assertThat(replies).containsExactlyInAnyOrderElementsOf(adds.stream().map(Add::reply).toList());
    Mark beyond = new Mark(lastPosition() + 1_000, markAt(lastPosition()).history());
    assertThat(get("/v1/admin/feed?after=" + beyond).statusCode()).isEqualTo(409);
    assertThat(get("/v1/admin/feed?after=" + lastPosition()).statusCode()).isEqualTo(400);
    assertThat(get("/v1/admin/feed?shard=3/3").statusCode()).isEqualTo(400);

    showsAWakeAndTheDeletionThatItMakes(data);
    showsAnAnswer();
    readsNothingAndHoldsNobodyUp();
  }

  @Test
  void anExportAndTheFeedEqualANewExportAfterEachDeploy() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addUntilBases(2);
    add(List.of("never changed again"), 1);
    call(
        List.of(
            Map.of("id", "h", "class", "Hold", "method", "open", "args", List.of("h", 9_000_000))));
    Exported first = export(data);

    String renamed = "@Renamed(\"email\") private String address";
    deployTally(
        text -> text.replace("email", "address").replace("private String address", renamed));
    Exported second = export(data); // No request has run since the deploy.
    assertThat(second.entities).isNotEqualTo(first.entities);
    assertThat(follow(first, second)).isEqualTo(second.entities);
    assertThat(feed("--after", first.mark, "--until", second.mark)).doesNotContain("Hold/h");

    deployTally(
        text -> text.replace("String email = \"\"", "long visits").replace("email = next;", ""),
        "--drop",
        "Tally.address");
    addSome();
    Exported third = export(data);
    addUntilBases(2);
    Exported last = export(data);
    assertThat(follow(second, third)).isEqualTo(third.entities);
    assertThat(follow(first, last)).isEqualTo(last.entities);
  }

  /**
   * The last code no longer reads what the first stored, which a reader that is behind still gets.
   */
  @Test
  void andSoTheyDoAfterMigrations() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addSome();
    Exported first = export(data);
    call(List.of(request("note", "k0", "ann@example.org")));

    String field = "private String email = \"\";";
    String toLetters =
        "int letters; @Migration(2) void migrate(String email) { letters = email.length(); }";
    deployTally(text -> text.replace(field, toLetters).replace("email = next;", ""));
    Exported second = export(data);
    assertThat(second.entities.get("Tally/k0").path("letters").asInt()).isEqualTo(15);
    assertThat(follow(first, second)).isEqualTo(second.entities);

    String toText =
        "String text; @Migration(3) void migrate(int letters) { text = \"#\" + letters; }";
    deployTally(text -> text.replace(field, toText).replace("email = next;", ""));
    addSome();
    Exported last = export(data);
    assertThat(follow(second, last)).isEqualTo(last.entities);
    assertThat(follow(first, last)).isEqualTo(last.entities);
    assertThat(feed("--after", first.mark, "--until", last.mark)).doesNotContain("unreadable");
  }

  private record Exported(String mark, Map<String, JsonNode> entities) {}

  private Exported export(Path data) throws IOException {
    Path files = Files.createTempDirectory(folder, "export");
    Exported export =
        new Exported(run("export", "--log", data, "-o", files).strip(), new HashMap<>());
    for (String name : List.of("Tally.jsonl", "Hold.jsonl")) {
      parse(Files.readString(files.resolve(name)))
          .forEach(line -> export.entities.put(line.path("entity").asText(), line.get("fields")));
    }
    return export;
  }

  /** One export, and then the feed in two shards up to the mark of another. */
  private Map<String, JsonNode> follow(Exported from, Exported to) throws IOException {
    Map<String, JsonNode> copy = new HashMap<>(from.entities);
    for (String shard : List.of("0/2", "1/2")) {
      parse(feed("--after", from.mark, "--until", to.mark, "--only", "change", "--shard", shard))
          .stream()
          .filter(line -> line.has("entity"))
          .forEach(line -> copy.put(line.path("entity").asText(), line.get("fields")));
    }
    return copy;
  }

  private void deployTally(UnaryOperator<String> edit, Object... flags) throws IOException {
    Path sources = Tallies.writeSource(Files.createTempDirectory(folder, "next"), "two");
    Path tally = sources.resolve("Tally.java");
    Files.writeString(tally, edit.apply(Files.readString(tally)));
    run(Stream.concat(Stream.of("deploy", sources, "--url", url), Stream.of(flags)).toArray());
  }

  @Test
  void aBackupRestoresTheMiddleOfABatchAndUndoesADeploy() throws Exception {
    Path data = folder.resolve("data");
    Path backup = folder.resolve("backup");
    start(data, "one", 600);
    addSome();
    run("backup", "--log", data, "-o", backup);
    Map<Path, Object> firstFiles = modifiedTimes(backup);
    addUntilBases(2);
    addSome();
    List<Long> sentTogether =
        adds.subList(adds.size() - 30, adds.size()).stream().map(Add::position).sorted().toList();
    Tallies.writeSource(folder.resolve("app"), "two");
    Await.until(() -> echo(1).equals("two"));
    addSome();
    assertThat(Long.parseLong(run("backup", "--log", data, "-o", backup).strip()))
        .isGreaterThanOrEqualTo(lastPosition());
    assertThat(modifiedTimes(backup)).containsAllEntriesOf(firstFiles);
    kill();

    refusesEachDamagedFile(backup);
    assertThat(Commands.run("restore", backup, "--log", data).errors()).contains("not empty");

    long middle = oneWithinABatch(sentTogether, backup);
    Path restored = folder.resolve("restored");
    run("restore", backup, "--log", restored, "--to-position", middle);
    assertThat(Commands.run("backup", "--log", restored, "-o", backup).errors())
        .contains("another cluster");
    try (FileLogView log = new FileLogView(restored.resolve("log"))) {
      ControlLogState logState = ControlLogState.read(log);
      assertThat(logState.code().orElseThrow().ancestors()).isEmpty();
      assertThat(logState.batches().getLast().digest()).isEqualTo(LoggedBatch.UNKNOWN_DIGEST);
    }

    start(restored, "one", 600);
    assertThat(exportedState(restored)).isEqualTo(serialState(middle));
    for (Add add : adds.subList(adds.size() - 60, adds.size())) {
      JsonNode found = JSON.readTree(get("/v1/requests/" + add.reply.path("id").asText()).body());
      assertThat(found.equals(add.reply)).as("%s", add).isEqualTo(add.position() <= middle);
    }

    Add oldest = adds.getFirst();
    Map<String, Object> retry =
        new HashMap<>(request("add", oldest.key, oldest.from, oldest.count));
    retry.put("id", oldest.reply.path("id").asText());
    assertThat(call(List.of(retry)).get(0)).isEqualTo(oldest.reply);

    adds.removeIf(add -> add.position() > middle);
    purgesAnOldValueAndNothingElse(restored);
  }

  @Test
  void aBackupRestoresEitherSideOfASnapshotThatAReplayCutWithinABatch() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600, "snapshotMillis=1000000");
    addSome();
    addSome();
    kill();
    start(data, "one", 600, "budgetBytes=1024", "maxUncutBytes=256");
    Await.until(() -> logStateOf(data).batches().isEmpty());
    assertThat(logStateOf(data).snapshot().orElseThrow().number()).isGreaterThan(4);
    run("backup", "--log", data, "-o", folder.resolve("backup"));
    assertThat(parse(feed("--until", lastPosition(), "--only", "reply")))
        .filteredOn(line -> !line.has("through"))
        .<JsonNode>map(line -> ((ObjectNode) line).without("kind"))
        .containsExactlyInAnyOrderElementsOf(adds.stream().map(Add::reply).toList());
    kill();

    for (int index : new int[] {20, 45}) {
      long position = adds.stream().map(Add::position).sorted().toList().get(index);
      Path restored = folder.resolve("restored-" + index);
      run("restore", folder.resolve("backup"), "--log", restored, "--to-position", position);
      start(restored, "one", 600);
      assertThat(exportedState(restored)).isEqualTo(serialState(position));
      kill();
    }
  }

  @Test
  void aReplayThatDiffersNamesItsRequestAndAWayOutThatWorks() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 0, "snapshotMillis=1000000");
    addSome();
    add(List.of("last"), 1);
    kill();
    long forged = commitRequestsWithAWrongDigest(data, 1);

    Path output = folder.resolve("stopped");
    dev =
        Commands.start(
            output, List.of("dev", folder.resolve("app"), "--dir", data, "--port", port));
    assertThat(dev.waitFor()).isNotZero();
    assertThat(Files.readString(output))
        .contains("in the request forged.", "`--set acceptReplayBefore=" + (forged + 1) + "`")
        .contains("those at positions %d to %d then".formatted(forged, forged));

    Path restored = folder.resolve("restored");
    run("backup", "--log", data, "-o", folder.resolve("backup"));
    run("restore", folder.resolve("backup"), "--log", restored, "--to-position", forged - 1);
    start(restored, "one", 0);
    assertThat(exportedState(restored)).isEqualTo(serialState(Long.MAX_VALUE));
    assertThat(get("/v1/requests/forged").statusCode()).isEqualTo(404);

    dev.destroyForcibly().waitFor();
    start(data, "one", 0, "acceptReplayBefore=" + (forged + 1));
    assertThat(get("/v1/requests/forged").statusCode()).isEqualTo(200);
    adds.add(adds.getLast()); // The forged request repeats its call.
    assertThat(exportedState(data)).isEqualTo(serialState(Long.MAX_VALUE));
  }

  @Test
  void aSnapshotWithinABatchThatDiffersIsNeverServed() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600, "snapshotMillis=1000000");
    addSome();
    add(List.of("last"), 1);
    kill();
    long forged = commitRequestsWithAWrongDigest(data, 100);

    assertStopsAtTheDifference(
        data, 600, "--set", "budgetBytes=1024", "--set", "maxUncutBytes=256");
    long cut = logStateOf(data).snapshot().orElseThrow().position();
    assertThat(cut).isBetween(forged + 1, forged + 99);
    assertStopsAtTheDifference(data, 600);

    assertThat(feedInTheLog(data)).doesNotContain("forged");
    Commands.Outcome export =
        Commands.run("export", "--log", data, "-o", folder.resolve("export"), "--allow-incomplete");
    assertThat(export.errors()).contains("cut in a replay that has not ended");
    Path backup = folder.resolve("backup");
    Path restored = folder.resolve("restored");
    run("backup", "--log", data, "-o", backup);
    for (long position : new long[] {cut - 1, cut}) {
      Commands.Outcome restore =
          Commands.run("restore", backup, "--log", restored, "--to-position", position);
      assertThat(restore.errors()).contains("may have differed");
    }
    run("restore", backup, "--log", folder.resolve("whole"));
    // It starts from behind that snapshot, and with the usual budgets cuts no other.
    assertThat(outputUntilItStops(folder.resolve("whole"), 600))
        .contains("other results than the first run", "batch of positions " + forged + " to")
        .doesNotContain("where the replay has cut a snapshot");
    assertStopsAtTheDifference(
        folder.resolve("whole"), 600, "--set", "budgetBytes=1024", "--set", "maxUncutBytes=256");

    run("restore", backup, "--log", restored, "--to-position", forged - 1);
    start(restored, "one", 0);
    assertThat(exportedState(restored)).isEqualTo(serialState(Long.MAX_VALUE));
  }

  /** By default the log keeps no input behind the latest snapshot, except during a replay. */
  @Test
  void aRestoreGoesBackBehindSuchASnapshotAndKeepsEveryRequest() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 0, "snapshotMillis=1000000");
    addSome();
    add(List.of("last"), 1);
    kill();
    long forged = commitRequestsWithAWrongDigest(data, 100);
    assertStopsAtTheDifference(data, 0, "--set", "budgetBytes=1024", "--set", "maxUncutBytes=256");
    assertThat(logStateOf(data).snapshot().orElseThrow().position()).isGreaterThan(forged);
    Path backup = folder.resolve("backup");
    run("backup", "--log", data, "-o", backup);

    run("restore", backup, "--log", folder.resolve("whole"));
    ControlLogState whole = logStateOf(folder.resolve("whole"));
    assertThat(whole.snapshot().orElseThrow().position()).isLessThanOrEqualTo(forged);
    assertThat(whole.batches().getLast().endPosition()).isEqualTo(forged + 100);

    run("restore", backup, "--log", folder.resolve("restored"), "--to-position", forged - 1);
    start(folder.resolve("restored"), "one", 0);
    assertThat(exportedState(folder.resolve("restored"))).isEqualTo(serialState(Long.MAX_VALUE));
  }

  private void assertStopsAtTheDifference(Path data, int keepSeconds, Object... flags)
      throws Exception {
    assertThat(outputUntilItStops(data, keepSeconds, flags))
        .contains("other results than the first run", "where the replay has cut a snapshot");
  }

  private String outputUntilItStops(Path data, int keepSeconds, Object... flags) throws Exception {
    Path output = Files.createTempFile(folder, "stopped", null);
    List<Object> arguments =
        new ArrayList<>(List.of("dev", folder.resolve("app"), "--dir", data, "--port", port));
    arguments.addAll(List.of("--set", "keepFeedSeconds=" + keepSeconds));
    arguments.addAll(List.of(flags));
    dev = Commands.start(output, arguments);
    assertThat(dev.waitFor()).isNotZero();
    return Files.readString(output);
  }

  /** What a reader gets before the feed first waits for more. */
  private static String feedInTheLog(Path data) throws IOException {
    StringBuilder lines = new StringBuilder();
    Feed.Output output =
        new Feed.Output() {
          private int asked;

          @Override
          public void write(byte[] bytes, int length) {
            lines.append(new String(bytes, 0, length, StandardCharsets.UTF_8));
          }

          @Override
          public boolean isOpen() {
            return asked++ == 0;
          }
        };
    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      LogReader reader = new LogReader(log, Duration.ofSeconds(30));
      Feed.open(reader, reader.head(), -1, Set.of(Feed.Kind.REPLY), Feed.shard(0, 1))
          .writeTo(output, new LargeValues(Runtime.getRuntime().maxMemory()));
    }
    return lines.toString();
  }

  @Test
  void anOldValueLeavesAnIdleLogAndStoreByItself() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 0, "minBytesBetweenBases=1000000000", "purgeSeconds=2");
    addSome();
    String email = "someone@example.org";
    call(List.of(request("note", "k0", email)));
    Await.until(() -> filesWith(email, data.resolve("store")) > 0);
    call(List.of(request("note", "k0", "")));
    Await.until(() -> filesWith(email, data) == 0);

    kill();
    start(data, "one", 600);
    assertThat(exportedState(data)).isEqualTo(serialState(Long.MAX_VALUE));
  }

  @Test
  void twoDeploysWithNoRequestBetweenThemCanBeUndoneApart() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addSome();
    for (String version : List.of("two", "six")) {
      run("deploy", Tallies.writeSource(folder.resolve(version), version), "--url", url);
    }

    var backup = Commands.run("backup", "--log", data, "-o", folder.resolve("backup"));

    assertThat(backup.errors().lines().filter(line -> line.contains("a deploy after position")))
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void devsOwnDeploysCanBeUndoneApart() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addSome();
    for (String version : List.of("two", "six")) {
      kill();
      start(data, version, 600);
    }

    var backup = Commands.run("backup", "--log", data, "-o", folder.resolve("backup"));

    assertThat(backup.errors().lines().filter(line -> line.contains("a deploy after position")))
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aPurgeRemovesTheKeyOfAnEntityThatWoke() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    String email = "someone@example.org";
    run("call", "Hold.open", email, 3_600_000, "--url", url);
    Await.until(() -> filesWith(email, data.resolve("store")) > 0);
    run("call", "Hold/" + email + "/hurry", "--url", url);
    Await.until(() -> get("/v1/admin/entities/Hold/" + email).statusCode() == 404);

    run("purge", "--url", url);
    assertThat(filesWith(email, data)).isZero();
  }

  /** A new generation begins with the horizon of the last batch, however long ago that was. */
  @Test
  void aPurgeAfterAQuietTimeAndADeployRemovesAReplyThatIsOldEnough() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 0, "keepRepliesSeconds=20", "purgeSeconds=3600");
    String reply = "one".repeat(5);
    run("call", "Tally.echo", 5, "--url", url);
    Thread.sleep(21_000);
    run("deploy", Tallies.writeSource(folder.resolve("next"), "two"), "--url", url);
    Instant wanted = Instant.now().minusSeconds(20);

    String said = run("purge", "--url", url);

    assertThat(Instant.parse(said.replaceAll("(?s).*dated from (\\S+) on.*", "$1")))
        .isAfterOrEqualTo(wanted);
    assertThat(filesWith(reply, data)).isZero();
  }

  @Test
  void aPurgeRemovesADroppedField() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    addSome();
    String email = "someone@example.org";
    call(List.of(request("note", "k0", email)));
    Await.until(() -> filesWith(email, data.resolve("store")) > 0);
    Path source = Tallies.writeSource(folder.resolve("next"), "two").resolve("Tally.java");
    Files.writeString(source, Files.readString(source).replace("email", "address"));
    run("deploy", source.getParent(), "--drop", "Tally.email", "--url", url);

    run("purge", "--url", url);
    assertThat(filesWith(email, data)).isZero();
    assertThat(exportedState(data)).isEqualTo(serialState(Long.MAX_VALUE));
  }

  @Test
  void aPurgeFailsWhileAPendingEffectHoldsADroppedField() throws Exception {
    Path data = folder.resolve("data");
    start(data, "one", 600);
    Path source = Tallies.writeSource(folder.resolve("next"), "two").resolve("Mailer.java");
    String mailer =
        """
        import baton.*;
        public class Mailer extends Entity implements Sender {
          public record Mail(String to) implements Effect<Void> {}
          Mailer(String key, String to) { super(key); send(new Mail(to)); }
          @Workflow public static void mail(String to) { new Mailer("m", to); }
        }
        """;
    run("deploy", Files.writeString(source, mailer).getParent(), "--url", url);
    String email = "someone@example.org";
    run("call", "Mailer.mail", email, "--url", url);
    Files.writeString(
        source, mailer.replace("Mail(String to)", "Mail()").replace("Mail(to)", "Mail()"));
    run("deploy", source.getParent(), "--drop", "Mailer.Mail.to", "--url", url);

    var refused = Commands.run("purge", "--url", url);
    assertThat(refused.status()).isNotZero();
    assertThat(refused.errors().toString()).contains("Mailer/m has a pending effect");

    String effectId =
        JSON.readTree(get("/v1/admin/entities/Mailer/m").body())
            .findValue("$effects")
            .findValue("id")
            .asText();
    run("answer", "Mailer/m", effectId, "--url", url);
    run("purge", "--url", url);
    assertThat(filesWith(email, data)).isZero();
  }

  @AfterEach
  void kill() {
    dev.destroyForcibly().onExit().join();
  }

  /**
   * Returns the first of the positions, from the middle one round, at which a restore cuts a batch
   * short. Calls that were sent together may have run in several batches.
   */
  private long oneWithinABatch(List<Long> positions, Path backup) throws Exception {
    for (int i = 0; i < positions.size(); i++) {
      long position = positions.get((positions.size() / 2 + i) % positions.size());
      Path trial = folder.resolve("trial-" + position);
      run("restore", backup, "--log", trial, "--to-position", position);
      ControlLogState restored = logStateOf(trial);
      List<LoggedBatch> batches = restored.batches();
      long end =
          batches.isEmpty()
              ? restored.snapshot().orElseThrow().position()
              : batches.getLast().endPosition();
      assertThat(end).isEqualTo(position + 1);
      if (batches.stream().anyMatch(batch -> batch.digest() == LoggedBatch.UNKNOWN_DIGEST)) {
        return position;
      }
    }
    throw new AssertionError("No restore to any of " + positions + " cut a batch short.");
  }

  private static ControlLogState logStateOf(Path data) throws IOException {
    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      return ControlLogState.read(log);
    }
  }

  /** It repeats the last call under other IDs, in one batch. Returns the first position. */
  private static long commitRequestsWithAWrongDigest(Path data, int count) throws IOException {
    try (FileLog log = new FileLog(data.resolve("log"))) {
      ControlLogState logState = ControlLogState.read(log);
      LoggedBatch last = logState.batches().getLast();
      List<Payload> logged =
          logState.batches().stream().flatMap(each -> each.parts().stream()).toList();
      List<BatchPart> parts =
          Blobs.readPayloads(log, logged).stream().map(BatchPart::decode).toList();
      long position = last.endPosition();
      BatchPart.Writer part = new BatchPart.Writer(new ByteWriter(), position);
      byte[] call = BatchPart.effectiveCalls(parts).getLast().call().call();
      for (int i = 0; i < count; i++) {
        part.addCall(0, i, i == 0 ? "forged" : "forged-" + i, call);
      }
      LoggedBatch forged =
          new LoggedBatch(
              last.batch().movedTo(position, last.batch().timeMillis(), last.batch().idRules()),
              position + count,
              List.of(new Payload.InlinePayload(part.takePart())),
              last.digest() + 1,
              0);
      new ControlRecord.LeaderAppend(
              logState.generation(), logState.lastCommitted(), List.of(Manifest.of(forged)))
          .appendTo(log);
      return position;
    }
  }

  private void purgesAnOldValueAndNothingElse(Path data) throws Exception {
    String email = "someone@example.org";
    call(List.of(request("note", "k0", email)));
    Await.until(() -> filesWith(email, data.resolve("store")) > 0);
    call(List.of(request("note", "k0", "")));
    assertThat(filesWith(email, data.resolve("log"))).isPositive();

    run("purge", "--url", url);
    assertThat(filesWith(email, data)).isZero();
    assertThat(get("/v1/admin/feed?after=" + markAt(lastPosition())).statusCode()).isEqualTo(410);
    assertThat(get("/v1/admin/feed").statusCode()).isEqualTo(410);
    assertThat(Commands.run("feed", "--url", url).errors()).contains("start again from an export");

    kill();
    start(data, "one", 600);
    addSome();

    assertThat(exportedState(data)).isEqualTo(serialState(Long.MAX_VALUE));
    for (Add add : adds.subList(0, 10)) {
      assertThat(JSON.readTree(get("/v1/requests/" + add.reply.path("id").asText()).body()))
          .isEqualTo(add.reply);
    }
  }

  private static long filesWith(String text, Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      long count = 0;
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        count += Files.readString(file, StandardCharsets.ISO_8859_1).contains(text) ? 1 : 0;
      }
      return count;
    } catch (NoSuchFileException | UncheckedIOException deletedMeanwhile) {
      return filesWith(text, folder);
    }
  }

  private Map<String, List<Integer>> exportedState(Path data) throws IOException {
    Path export = Files.createTempDirectory(folder, "export");
    run("export", "--log", data, "-o", export);
    Map<String, List<Integer>> state = new HashMap<>();
    apply(Files.readString(export.resolve("Tally.jsonl")), state);
    return state;
  }

  private void showsAWakeAndTheDeletionThatItMakes(Path data) throws Exception {
    for (String key : List.of("gone", "kept")) {
      call(
          List.of(
              Map.of(
                  "id", key, "class", "Hold", "method", "open", "args", List.of(key, 3_600_000))));
    }
    assertThat(run("list", "Hold", "--url", url).lines()).containsExactlyInAnyOrder("gone", "kept");
    long hurried =
        call(List.of(
                Map.of(
                    "id", "hurry", "class", "Hold", "key", "gone", "method", "hurry", "args",
                    List.of())))
            .at("/0/position")
            .asLong();
    Await.until(() -> run("list", "Hold", "--url", url).equals("kept\n"));

    Path export = folder.resolve("holds");
    String mark = run("export", "--log", data, "-o", export).strip();
    assertThat(Files.readAllLines(export.resolve("Hold.jsonl")))
        .singleElement()
        .asString()
        .contains("Hold/kept", "$wakeAt");
    String lines = feed("--after", markAt(hurried), "--until", mark, "--only", "wake,change");
    assertThat(lines)
        .containsPattern(
            "\"wake\",\"entity\":\"Hold/gone\",\"id\":\"§(\\d+)\",\"status\":\"committed\",\"position\":\\1,")
        .contains("{\"kind\":\"change\",\"entity\":\"Hold/gone\",\"fields\":null}");
  }

  private void showsAnAnswer() throws Exception {
    long paid =
        call(List.of(
                Map.of(
                    "id", "pay", "class", "Hold", "key", "kept", "method", "pay", "args",
                    List.of())))
            .at("/0/position")
            .asLong();
    String effect =
        parse(feed("--after", markAt(paid - 1), "--until", paid, "--only", "change"))
            .getFirst()
            .at("/fields/$effects/0/id")
            .asText();
    run("answer", "Hold/kept", effect, "\"thanks\"", "--url", url);

    JsonNode line =
        parse(feed("--after", markAt(paid), "--until", echoPosition(), "--only", "answer")).stream()
            .filter(each -> each.has("answer"))
            .findAny()
            .orElseThrow();
    assertThat(
            Stream.of("kind", "entity", "effect", "answer", "status")
                .map(name -> line.path(name).asText()))
        .containsExactly("answer", "Hold/kept", effect, "thanks", "committed");
  }

  private long echoPosition() throws Exception {
    return call(List.of(request("echo", 0))).at("/0/position").asLong();
  }

  private void readsNothingAndHoldsNobodyUp() throws Exception {
    try (Socket idle = new Socket()) {
      idle.setReceiveBufferSize(4_096);
      idle.connect(new InetSocketAddress("127.0.0.1", port));
      idle.getOutputStream()
          .write(
              "GET /v1/admin/feed HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\n\r\n"
                  .formatted(WorkerEndpoint.authorizationAt(port))
                  .getBytes(StandardCharsets.UTF_8));
      Await.until(
          () ->
              echo(100_000).length() > 0
                  && get("/metrics").body().contains("baton_feed_blocked_readers 1.0"));
      long before = lastPosition();
      add(List.of("beside"), 1);
      assertThat(feed("--after", markAt(before), "--until", lastPosition(), "--only", "change"))
          .contains("Tally/beside");
    }
    Await.until(() -> get("/metrics").body().contains("baton_feed_readers 0.0"));
  }

  private void refusesEachDamagedFile(Path backup) throws IOException {
    List<Path> files = new ArrayList<>(modifiedTimes(backup).keySet());
    files.add(backup.resolve("backup.json"));
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      byte[] flipped = whole.clone();
      flipped[whole.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1))) {
        Files.write(file, damaged);
        assertRefusedFor(file);
      }
      Files.delete(file);
      assertRefusedFor(file);
      Files.write(file, whole);
    }
  }

  private void assertRefusedFor(Path file) {
    Commands.Outcome outcome =
        Commands.run("restore", file.getParent(), "--log", folder.resolve("never"));
    assertThat(outcome.status()).isOne();
    assertThat(outcome.errors()).contains(file.getFileName().toString());
    assertThat(folder.resolve("never")).doesNotExist();
  }

  private static Map<Path, Object> modifiedTimes(Path backup) throws IOException {
    Map<Path, Object> times = new HashMap<>();
    try (Stream<Path> files = Files.list(backup)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".baton")).toList()) {
        times.put(file, Files.getLastModifiedTime(file));
      }
    }
    return times;
  }

  private Map<String, List<Integer>> serialState(long through) {
    Map<String, List<Integer>> state = new HashMap<>();
    adds.stream()
        .filter(add -> add.position() <= through && !(add.key.startsWith("k") && add.from % 7 == 3))
        .sorted(Comparator.comparingLong(Add::position))
        .forEach(
            add ->
                IntStream.range(add.from, add.from + add.count)
                    .forEach(state.computeIfAbsent(add.key, _ -> new ArrayList<>())::add));
    return state;
  }

  private static void apply(String lines, Map<String, List<Integer>> state) throws IOException {
    for (JsonNode line : parse(lines)) {
      if (line.path("kind").asText().equals("change")) {
        state.put(
            line.path("entity").asText().substring("Tally/".length()),
            line.at("/fields/seen").valueStream().map(JsonNode::asInt).toList());
      }
    }
  }

  private static List<JsonNode> parse(String lines) throws IOException {
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
  }

  private List<String> listInPagesOf(int limit) throws Exception {
    List<String> keys = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          JSON.readTree(
              get("/v1/admin/entities/Tally?limit=" + limit + "&cursor=" + cursor).body());
      assertThat(page.path("keys").size()).isLessThanOrEqualTo(limit);
      page.path("keys").forEach(key -> keys.add(key.asText()));
      cursor = page.path("cursor").textValue();
    }
    return keys;
  }

  private long lastPosition() {
    return adds.stream().mapToLong(Add::position).max().orElseThrow();
  }

  private void addUntilBases(int count) throws Exception {
    long before = baseCount();
    Await.until(
        () -> {
          addSome();
          return baseCount() >= before + count;
        });
  }

  private long baseCount() throws Exception {
    return JSON.readTree(get("/v1/admin/status").body()).at("/counters/base_committed").asLong();
  }

  /** They arrive together, and so share a batch. */
  private void addSome() throws Exception {
    add(
        IntStream.range(adds.size(), adds.size() + 30)
            .mapToObj(i -> "k" + (i % 3 == 0 ? 0 : i % 50))
            .toList(),
        1);
  }

  private void add(List<String> keys, int count) throws Exception {
    int first = adds.size();
    JsonNode replies =
        call(
            IntStream.range(0, keys.size())
                .mapToObj(i -> request("add", keys.get(i), first + i, count))
                .toList());
    for (int i = 0; i < keys.size(); i++) {
      adds.add(new Add(keys.get(i), first + i, count, replies.get(i)));
    }
  }

  private String echo(int length) throws Exception {
    return call(List.of(request("echo", length))).at("/0/result").asText();
  }

  private static Map<String, Object> request(String method, Object... arguments) {
    return Map.of(
        "id", UUID.randomUUID().toString(), "class", "Tally", "method", method, "args", arguments);
  }

  private JsonNode call(List<Map<String, Object>> calls) throws Exception {
    var body = HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(calls));
    HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/v1/batch")).POST(body).build();
    while (true) {
      JsonNode replies =
          JSON.readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
      if (!replies.findValuesAsText("status").contains("retry")) {
        return replies;
      }
      Await.pause();
    }
  }

  private HttpResponse<String> get(String path) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", WorkerEndpoint.authorizationAt(port))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private Mark markAt(long position) throws IOException {
    return Marks.at(position, served);
  }

  private String feed(Object... flags) {
    return run(Stream.concat(Stream.of("feed", "--url", url), Stream.of(flags)).toArray());
  }

  /** Returns what it printed. */
  private static String run(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(errors, true))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(status).as("%s", errors).isZero();
    return out.toString();
  }

  private void start(Path data, String version, int keepSeconds, String... more) throws Exception {
    served = data;
    Path output = Files.createTempFile(folder, "output", null);
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "dev",
                Tallies.writeSource(folder.resolve("app"), version),
                "--dir",
                data,
                "--port",
                port));
    for (String setting :
        List.of(
            "keepFeedSeconds=" + keepSeconds,
            "snapshotMillis=100",
            "trimMillis=50",
            "minBytesBetweenBases=1024")) {
      arguments.addAll(List.of("--set", setting));
    }
    Stream.of(more).forEach(setting -> arguments.addAll(List.of("--set", setting)));
    dev = Commands.start(output, arguments);
    Await.until(() -> Files.readString(output).contains("Serving"));
  }
}
