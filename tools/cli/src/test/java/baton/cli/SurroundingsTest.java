package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real process among the pipes, folders, names and proxies of production. */
@Tag("processes")
@Timeout(300)
class SurroundingsTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      import java.util.regex.Pattern;

      public class Shop extends Entity implements Sender {
        static final System.Logger LOG = System.getLogger("shop");
        static final Pattern GROUPS = Pattern.compile("(b)".repeat(120));

        public record Mail(String to) implements Effect<Void> {}

        Shop(String key) { super(key); }

        @Workflow public static void mail(String to) { new Shop(to).send(new Mail(to)); }
        @Workflow public static void note(String text) { LOG.log(System.Logger.Level.INFO, text); }
        @Workflow public static int length(String text) { return text.length(); }
        @Workflow public static int keep(int count) {
          List<Object> kept = new ArrayList<>();
          for (int i = 0; i < count; i++) kept.add(GROUPS.matcher("b"));
          return kept.size();
        }
        // more
      }
      """;

  private final int port = FreePorts.run(1);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Runnable> endings = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    endings.forEach(Runnable::run);
  }

  /** A reload makes the engine's thread write. */
  @Test
  void outputThatNobodyReadsStopsNothing() throws Exception {
    Process dev = dev(List.of()).redirectOutput(Redirect.PIPE).start();
    awaitReady(dev);
    for (int i = 0; i < 200; i++) {
      assertThat(call("note", "[\"" + "x".repeat(900) + "\"]", "note-" + i)).isEqualTo(200);
    }
    String more = "@Workflow public static int added() { return 1; }";
    Files.writeString(folder.resolve("app/Shop.java"), SOURCE.replace("// more", more));
    for (int i = 0; call("added", "[]", "added-" + i) != 200; i++) {
      Thread.sleep(100);
    }
    Thread.sleep(1_000);
    assertThat(call("added", "[]", "last")).isEqualTo(200);

    assertThat(dev.inputReader().lines().anyMatch(line -> line.startsWith("Reloaded"))).isTrue();
  }

  @Test
  void aTemporaryFolderThatCannotHoldALibraryIsNamedAtTheStart() throws Exception {
    Process dev = dev(List.of("-Djava.io.tmpdir=" + folder.resolve("app/Shop.java"))).start();
    endings.add(dev::destroyForcibly);

    assertThat(dev.waitFor()).isEqualTo(1);
    assertThat(folder.resolve("output")).content().contains("noexec").doesNotContain("\tat ");
  }

  @Test
  void aCommandThatNeedsNoLibraryDoesWithoutThatFolder() throws Exception {
    Path source = Files.writeString(folder.resolve("Shop.java"), SOURCE);
    Process init =
        Commands.start(
            folder.resolve("output"),
            List.of("-Djava.io.tmpdir=" + source),
            List.of("init", folder, "--log", folder.resolve("data")));

    assertThat(init.waitFor()).isZero();
  }

  /** The young generation of such a heap never grows, so a third of the heap cannot be used. */
  @Test
  void aRequestThatWouldFillTheHeapAbortsWhateverTheCollectorsSizes() throws Exception {
    awaitReady(dev(List.of("-Xms32m", "-Xmx512m", "-XX:-UseAdaptiveSizePolicy")).start());
    int status;
    do {
      status = call("keep", "[3000000]", "keep");
    } while (status == 503);

    assertThat(status).isEqualTo(422);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--effect=Mail=", "--otlp-url="})
  void aReceiverIsReachedAtTheSecondAddressOfItsName(String flag) throws Exception {
    CompletableFuture<Integer> bodyBytes = new CompletableFuture<>();
    int receiver =
        serve(
            exchange -> {
              bodyBytes.complete(exchange.getRequestBody().readAllBytes().length);
              respond(exchange, 200, new byte[0]);
            });
    Path hosts = folder.resolve("hosts");
    Files.writeString(hosts, "127.0.0.2 receiver.test\n127.0.0.1 receiver.test\n");
    String url = "http://receiver.test:" + receiver;
    awaitReady(dev(List.of("-Djdk.net.hosts.file=" + hosts), flag + url).start());

    assertThat(call("mail", "[\"ann\"]", "mail")).isEqualTo(200);
    assertThat(bodyBytes.get()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 6_000})
  void aJobFitsThroughAProxyThatTakesOneMebibyte(int lineLength) throws Exception {
    awaitReady(dev(List.of()).start());
    List<String> lines =
        IntStream.range(0, 3_000_000 / lineLength)
            .limit(12_000)
            .mapToObj(number -> "[\"" + "é".repeat(lineLength) + number + "\"]")
            .toList();
    Path file = Files.write(folder.resolve("lines.jsonl"), lines);
    String proxy = "http://127.0.0.1:" + serve(this::passOnIfSmall);

    Commands.Outcome outcome =
        Commands.run("each", "Shop.length", "--job", "j", "--from", file, "--url", proxy);

    assertThat(outcome.status()).as(outcome.errors()).isZero();
  }

  private void passOnIfSmall(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (body.length > 1 << 20) {
      respond(exchange, 413, "<h1>Too large</h1>".getBytes(UTF_8));
      return;
    }
    HttpRequest request =
        request(exchange.getRequestURI().toString())
            .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<byte[]> response = http.sendAsync(request, BodyHandlers.ofByteArray()).join();
    respond(exchange, response.statusCode(), response.body());
  }

  private static void respond(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
  }

  /** Returns its port. */
  private int serve(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", handler);
    server.start();
    endings.add(() -> server.stop(0));
    return server.getAddress().getPort();
  }

  private ProcessBuilder dev(List<String> javaOptions, String... flags) throws IOException {
    Path app = Files.createDirectories(folder.resolve("app"));
    Files.writeString(app.resolve("Shop.java"), SOURCE);
    List<Object> arguments =
        new ArrayList<>(List.of("dev", app, "--dir", folder.resolve("data"), "--port", port));
    arguments.addAll(List.of(flags));
    return Commands.builder(
        System.getProperty("java.class.path"), folder.resolve("output"), javaOptions, arguments);
  }

  private void awaitReady(Process dev) throws InterruptedException {
    endings.add(() -> dev.destroyForcibly().onExit().join());
    while (http.sendAsync(request("/readyz").build(), BodyHandlers.discarding())
        .handle((response, _) -> response == null || response.statusCode() != 200)
        .join()) {
      assertThat(dev.isAlive()).isTrue();
      Thread.sleep(100);
    }
  }

  private int call(String method, String arguments, String id)
      throws IOException, InterruptedException {
    HttpRequest request =
        request("/v1/call/Shop/" + method)
            .header("Idempotency-Key", id)
            .header("traceparent", "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01")
            .POST(BodyPublishers.ofString(arguments))
            .build();
    return http.send(request, BodyHandlers.discarding()).statusCode();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }
}
