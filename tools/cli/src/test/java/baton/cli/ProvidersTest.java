package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real process posts effects to a provider that was not written for Baton. */
@Tag("processes")
@Timeout(300)
class ProvidersTest {
  private static final String SOURCE =
      """
      import baton.*;

      public class Order extends Entity implements Sender {
        public record Refund(String payment) implements Effect<Void> {
          public String idempotencyKey() { return "refund-" + payment; }
        }
        public record Payment(int httpStatus, String code) {}
        public record Charge(Order of) implements Effect<Payment> {
          public void onAnswer(Payment payment) { of.payment = payment; }
        }

        Payment payment;

        Order(String key) { super(key); }

        @Workflow public static void open(String key) { new Order(key); }
        @Workflow public static void charge(Order order) { order.send(new Charge(order)); }
        @Workflow public static Payment payment(Order order) { return order.payment; }
        @Workflow public static void refund(Order order) { order.send(new Refund(order.key())); }
      }
      """;

  private static final String API_KEY = "sk_test_51Hq7c0FFEE";

  private record Received(Headers headers, String body) {}

  private final int port = FreePorts.run(1);
  private final List<Received> received = new CopyOnWriteArrayList<>();
  private HttpServer provider;
  private Process dev;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @BeforeEach
  void startTheProvider() throws IOException {
    Files.writeString(Files.createDirectories(folder.resolve("app")).resolve("Order.java"), SOURCE);
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.start();
  }

  @AfterEach
  void stop() {
    dev.destroyForcibly().onExit().join();
    provider.stop(0);
  }

  @Test
  void aRefundThatARestoredClusterSendsAnewHasTheSameKey() throws Exception {
    provider.createContext("/refund", exchange -> respond(exchange, 200, "OK"));
    start("data", "--effect=Refund=" + urlOf("/refund"));
    command("call", "Order.open", "a");
    run("backup", "--log", folder.resolve("data"), "-o", folder.resolve("backup"));
    command("call", "Order.refund", "a", "--id=once");
    Await.until(() -> received.size() == 1);

    dev.destroyForcibly().waitFor();
    run("restore", folder.resolve("backup"), "--log", Files.createDirectory(folder.resolve("new")));
    start("new", "--effect=Refund=" + urlOf("/refund"));
    command("call", "Order.refund", "a", "--id=once");
    Await.until(() -> received.size() == 2);

    assertThat(received).map(Received::body).doesNotHaveDuplicates();
    for (String header : List.of("Idempotency-Key", "webhook-id")) {
      assertThat(received).map(each -> each.headers.getFirst(header)).containsOnly("refund-a");
    }
  }

  @Test
  void aDeclineIsAnAnswerAndALaterStartKeepsHowToAsk() throws Exception {
    provider.createContext(
        "/charge", exchange -> respond(exchange, 402, "{\"code\":\"declined\",\"fee\":0}"));
    String url = "--effect=Charge=" + urlOf("/charge");
    start(
        "data",
        url,
        headersFor("Charge"),
        "--effect-body=Charge=json",
        "--effect-answers=Charge=402",
        "--effect-rate=Charge=50",
        "--effect-in-flight=Charge=1");
    dev.destroyForcibly().waitFor();
    Files.delete(folder.resolve("data.out"));
    start("data", url);
    command("call", "Order.open", "a");
    command("call", "Order.charge", "a");

    Await.until(() -> command("call", "Order.payment", "a").contains("declined"));
    assertThat(command("call", "Order.payment", "a")).contains("402");
    assertThat(received).map(Received::body).containsExactly("{\"of\":\"a\"}");
    Headers headers = received.getFirst().headers;
    assertThat(headers.get("Content-Type")).containsExactly("application/json");
    assertThat(headers.get("Authorization")).containsExactly("Bearer " + API_KEY);
    assertThat(headers.get("Request-Id")).isEqualTo(headers.get("Idempotency-Key"));
  }

  @Test
  void aConflictAnswersOnlyTheFirstRequestWithItsKey() throws Exception {
    Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(409, 0, 409, 200));
    provider.createContext(
        "/charge",
        exchange -> {
          int status = statuses.remove();
          if (status != 0) {
            respond(exchange, status, "{}");
          }
        });
    String url = "--effect=Charge=" + urlOf("/charge");
    start("data", url, "--effect-answers=Charge=402,409", "--effect-timeout=600");
    assertThat(paymentOf(charge("first"))).contains("409");

    charge("overlapped");
    Await.until(() -> statuses.size() == 2);
    dev.destroyForcibly().waitFor();
    Files.delete(folder.resolve("data.out"));
    start("data", url);

    assertThat(paymentOf("overlapped")).contains("200");
  }

  @Test
  void anIllegibleBodyFailsOnlyAnEffectThatNeedsIt() throws Exception {
    provider.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json; charset=us-ascii");
          respond(exchange, 200, "{\"code\":\"payé\"}");
        });
    start("data", "--effect=Charge=" + urlOf("/"), "--effect=Refund=" + urlOf("/"));
    command("call", "Order.refund", charge("a"));

    Await.until(
        () ->
            command("pending").contains("not US-ASCII") && !command("pending").contains("Refund"));
    assertThat(command("call", "Order.payment", "a")).doesNotContain("pay");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"200 | {\"code\":\"ok\",\"note\":\"payé\"} | ok", "402 | 402 Paiement refusé | 402"})
  void illegibleLettersThatTheAnswerDropsDoNotMatter(int status, String body, String kept)
      throws Exception {
    provider.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json; charset=us-ascii");
          respond(exchange, status, body);
        });
    start("data", "--effect=Charge=" + urlOf("/"), "--effect-answers=Charge=402");

    assertThat(paymentOf(charge("a"))).contains(kept);
  }

  @Test
  void aBacklogShowsWithItsErrorButNeverWithASecret() throws Exception {
    provider.createContext(
        "/refund", exchange -> respond(exchange, 401, "\u001B[2Jno such\nkey " + API_KEY));
    start("data", "--effect=Refund=" + urlOf("/refund"), headersFor("Refund"));
    command("call", "Order.open", "\"a\\u0007\"");
    command("call", "Order.refund", "\"a\\u0007\"");

    Await.until(() -> command("status").contains("Effects of Refund are failing."));
    String row = "Refund +1 +1 +\\d+ s  status 401 \\[2Jno such key \\[secret]";
    assertThat(command("status")).containsPattern(row).doesNotContain("No problem");
    assertThat(Commands.run("pending", "--url", "http://127.0.0.1:" + port).errors())
        .containsPattern(row);
    assertThat(received.getFirst().body).contains("\"subject\":\"Order/a%07\"");
    try (InputStream in =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      assertThat(new String(in.readAllBytes(), UTF_8))
          .contains("baton_effects_pending{effect=\"Refund\"} 1.0")
          .contains("baton_effects_last_error_status{effect=\"Refund\"} 401.0")
          .doesNotContain(API_KEY);
    }
    assertThat(command("pending") + Files.readString(folder.resolve("data.out")))
        .doesNotContain(API_KEY);
  }

  private String charge(String order) {
    command("call", "Order.open", order);
    command("call", "Order.charge", order);
    return order;
  }

  private String paymentOf(String order) throws Exception {
    Await.until(() -> command("call", "Order.payment", order).contains("httpStatus"));
    return command("call", "Order.payment", order);
  }

  private String headersFor(String effect) throws IOException {
    String text = "Authorization: Bearer " + API_KEY + "\nRequest-Id: {idempotencyKey}\n";
    return "--effect-headers-file="
        + effect
        + "="
        + Files.writeString(folder.resolve("headers"), text);
  }

  private void respond(HttpExchange exchange, int status, String body) throws IOException {
    String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    received.add(new Received(exchange.getRequestHeaders(), request));
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private String urlOf(String path) {
    return "http://127.0.0.1:" + provider.getAddress().getPort() + path;
  }

  private void start(String data, String... flags) throws Exception {
    List<Object> words = new ArrayList<>(List.of("dev", folder.resolve("app"), "--port", port));
    words.addAll(List.of("--dir", folder.resolve(data)));
    words.addAll(List.of(flags));
    Path output = folder.resolve(data + ".out");
    dev = Commands.start(output, words);
    Await.until(() -> Files.readString(output).contains("Serving") || !dev.isAlive());
    assertThat(dev.isAlive()).as(Files.readString(output)).isTrue();
  }

  private static void run(Object... arguments) {
    Commands.Outcome outcome = Commands.run(arguments);
    assertThat(outcome.status()).as(outcome.errors()).isZero();
  }

  private String command(String... arguments) {
    return Commands.outputAt("http://127.0.0.1:" + port, arguments);
  }
}
