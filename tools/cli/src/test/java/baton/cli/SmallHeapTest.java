package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that are within their limits, on a process that has less memory than they ask for. */
@Tag("processes")
@Timeout(300)
class SmallHeapTest {
  private static final int LIMIT = 206 << 20;
  private static final String SOURCE =
      """
      import baton.*;
      public class Table extends Entity {
        private long[] cells;
        Table(String key, int megabytes) { super(key); cells = new long[megabytes << 17]; }
        @Workflow public static void open(String key, int megabytes) { new Table(key, megabytes); }
        @Workflow public static void openFull(String key, int megabytes) { new Table(key, megabytes).fill(); }
        @Workflow public static void openKilobytes(String key, int count) { new Table(key, 0).resize(count); }
        void resize(int kilobytes) { cells = new long[100 * kilobytes]; fill(); }
        @Workflow public static long touch(Table table) { return table.count(); }
        long count() { return ++cells[0] - Long.MIN_VALUE; }
        void fill() { java.util.Arrays.fill(cells, Long.MIN_VALUE); }
        @Workflow public static int scratch(int megabytes) { return new byte[megabytes << 20].length; }
        @Workflow(readOnly = true) public static String print(int n, int kilobytes) { return "x".repeat(kilobytes << 10); }
        @Workflow(readOnly = true) public static int countShared(int n, int count) { return countTables("t", count); }
        @Workflow(readOnly = true) public static int countOwn(int n, int count) { return countTables(n + "/", count); }
        static int countTables(String prefix, int count) {
          int found = 0;
          for (int i = 0; i < count; i++) found += Entity.find(Table.class, prefix + i).isPresent() ? 1 : 0;
          return found;
        }
      }
      """;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;

  @TempDir Path folder;
  private Process dev;

  @Test
  void oneBatchMayCreateManyTimesTheHeap() throws Exception {
    start(256, 64 << 20);

    String replies =
        send(
            IntStream.range(0, 100)
                .mapToObj(n -> call("t" + n, "open", "\"t" + n + "\",8"))
                .collect(Collectors.joining(",")));

    assertThat(dev.isAlive()).as(output()).isTrue();
    assertThat(replies.split("committed", -1)).hasSize(101);
  }

  @ParameterizedTest
  @CsvSource({"400, 1000, 1", "16000, 24, 16"})
  void callsMayChangeMoreEntitiesAtOnceThanTheHeapHolds(int count, int kilobytes, int postCount)
      throws Exception {
    start(384, 64 << 20);

    commitAll(count, postCount, n -> call("o" + n, "openKilobytes", "\"t" + n + "\"," + kilobytes));
    commitAll(count, postCount, n -> call("c" + n, "touch", "\"t" + n + "\""));
  }

  /** Zeros are stored in a few bytes. */
  @Test
  void callsMayDecodeMoreEntitiesAtOnceThanTheHeapHolds() throws Exception {
    start(256, 64 << 20);

    commitAll(400, 1, n -> call("o" + n, "open", "\"t" + n + "\",1"));
    commitAll(800, 1, n -> call("c" + n, "touch", "\"t" + n / 2 + "\""));
  }

  /** Large replies, many values of some kilobytes, and very many keys with no values. */
  @ParameterizedTest
  @CsvSource({"print, 400, 1", "countShared, 200, 1000", "countOwn, 3000, 1000"})
  void readsThatAreEachWithinTheBudgetMayNeedMoreThanTheHeapTogether(
      String method, int size, int minAnswered) throws Exception {
    start(384, 64 << 20);
    commitAll(200, 1, n -> call("o" + n, "openKilobytes", "\"t" + n + "\",7"));

    String replies =
        post(
            IntStream.range(0, 1_000)
                .mapToObj(n -> call("r" + n, method, n + "," + size))
                .collect(Collectors.joining(",")));

    assertThat(output()).doesNotContain("OutOfMemoryError");
    assertThat(replies.split("\"asOf\"", -1).length)
        .as("%.300s%n%s", replies, output())
        .isGreaterThan(minAnswered);
  }

  private void commitAll(int count, int postCount, IntFunction<String> calls) throws Exception {
    int size = count / postCount;
    List<Callable<String>> posts = new ArrayList<>();
    for (int from = 0; from < count; from += size) {
      String post =
          IntStream.range(from, from + size).mapToObj(calls).collect(Collectors.joining(","));
      posts.add(() -> send(post));
    }
    try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> replies : senders.invokeAll(posts)) {
        assertThat(replies.get().split("committed", -1).length).as(output()).isEqualTo(size + 1);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aRequestThatEndsTheProcessTwiceIsRefusedUntilItIsReleased() throws Exception {
    // Within the limit, but larger than any one of the heap's spaces.
    String killer = call("a killer/1", "scratch", "205");
    for (int death = 0; death < 2; death++) {
      start(300, LIMIT);
      assertThat(send(call("before" + death, "scratch", "1"))).contains("committed");
      assertThat(send(killer)).isEmpty();
      dev.waitFor();
    }

    start(300, LIMIT);
    assertThat(send(killer)).contains("retry", "in quarantine");
    assertThat(send(call("after", "scratch", "1"))).contains("committed");
    stop();

    start(1_024, LIMIT);
    assertThat(quarantine()).isEqualTo("a killer/1\tTable.scratch");
    assertThat(quarantine("--release", "a killer/1")).contains("will run");
    assertThat(send(killer)).contains("committed");
    assertThat(quarantine("--release", "a killer/1")).contains("is not in quarantine");
  }

  /** Its line is far longer than the sockets hold, so a reader that takes nothing stays in it. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void readersOfTheFeedTakeTurnsAtALargeEntity() throws Exception {
    start(512, 64 << 20);
    assertThat(send(call("large", "openFull", "\"t\",12"))).contains("committed");

    try (Socket _ = idleReader();
        Socket _ = idleReader()) {
      Await.until(() -> gauge("feed_readers") == 2 && gauge("feed_blocked_readers") > 0);
      for (int look = 0; look < 40; look++) {
        assertThat(gauge("feed_blocked_readers")).as("readers that hold its line").isLessThan(2);
        Await.pause();
      }
    }
    HttpRequest feed =
        HttpRequest.newBuilder(URI.create(url + "/v1/admin/feed"))
            .header("Authorization", WorkerEndpoint.authorizationAt(port))
            .build();
    try (Stream<String> lines = http.send(feed, HttpResponse.BodyHandlers.ofLines()).body()) {
      assertThat(lines.anyMatch(line -> line.contains("Table/t"))).isTrue();
    }
  }

  private Socket idleReader() throws Exception {
    Socket reader = new Socket();
    reader.setReceiveBufferSize(4_096);
    reader.connect(new InetSocketAddress("127.0.0.1", port));
    reader
        .getOutputStream()
        .write(
            "GET /v1/admin/feed HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\n\r\n"
                .formatted(WorkerEndpoint.authorizationAt(port))
                .getBytes(StandardCharsets.UTF_8));
    return reader;
  }

  private double gauge(String name) throws Exception {
    HttpRequest metrics = HttpRequest.newBuilder(URI.create(url + "/metrics")).build();
    return http.send(metrics, HttpResponse.BodyHandlers.ofString())
        .body()
        .lines()
        .filter(line -> line.startsWith("baton_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  @AfterEach
  void stop() {
    dev.destroyForcibly().onExit().join();
  }

  private void start(int heapMegabytes, int allocatedBytes, String... flags) throws Exception {
    Path application = Files.createDirectories(folder.resolve("app"));
    Files.writeString(application.resolve("Table.java"), SOURCE);
    Files.deleteIfExists(folder.resolve("output"));
    dev =
        Commands.start(
            folder.resolve("output"),
            List.of("-Xmx" + heapMegabytes + "m"),
            Stream.<Object>concat(
                    Stream.of(
                        "dev",
                        application,
                        "--dir",
                        folder.resolve("data"),
                        "--port",
                        port,
                        "--set=allocatedBytes=" + allocatedBytes),
                    Stream.of(flags))
                .toList());
    Await.until(() -> output().contains("Serving") || !dev.isAlive());
    assertThat(dev.isAlive()).as(output()).isTrue();
  }

  private static String call(String id, String method, String arguments) {
    return "{\"id\":\"%s\",\"class\":\"Table\",\"method\":\"%s\",\"args\":[%s]}"
        .formatted(id, method, arguments);
  }

  /** Returns nothing if the connection broke. */
  private String send(String calls) throws InterruptedException {
    try {
      String replies = post(calls);
      if (replies.contains("send the same ID again")) {
        Await.pause();
        return send(calls);
      }
      return replies;
    } catch (IOException broken) {
      return "";
    }
  }

  private String post(String calls) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/batch"))
            .POST(HttpRequest.BodyPublishers.ofString("[" + calls + "]"))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private String quarantine(String... flags) {
    StringWriter out = new StringWriter();
    String[] arguments =
        Stream.concat(Stream.of("quarantine", "--url", url), Stream.of(flags))
            .toArray(String[]::new);
    assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(arguments)).isZero();
    return out.toString().strip();
  }

  private String output() throws IOException {
    return Files.readString(folder.resolve("output"));
  }
}
