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
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
