package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("processes")
@Timeout(300)
class SlowFeedTest {
  private static final String MARK =
      "{\"kind\":\"mark\",\"through\":1,\"mark\":\"1-0123456789abcdef\"}\n";
  private static final String SLOW_LINE = "x".repeat(130) + "\n";

  private final AtomicInteger streamCount = new AtomicInteger();

  @Test
  void aLineMayTakeLongerThanASilence() throws Exception {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext("/", this::stream);
    worker.start();
    try {
      String url = "http://127.0.0.1:" + worker.getAddress().getPort();

      assertThat(Commands.outputAt(url, "feed", "--until", "1")).isEqualTo(SLOW_LINE + MARK);
    } finally {
      worker.stop(0);
    }
  }

  /** Only the first stream has the line, so a command that gives it up ends without it. */
  private void stream(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      OutputStream body = exchange.getResponseBody();
      if (streamCount.incrementAndGet() == 1) {
        for (byte each : SLOW_LINE.getBytes(UTF_8)) {
          body.write(each);
          body.flush();
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
      }
      body.write(MARK.getBytes(UTF_8));
    }
  }
}
