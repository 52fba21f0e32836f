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
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every version must read the logs and backups of every release since 0.2.0. If this fails, users
 * could not upgrade: fix the code, and leave the kept files alone. {@link CompatibilityData} made
 * them.
 */
@Tag("processes")
@Timeout(120)
class CompatibilityTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<JsonNode> letters = new CopyOnWriteArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static List<String> releases() {
    return List.of("0.2.0", "0.2.1");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void startsFromTheLogOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.copyFiles(kept.resolve("log"), folder.resolve("data/log"));
    startAndCheck(kept);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void restoresTheBackupOf(String release) throws Exception {
    Path kept = CompatibilityData.FOLDER.resolve(release);
    CompatibilityData.copyFiles(kept.resolve("backup"), folder.resolve("backup"));
    var outcome =
        Commands.run("restore", folder.resolve("backup"), "--log", folder.resolve("data"));
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
    startAndCheck(kept);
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
  private void startAndCheck(Path kept) throws Exception {
    Path application = Files.createDirectory(folder.resolve("app"));
    Files.copy(
        CompatibilityData.FOLDER.resolve("Library.java"), application.resolve("Library.java"));
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext("/", this::answerLetter);
    receiver.start();
    String effect = "--effect=Letter=http://127.0.0.1:" + receiver.getAddress().getPort();
    try (var dev = new DevProcess(application, folder.resolve("data"), effect)) {
      checkRetries(dev, kept.resolve("history.jsonl"));
      checkState(dev);
      checkTimers(dev);
      checkEffect(dev);
    } finally {
      receiver.stop(0);
    }
  }

  private static void checkRetries(DevProcess dev, Path history) throws Exception {
    List<JsonNode> calls = new ArrayList<>();
    for (String requestAndReply : Files.readAllLines(history)) {
      calls.add(JSON.readTree(requestAndReply));
    }
    assertThat(dev.call(calls.stream().map(call -> call.get(0)).toList()))
        .containsExactlyElementsOf(calls.stream().map(call -> call.get(1)).toList());
  }

  private static void checkState(DevProcess dev) throws Exception {
    assertThat(result(dev, "Library/main", "loans").asInt()).isEqualTo(12);
    assertThat(result(dev, "Library/main", "motto").asText()).isEqualTo("read on");
    assertThat(result(dev, "Member/ada", "describe").asText())
        .isEqualTo(
            "[main, [Loan[title=Emma, format=PAPER, due=2030-01-05],"
                + " Loan[title=Élan vital, format=PAPER, due=2030-01-11],"
                + " Loan[title=Ulysses, format=AUDIO, due=2030-01-08]],"
                + " {Emma=4, Ulysses=7, Élan vital=10}, {Élan vital=1.50, Ulysses=1.50, Emma=1.50},"
                + " [PAPER, AUDIO], [Ulysses, Élan vital, Emma], [3, 9]]");
    assertThat(result(dev, "Member/bob", "describe").asText())
        .isEqualTo(
            "[main, [Loan[title=Kim, format=AUDIO, due=2030-01-04]],"
                + " {Kim=3}, {Kim=1.50}, [AUDIO], [Kim], [1, 0]]");
    assertThat(result(dev, "Member/cy", "describe").asText())
        .as("a call that was struck and tried again took effect once")
        .contains("{Dune=12.00}")
        .endsWith("[8, 12000000]]");
    for (String deleted : List.of("Reminder/gone", "Reminder/gone-late")) {
      assertThat(reply(dev, deleted, "answers").toString()).contains("NotFound");
    }
  }

  private static void checkTimers(DevProcess dev) throws Exception {
    assertThat(result(dev, "Library/main", "notices")).isEmpty();
    result(dev, "Library/main", "open");
    Await.until(() -> !result(dev, "Library/main", "notices").isEmpty());
    assertThat(result(dev, "Library/main", "notices")).hasToString("[\"overdue\"]");
    assertThat(dev.get("/v1/admin/entities/Reminder/distant").toString())
        .contains("2999-01-01T00:00:00Z");
  }

  private void checkEffect(DevProcess dev) throws Exception {
    Await.until(() -> !result(dev, "Reminder/letter", "answers").isEmpty());
    assertThat(result(dev, "Reminder/letter", "answers")).hasToString("[\"thanks\"]");
    assertThat(letters.getFirst().path("data")).hasToString("{\"of\":\"letter\",\"copies\":2}");
  }

  private void answerLetter(HttpExchange exchange) throws IOException {
    letters.add(JSON.readTree(exchange.getRequestBody()));
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write("\"thanks\"".getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private static JsonNode result(DevProcess dev, String target, String method) throws Exception {
    JsonNode reply = reply(dev, target, method);
    assertThat(reply.path("status").asText()).as("%s", reply).isEqualTo("committed");
    return reply.path("result");
  }

  private static JsonNode reply(DevProcess dev, String target, String method) throws Exception {
    return dev.call(List.of(request(UUID.randomUUID().toString(), target, method))).get(0);
  }
}
