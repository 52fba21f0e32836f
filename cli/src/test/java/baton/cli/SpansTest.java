package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A caller's trace through a real process, to a collector and to the receiver of an effect. */
@Timeout(120)
class SpansTest {
  private static final String SAMPLED = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String UNSAMPLED = "0af7651916cd43dd8448eb211c80319c";
  private static final String CALLERS_SPAN = "00f067aa0ba902b7";
  private static final String SOURCE =
      """
      import baton.*;

      public class Letter extends Entity implements Sender {
        public record Mail(String to) implements Effect<Void> {}

        Letter(String to) { super(to); send(new Mail(to)); }

        @Workflow public static void post(String to) { new Letter(to); }
      }
      """;

  private final int port = FreePorts.run(1);
  private final Map<String, String> traceparents = new ConcurrentHashMap<>();
  private volatile String exportedHex = "";
  private HttpServer outside;
  private Process dev;

  @TempDir Path folder;

  @Test
  void onlyASampledTraceGoesOnToTheCollectorAndTheReceiver() throws Exception {
    start();
    post("unsampled", "00-" + UNSAMPLED + "-" + CALLERS_SPAN + "-00");
    post("garbled", "00-nonsense");
    post("sampled", "00-" + SAMPLED + "-" + CALLERS_SPAN + "-01");

    Patience.until(() -> traceparents.size() == 3);
    assertThat(traceparents).containsEntry("unsampled", "none").containsEntry("garbled", "none");
    // The first attempt may have left before a cold process had the context, but is refused.
    Patience.until(() -> traceparents.get("sampled").startsWith("00-" + SAMPLED));
    String deliverysSpan = traceparents.get("sampled").split("-", -1)[2];
    assertThat(deliverysSpan).isNotEqualTo(CALLERS_SPAN);

    Patience.until(() -> exportedHex.contains(deliverysSpan));
    assertThat(exportedHex)
        .contains(SAMPLED, CALLERS_SPAN, hex("Letter.post"), hex("id-sampled"), hex("Mail"))
        .doesNotContain(UNSAMPLED, hex("id-garbled"));
  }

  @AfterEach
  void stop() {
    dev.destroyForcibly().onExit().join();
    outside.stop(0);
  }

  private void start() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("app")).resolve("Letter.java"), SOURCE);
    outside = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    outside.createContext("/mail", this::receive);
    outside.createContext("/v1/traces", this::collect);
    outside.start();
    String base = "http://127.0.0.1:" + outside.getAddress().getPort();
    dev =
        Commands.start(
            folder.resolve("output"),
            List.of(
                "dev",
                folder.resolve("app"),
                "--dir=" + folder.resolve("data"),
                "--port=" + port,
                "--effect=Mail=" + base + "/mail",
                "--otlp-url=" + base + "/v1/traces"));
    Patience.until(() -> Files.readString(folder.resolve("output")).contains("Serving"));
  }

  private void post(String to, String traceparent) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/call/Letter/post"))
            .header("Idempotency-Key", "id-" + to)
            .header("traceparent", traceparent)
            .POST(HttpRequest.BodyPublishers.ofString("[\"" + to + "\"]"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("committed");
    }
  }

  private void receive(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    String to = body.replaceFirst(".*\"to\":\"(\\w+)\".*", "$1");
    String traceparent = exchange.getRequestHeaders().getFirst("traceparent");
    boolean isFirst = traceparents.put(to, Objects.requireNonNullElse(traceparent, "none")) == null;
    exchange.sendResponseHeaders(isFirst ? 503 : 200, -1);
    exchange.close();
  }

  private void collect(HttpExchange exchange) throws IOException {
    exportedHex =
        exportedHex.concat(HexFormat.of().formatHex(exchange.getRequestBody().readAllBytes()));
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }
}
