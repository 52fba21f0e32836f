package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every version must read the logs, disks and backups of every release since 0.2.0. If this fails,
 * users could not upgrade: fix the code, and leave the kept files alone. {@link CompatibilityData}
 * made them.
 */
@Tag("processes")
@Timeout(300)
class CompatibilityTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<JsonNode> letters = new CopyOnWriteArrayList<>();
  private final List<String> keysOfQuotes = new CopyOnWriteArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private HttpServer receiver;

  @BeforeEach
  void startReceiver() throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext("/", this::answer);
    receiver.start();
  }

  @AfterEach
  void stopReceiver() {
    receiver.stop(0);
  }

  static List<String> releases() {
    return List.of("0.2.0", "0.2.1", "0.3.0", "0.3.1", "0.4.0");
  }

  /** These also kept their disks, and their application has {@code Annex}. */
  static List<String> laterReleases() {
    return releases().subList(releases().indexOf("0.3.0"), releases().size());
  }

  @ParameterizedTest
  @MethodSource("laterReleases")
  void startsFromTheLogAndDiskOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.unzip(kept.resolve("dev-disk.zip"), folder.resolve("data"));
    startsFromTheLogOf(release);
  }

  @ParameterizedTest
  @MethodSource("laterReleases")
  void startsOnTheDisksOfAKilledClusterOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.unzip(kept.resolve("cluster-disks.zip"), folder.resolve("cluster"));
    try (var cluster = new ClusterProcesses(application(kept), folder.resolve("cluster"))) {
      cluster.up("--", effectFlag("Letter"), effectFlag("Quote"));
      checkRetries(cluster, kept.resolve("cluster-history.jsonl"));
      check(cluster, kept);
      checkReceiver(cluster, kept);
      assertThat(result(cluster, "Member/di", "describe").asText()).startsWith("[main, []");
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void startsFromTheLogOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.copyFiles(kept.resolve("log"), folder.resolve("data/log"));
    startAndCheck(kept, /* isRestored= */ false);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void restoresTheBackupOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.copyFiles(kept.resolve("backup"), folder.resolve("backup"));
    var outcome =
        Commands.run("restore", folder.resolve("backup"), "--log", folder.resolve("data"));
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
    startAndCheck(kept, /* isRestored= */ true);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void restoresIntoNoFolderThatWasMeantAsAnAddress(String release) throws Exception {
    Path backup = folder.resolve("backup");
    CompatibilityData.copyFiles(
        CompatibilityData.FOLDER.resolve(release).resolve("backup"), backup);
    for (String log : List.of("/kafka://127.0.0.1:9092", "/log-0:9092,")) {
      assertThat(Commands.run("restore", backup, "--log", folder + log).errors())
          .contains("HOST:PORT");
    }
  }

  /** The release's own compiled code replays the input, and then a fresh build replaces it. */
  private void startAndCheck(Path kept, boolean isRestored) throws Exception {
    String[] flags =
        hasAnnex(kept)
            ? new String[] {effectFlag("Letter"), effectFlag("Quote")}
            : new String[] {effectFlag("Letter")};
    try (var dev = new DevProcess(application(kept), folder.resolve("data"), flags)) {
      checkRetries(dev, kept.resolve("history.jsonl"));
      check(dev, kept);
      if (!isRestored) {
        checkReceiver(dev, kept);
      }
    }
  }

  private static boolean hasAnnex(Path kept) {
    return laterReleases().contains(kept.getFileName().toString());
  }

  private static boolean hasWing(Path kept) {
    return releases().indexOf(kept.getFileName().toString()) >= releases().indexOf("0.4.0");
  }

  private Path application(Path kept) throws IOException {
    Path application = Files.createDirectory(folder.resolve("app"));
    for (String name :
        hasAnnex(kept) ? List.of("Library.java", "Annex.java") : List.of("Library.java")) {
      Files.copy(CompatibilityData.FOLDER.resolve(name), application.resolve(name));
    }
    if (hasWing(kept)) {
      Files.copy(CompatibilityData.FOLDER.resolve("Wing.java"), application.resolve("Wing.java"));
    }
    return application;
  }

  private String effectFlag(String name) {
    return "--effect=%s=http://127.0.0.1:%d/%s"
        .formatted(name, receiver.getAddress().getPort(), name);
  }

  private void check(WorkerEndpoint worker, Path kept) throws Exception {
    checkState(worker);
    checkTimers(worker);
    checkEffect(worker);
    if (hasAnnex(kept)) {
      checkIndexes(worker);
      checkRuns(worker);
    }
    if (hasWing(kept)) {
      checkWing(worker);
    }
  }

  private static void checkWing(WorkerEndpoint worker) throws Exception {
    assertThat(result(worker, "Shelf/top", "describe").asText())
        .as("a label from a layer, and a migrated length")
        .isEqualTo("oak 254");
    assertThat(reply(worker, "Shelf/gone", "describe").toString()).contains("NotFound");
    result(worker, "Repair/roof", "go");
    result(worker, "Repair/door", "go");
    assertThat(resultOfRun(worker, "Repair/roof")).isEqualTo("old roof in the old way");
    assertThat(resultOfRun(worker, "Repair/door")).isEqualTo("new door in the new way");
    assertThat(result(worker, "Wing", "donations", CompatibilityData.donation(0, 5)).path("offset"))
        .hasToString("2");
    assertThat(result(worker, "Wing", "notes"))
        .map(JsonNode::asText)
        .containsExactly("5 books", "8 books", "ada [reader, donor]");
  }

  private static void checkReceiver(WorkerEndpoint worker, Path kept) {
    if (hasWing(kept)) {
      assertThat(Commands.outputAt(worker.url(), "effect", "list"))
          .contains("Invoice\thttps://billing.invalid/invoices", "--answers 402 --rate 7");
    }
  }

  private static void checkRetries(WorkerEndpoint worker, Path history) throws Exception {
    List<JsonNode> calls = new ArrayList<>();
    for (String requestAndReply : Files.readAllLines(history)) {
      calls.add(JSON.readTree(requestAndReply));
    }
    assertThat(worker.call(calls.stream().map(call -> call.get(0)).toList()))
        .containsExactlyElementsOf(calls.stream().map(call -> call.get(1)).toList());
  }

  private static void checkState(WorkerEndpoint worker) throws Exception {
    assertThat(result(worker, "Library/main", "loans").asInt()).isEqualTo(12);
    assertThat(result(worker, "Library/main", "motto").asText()).isEqualTo("read on");
    assertThat(result(worker, "Member/ada", "describe").asText())
        .isEqualTo(
            "[main, [Loan[title=Emma, format=PAPER, due=2030-01-05],"
                + " Loan[title=Élan vital, format=PAPER, due=2030-01-11],"
                + " Loan[title=Ulysses, format=AUDIO, due=2030-01-08]],"
                + " {Emma=4, Ulysses=7, Élan vital=10}, {Élan vital=1.50, Ulysses=1.50, Emma=1.50},"
                + " [PAPER, AUDIO], [Ulysses, Élan vital, Emma], [3, 9]]");
    assertThat(result(worker, "Member/bob", "describe").asText())
        .isEqualTo(
            "[main, [Loan[title=Kim, format=AUDIO, due=2030-01-04]],"
                + " {Kim=3}, {Kim=1.50}, [AUDIO], [Kim], [1, 0]]");
    assertThat(result(worker, "Member/cy", "describe").asText())
        .as("a call that was struck and tried again took effect once")
        .contains("{Dune=12.00}")
        .endsWith("[8, 12000000]]");
    for (String deleted : List.of("Reminder/gone", "Reminder/gone-late")) {
      assertThat(reply(worker, deleted, "answers").toString()).contains("NotFound");
    }
  }

  private static void checkTimers(WorkerEndpoint worker) throws Exception {
    assertThat(result(worker, "Library/main", "notices")).isEmpty();
    result(worker, "Library/main", "open");
    Await.until(() -> !result(worker, "Library/main", "notices").isEmpty());
    assertThat(result(worker, "Library/main", "notices")).hasToString("[\"overdue\"]");
    assertThat(worker.get("/v1/admin/entities/Reminder/distant").toString())
        .contains("2999-01-01T00:00:00Z");
  }

  private void checkEffect(WorkerEndpoint worker) throws Exception {
    Await.until(() -> !result(worker, "Reminder/letter", "answers").isEmpty());
    assertThat(result(worker, "Reminder/letter", "answers")).hasToString("[\"thanks\"]");
    assertThat(letters.getFirst().path("data")).hasToString("{\"of\":\"letter\",\"copies\":2}");
  }

  private static void checkIndexes(WorkerEndpoint worker) throws Exception {
    assertThat(result(worker, "Annex", "cards"))
        .map(card -> card.path("title").asText() + ", " + card.path("bought").asText())
        .containsExactlyElementsOf(
            IntStream.range(0, 700)
                .filter(i -> i != 7)
                .mapToObj(i -> "title " + i + ", " + LocalDate.ofEpochDay(i))
                .toList());
    JsonNode firstPage = worker.get("/v1/requests/first-page").path("result");
    assertThat(firstPage.path("values")).hasToString("[\"cy\"]");
    assertThat(result(worker, "Annex", "readers", "Ayr", firstPage.path("next")).path("values"))
        .as("a cursor that the release gave out")
        .hasToString("[\"ada\"]");
  }

  private void checkRuns(WorkerEndpoint worker) throws Exception {
    assertThat(worker.get("/v1/runs/Purchase/asleep").path("at").asText()).isEqualTo("sleep");
    assertThat(worker.get("/v1/runs/Purchase/unapproved").path("at").asText())
        .isEqualTo("approval");
    result(worker, "Purchase/unapproved", "approve", "Eve");
    assertThat(resultOfRun(worker, "Purchase/unapproved")).isEqualTo("begun, Eve");
    assertThat(resultOfRun(worker, "Purchase/asking")).isEqualTo("begun, thanks");
    assertThat(resultOfRun(worker, "Purchase/ended")).isEqualTo("begun");
    assertThat(keysOfQuotes).containsOnly("quote-asking");
  }

  private static String resultOfRun(WorkerEndpoint worker, String run) throws Exception {
    Await.until(() -> worker.get("/v1/runs/" + run).has("result"));
    return worker.get("/v1/runs/" + run).path("result").asText();
  }

  private void answer(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().equals("/Letter")) {
      letters.add(JSON.readTree(exchange.getRequestBody()));
    } else {
      keysOfQuotes.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
    }
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write("\"thanks\"".getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private static JsonNode result(
      WorkerEndpoint worker, String target, String method, Object... arguments) throws Exception {
    JsonNode reply = reply(worker, target, method, arguments);
    assertThat(reply.path("status").asText()).as("%s", reply).isEqualTo("committed");
    return reply.path("result");
  }

  private static JsonNode reply(
      WorkerEndpoint worker, String target, String method, Object... arguments) throws Exception {
    return worker
        .call(List.of(request(UUID.randomUUID().toString(), target, method, arguments)))
        .get(0);
  }
}
