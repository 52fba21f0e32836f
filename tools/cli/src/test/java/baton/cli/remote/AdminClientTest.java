package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
  /** The worker answers the deploy only once it has been asked whether it is alive. */
  @Test
  void aLongChangeIsSentOnceAndAwaitedWhileItsWorkerLives() throws Exception {
    List<HttpExchange> deploys = new CopyOnWriteArrayList<>();
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext("/deploy", deploys::add);
    worker.createContext(
        "/healthz",
        exchange -> {
          answer(exchange);
          if (!deploys.isEmpty()) {
            answer(deploys.getFirst());
          }
        });
    worker.start();
    ConnectionOptions connection = new ConnectionOptions();
    connection.urls = List.of("http://127.0.0.1:" + worker.getAddress().getPort());
    connection.timeoutSeconds = 4;
    try {
      assertThat(new AdminClient(connection).postHoweverLong("/deploy", new byte[0]))
          .isEqualTo("{\"message\":\"done\"}");
      assertThat(deploys).hasSize(1);
    } finally {
      worker.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"502, <h1>Bad Gateway</h1>", "503, no healthy upstream", "504, ''", "429, {}"})
  void aProxysPassingErrorIsTriedAgain(int status, String page) throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/baton/change",
        exchange -> {
          if (hasFailed.getAndSet(true)) {
            answer(exchange);
          } else {
            answer(exchange, status, page);
          }
        });
    proxy.start();
    ConnectionOptions connection = new ConnectionOptions();
    connection.urls = List.of("http://127.0.0.1:" + proxy.getAddress().getPort() + "/baton");

    try {
      assertThat(new AdminClient(connection).change("/change", new byte[0])).isEqualTo("done");
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aFrozenWorkerLeavesTimeForTheNext() throws Exception {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext("/change", AdminClientTest::answer);
    worker.start();
    try (ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      ConnectionOptions connection = new ConnectionOptions();
      connection.urls =
          List.of(
              "http://127.0.0.1:" + frozen.getLocalPort(),
              "http://127.0.0.1:" + worker.getAddress().getPort());
      connection.timeoutSeconds = 40;

      assertThat(new AdminClient(connection).change("/change", new byte[0])).isEqualTo("done");
    } finally {
      worker.stop(0);
    }
  }

  /** Its three waits take longer than the timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongChangeOutlastsAProxyThatTiresOfIt(boolean hangsUp) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/healthz", AdminClientTest::answer);
    proxy.createContext(
        "/deploy",
        exchange -> {
          if (tries.incrementAndGet() > 3) {
            answer(exchange);
            return;
          }
          LockSupport.parkNanos(Duration.ofMillis(1_500).toNanos());
          if (hangsUp) {
            exchange.close();
          } else {
            answer(exchange, 504, "<h1>Gateway Time-out</h1>");
          }
        });
    proxy.start();
    ConnectionOptions connection = new ConnectionOptions();
    connection.urls = List.of("http://127.0.0.1:" + proxy.getAddress().getPort());
    connection.timeoutSeconds = 4;
    try {
      assertThat(new AdminClient(connection).postHoweverLong("/deploy", new byte[0]))
          .contains("done");
    } finally {
      proxy.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {413, 401, 504})
  @Timeout(60)
  void aProxysStatusIsShown(int status) throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/healthz", AdminClientTest::answer);
    proxy.createContext("/deploy", exchange -> answer(exchange, status, "<h1>No</h1>"));
    proxy.start();
    try {
      AdminClient admin = impatient("http", proxy.getAddress().getPort());

      assertThatThrownBy(() -> admin.postHoweverLong("/deploy", new byte[0]))
          .hasMessageContaining("status " + status);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  @Timeout(60)
  void theTimeoutCoversTheBody() throws Exception {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
        });
    worker.start();
    try {
      assertThatThrownBy(() -> impatient("http", worker.getAddress().getPort()).get("/"))
          .hasMessageContaining("Gave up");
    } finally {
      worker.stop(0);
    }
  }

  @Test
  void aConnectionThatClosesInItsHandshakeIsTriedAgain() throws Exception {
    try (ServerSocket balancer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                while (true) {
                  balancer.accept().shutdownOutput();
                }
              }));

      assertThatThrownBy(() -> impatient("https", balancer.getLocalPort()).get("/"))
          .hasMessageContaining("Gave up");
    }
  }

  private static AdminClient impatient(String scheme, int port) throws IOException {
    ConnectionOptions connection = new ConnectionOptions();
    connection.urls = List.of(scheme + "://127.0.0.1:" + port);
    connection.timeoutSeconds = 2;
    return new AdminClient(connection);
  }

  private static void answer(HttpExchange exchange) throws IOException {
    answer(exchange, 200, "{\"message\":\"done\"}");
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
