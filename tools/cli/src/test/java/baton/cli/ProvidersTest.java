package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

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

        Order(String key) { super(key); }

        @Workflow public static void open(String key) { new Order(key); }
        @Workflow public static void refund(Order order) { order.send(new Refund(order.key())); }
      }
      """;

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
    provider.createContext("/refund", exchange -> respond(exchange, 200, ""));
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
