package baton.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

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
      assertThat(new AdminClient(connection).changeHoweverLong("/deploy", new byte[0]))
          .isEqualTo("done");
      assertThat(deploys).hasSize(1);
    } finally {
      worker.stop(0);
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write("{\"message\":\"done\"}".getBytes(UTF_8));
    exchange.close();
  }
}
