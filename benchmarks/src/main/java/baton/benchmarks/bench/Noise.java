package baton.benchmarks.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Makes a process noisy, as on a machine whose host steals its time: it is stopped for 20 to 200 ms
 * at random, a third of the time.
 */
final class Noise {
  /** A time of running, and the stop that follows it. */
  record Stop(Duration after, Duration length) {
    private static final int SHORTEST_MICROS = 20_000;
    private static final int LONGEST_MICROS = 200_000;

    /** Twice the mean stop. */
    private static final int MEAN_GAP_MICROS = SHORTEST_MICROS + LONGEST_MICROS;

    static Stop draw(SplittableRandom random) {
      return new Stop(
          Duration.ofNanos((long) (1_000 * random.nextExponential() * MEAN_GAP_MICROS)),
          Duration.ofNanos(1_000L * random.nextInt(SHORTEST_MICROS, LONGEST_MICROS)));
    }
  }

  /**
   * Java cannot send these signals, and a process for each would blur the short stops. The shell
   * ends with its input, and so lets the victim go on even if the driver is killed.
   */
  private static final String SIGNALLER =
      "trap '' INT HUP TERM; while read -r signal; do kill -s \"$signal\" \"$0\" || exit 1; done; kill -s CONT \"$0\"";

  private final Process shell;
  private final Thread thread;

  // The thread writes these, and they are read after its end.
  private long stoppedNanos;
  private long totalNanos;

  /** Begins at once. */
  Noise(long pid, SplittableRandom random) throws IOException {
    shell = new ProcessBuilder("sh", "-c", SIGNALLER, Long.toString(pid)).start();
    thread = Thread.ofPlatform().daemon().name("noise").unstarted(() -> disturb(random));
    thread.start();
  }

  /** Lets the process go on, and returns the share of the time that it was stopped. */
  double end() throws IOException, InterruptedException {
    thread.interrupt();
    thread.join();
    if (shell.waitFor() != 0) {
      throw new IOException("The noisy node ended during its noise, or may not be signalled.");
    }
    return (double) stoppedNanos / totalNanos;
  }

  private void disturb(SplittableRandom random) {
    long startNanos = System.nanoTime();
    try (Writer signals = shell.outputWriter(US_ASCII)) {
      while (true) {
        Stop stop = Stop.draw(random);
        Thread.sleep(stop.after());
        signals.append("STOP\n").flush();
        long stopNanos = System.nanoTime();
        Thread.sleep(stop.length());
        signals.append("CONT\n").flush();
        stoppedNanos += System.nanoTime() - stopNanos;
      }
    } catch (InterruptedException | IOException over) {
      // If the shell has ended first, its status says so.
      totalNanos = System.nanoTime() - startNanos;
    }
  }
}
