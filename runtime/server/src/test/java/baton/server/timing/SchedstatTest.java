package baton.server.timing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class SchedstatTest {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Schedstat times = new Schedstat();

  @Test
  void aThreadThatHasNotStartedHasUsedNoTime() {
    assertThat(times.read()).isEqualTo(new Schedstat.Nanos(0, 0));
  }

  @Test
  void theTimeIsThatOfTheAttachedThreadAndNotOfTheReader() throws Exception {
    assumeThat(Path.of("/proc/thread-self/schedstat")).exists();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread.submit(times::attach).get();
      thread.submit(() -> runUntilUsed(40_000_000)).get();
      runUntilUsed(200_000_000);

      long running = times.read().running();

      assertThat(running)
          .isBetween(20_000_000L, thread.submit(THREADS::getCurrentThreadCpuTime).get());
    }
  }

  private static void runUntilUsed(long nanos) {
    while (THREADS.getCurrentThreadCpuTime() < nanos) {
      Thread.onSpinWait();
    }
  }
}
