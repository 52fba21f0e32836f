package baton.lognode;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.server.net.Address;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Answers {@code GET /readyz}, so that a supervisor knows when it may stop the next log node. */
final class ReadinessServer {
  private ReadinessServer() {}

  /**
   * Serves until the process ends.
   *
   * @param whyNot empty if the node is ready
   */
  static void serve(Address address, Supplier<Optional<String>> whyNot) throws IOException {
    HttpServer server = HttpServer.create(address.resolve(), 0);
    server.createContext("/readyz", exchange -> answer(exchange, whyNot.get()));
    // A caller that stalls half-way through its request must hold up no probe.
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private static void answer(HttpExchange exchange, Optional<String> whyNot) throws IOException {
    try (exchange) {
      byte[] body = (whyNot.orElse("ready") + "\n").getBytes(UTF_8);
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(whyNot.isEmpty() ? 200 : 503, hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
