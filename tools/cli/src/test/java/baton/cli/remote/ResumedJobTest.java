package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.Main;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code baton each} against a stand-in for a worker, which chooses the calls that get to run. */
@Tag("campaign")
@Timeout(120)
class ResumedJobTest {
  private final Map<String, Integer> argumentsById = new ConcurrentHashMap<>();
  private final List<Integer> runs = new CopyOnWriteArrayList<>();
  private volatile IntPredicate mayRun = _ -> true;
  private final Map<String, String> notes = new ConcurrentHashMap<>();

  /** A job that 0.3.0 began has none. */
  private volatile boolean keepsNotes;

  private HttpServer worker;

  @TempDir Path folder;

  @BeforeEach
  void start() throws IOException {
    worker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serve("/v1/openapi.json", _ -> "{\"paths\": {\"/v1/call/Till/add\": {}}}");
    serve("/v1/check", _ -> "[]");
    serve("/v1/requests", ids -> each(ids, id -> argumentsById.containsKey(id.asText())));
    serve("/v1/batch", calls -> each(calls, this::replyTo));
    worker.createContext(
        "/v1/notes/",
        exchange -> {
          String note = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          String first =
              keepsNotes
                  ? notes.computeIfAbsent(exchange.getRequestURI().getPath(), _ -> note)
                  : note;
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(("{\"note\":\"" + first + "\"}").getBytes(UTF_8));
          exchange.close();
        });
    worker.start();
  }

  @AfterEach
  void stop() {
    worker.stop(0);
  }

  @Test
  void aLineThatHasMovedIntoAGapDoesNotRunAgain() throws IOException {
    mayRun = number -> number <= 30 || number == 50;
    assertThat(run(numbers(60))).contains("Stopped at line 31");
    mayRun = _ -> true;

    List<String> inserted = numbers(60);
    inserted.add(40, "[1000]");
    List<String> shortened = numbers(60);
    shortened.subList(30, 45).clear();

    assertThat(run(inserted)).contains("Stopped at line 50", "another call");
    assertThat(run(shortened)).contains("Nothing was run", "lost lines");
    assertThat(runs).hasSize(31);
    assertThat(run(numbers(70))).contains("\"committed\":70");
    assertThat(runs).hasSize(70).doesNotHaveDuplicates();
  }

  @Test
  void aLineWhoseCallMayStillArriveCannotMove() throws IOException {
    keepsNotes = true;
    mayRun = number -> number <= 30;
    assertThat(run(numbers(60))).contains("Stopped at line 31");
    mayRun = _ -> true;
    List<String> shortened = numbers(60);
    shortened.remove(30);

    assertThat(run(shortened)).contains("Nothing was run", "began with 60 lines");
    assertThat(runs).hasSize(30);
  }

  @Test
  void theSearchForEarlierCallsGoesAsFarAsTheyDid() throws IOException {
    mayRun = number -> number <= 500 || number >= 1_000;
    assertThat(run(numbers(3_000))).contains("Stopped at line 501");
    assertThat(runs).contains(1_000).hasSize(501);
    mayRun = _ -> true;

    List<String> inserted = numbers(3_000);
    inserted.add(999, "[0]");

    assertThat(run(inserted)).contains("Stopped at line 1000");
    assertThat(runs).hasSize(501);
  }

  @Test
  void blankLinesMayComeAndGo() throws IOException {
    run(List.of("[1]"));

    assertThat(run(List.of("", "[1]", "", "[2]"))).contains("\"committed\":2");
    assertThat(run(numbers(3))).contains("\"committed\":3");
    assertThat(runs).containsExactly(1, 2, 3);
  }

  /** The first call is answered last, and the pace makes that later than the timeout. */
  @Test
  void aCallMayWaitPastTheTimeoutWhileOthersAreAnswered() throws IOException {
    mayRun = number -> number > 1 || runs.size() == 59;

    assertThat(run(numbers(60), "--rate", "10")).contains("\"committed\":60");
  }

  @Test
  void theWindowGrowsWithPromptRepliesAndShrinksWithLateOnes() {
    CallWindow window = new CallWindow(1_000);
    List<Integer> sizes = new ArrayList<>();
    for (long seconds : new long[] {0, 0, 0, 0, 0, 5, 0}) {
      int size = 0;
      for (; !window.isFull(); size++) {
        window.noteSent();
      }
      sizes.add(size);
      IntStream.range(0, size).forEach(_ -> window.noteEnded(seconds * 1_000_000_000));
    }
    assertThat(sizes).containsExactly(100, 200, 400, 800, 1_000, 1_000, 100);
  }

  private String replyTo(JsonNode call) {
    String id = call.path("id").asText();
    int number = call.at("/args/0").asInt();
    if (!argumentsById.containsKey(id) && mayRun.test(number)) {
      argumentsById.put(id, number);
      runs.add(number);
    }
    String rest =
        !argumentsById.containsKey(id)
            ? "\"retry\""
            : argumentsById.get(id) == number
                ? "\"committed\", \"position\": 1, \"result\": null"
                : "\"rejected\", \"error\": {\"type\": \"conflict\"}";
    return "{\"id\": \"%s\", \"status\": %s}".formatted(id, rest);
  }

  private static String each(JsonNode array, Function<JsonNode, Object> answer) {
    List<Object> answers = new ArrayList<>();
    array.forEach(element -> answers.add(answer.apply(element)));
    return answers.toString();
  }

  private void serve(String path, Function<JsonNode, String> route) {
    worker.createContext(
        path,
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(route.apply(ArgumentText.read(body)).getBytes(UTF_8));
          exchange.close();
        });
  }

  private static List<String> numbers(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> "[" + number + "]")
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns all that the command has printed. */
  private String run(List<String> lines, String... flags) throws IOException {
    Path file = Files.write(folder.resolve("calls"), lines);
    String url = "http://127.0.0.1:" + worker.getAddress().getPort();
    List<String> words = new ArrayList<>(List.of("each", "Till.add", "--job", "job"));
    words.addAll(List.of("--from", file.toString(), "--url", url, "--timeout", "4"));
    words.addAll(List.of(flags));
    StringWriter printed = new StringWriter();
    PrintWriter both = new PrintWriter(printed, true);
    Main.commandLine().setOut(both).setErr(both).execute(words.toArray(String[]::new));
    return printed.toString();
  }
}
