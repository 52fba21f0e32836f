package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While all workers restart, none takes a connection. */
@Timeout(120)
class NoWorkerListensTest {
  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;

  @ParameterizedTest
  @ValueSource(strings = {"each Shop.close --job j", "answer Shop/s 1-1-0-0", "cancel Job/j"})
  void aCommandThatRunsCallsGoesOnOnceAWorkerIsBack(String command) throws Exception {
    StringWriter errors = new StringWriter();
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(
            () ->
                Main.commandLine()
                    .setErr(new PrintWriter(errors, true))
                    .execute((command + " --url " + url).split(" ")));
    Await.until(() -> status.isDone() || errors.toString().contains("trying again"));

    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    worker.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(400, -1);
          exchange.close();
        });
    worker.start();
    try {
      status.join();
      assertThat(errors.toString()).contains("Refused: status 400");
    } finally {
      worker.stop(0);
    }
  }

  @Test
  void itGivesUpAtItsTimeout() {
    assertThat(Commands.run("answer", "Shop/s", "1-1-0-0", "--url", url, "--timeout", 1).errors())
        .contains("Cannot connect to " + url);
  }
}
