package baton.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.http.backend.Backend;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link OutdatedCode} against a worker that keeps leaving its generation. */
class OutdatedCodeProbeTest {
  @Test
  void aPassing503IsNotTakenForCurrentCode(@TempDir Path folder) throws IOException {
    AtomicInteger probes = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/readyz",
        probe -> {
          boolean serves = probes.incrementAndGet() % 2 == 0;
          answer(probe, serves ? 200 : 503, serves ? Backend.READY_FOR_A_DEPLOY : "{}");
        });
    server.createContext(
        "/v1/admin/deploy",
        deploy -> answer(deploy, 409, "{\"error\":{\"message\":\"these differ\"}}"));
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      NodeEntry worker =
          new NodeEntry(
              "worker-0", NodeEntry.WORKER, NodeEntry.NO_PID, "", url, "", List.of(), List.of());
      Path jar = Files.writeString(folder.resolve("app.jar"), "code");

      assertThatThrownBy(
              () -> new OutdatedCode(worker, List.of(), Duration.ofSeconds(30)).replaceBy(jar))
          .hasMessageContaining("these differ");
    } finally {
      server.stop(0);
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
