package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LostOutputTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          list | Tally     | {"keys":["a"],"cursor":null}
          feed | --until=1 | {"kind":"mark","through":1,"mark":"1-0123456789abcdef"}
          """)
  void aCommandWhoseOutputIsLostFails(String command, String argument, String answer)
      throws IOException {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write((answer + "\n").getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    worker.start();
    Writer broken = Writer.nullWriter();
    broken.close();
    StringWriter errors = new StringWriter();
    try {
      int status =
          Main.commandLine()
              .setOut(new PrintWriter(broken))
              .setErr(new PrintWriter(errors, true))
              .execute(
                  command, argument, "--url=http://127.0.0.1:" + worker.getAddress().getPort());

      assertThat(status).isOne();
      assertThat(errors.toString()).contains("Cannot write the output");
    } finally {
      worker.stop(0);
    }
  }
}
