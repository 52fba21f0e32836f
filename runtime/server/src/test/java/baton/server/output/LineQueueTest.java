package baton.server.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LineQueueTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  private final CompletableFuture<Void> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream pipe =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
          reading.join();
          super.write(bytes, offset, length);
        }
      };
  private final AtomicLong reported = new AtomicLong();
  private final LineQueue queue = new LineQueue(10_000, reported::addAndGet);
  private final PrintStream out = new PrintStream(queue.to(new PrintStream(pipe)), true, UTF_8);

  @Test
  void whileNobodyReadsTheOldestLinesAreDroppedWholeAndCounted() throws Exception {
    for (int i = 0; i < 1_000; i++) {
      out.print("line ");
      out.println(i);
    }
    queue.awaitWritten(Duration.ofMillis(10));
    reading.complete(null);
    queue.awaitWritten(LONG);

    List<String> lines = pipe.toString(UTF_8).lines().toList();
    assertThat(lines).allMatch(line -> line.matches("line \\d+")).endsWith("line 998", "line 999");
    assertThat(reported.get()).isPositive().isEqualTo(1_000L - lines.size());
  }

  @Test
  void aWriterThatAwaitsRoomLosesNothing() throws Exception {
    List<String> lines = IntStream.range(0, 10_000).mapToObj(i -> "line " + i).toList();
    reading.complete(null);
    for (String line : lines) {
      queue.awaitHalfEmpty();
      out.println(line);
    }
    queue.awaitWritten(LONG);

    assertThat(pipe.toString(UTF_8).lines()).isEqualTo(lines);
  }
}
