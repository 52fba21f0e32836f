package baton.cli.remote;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Shows how far some work is. A terminal gets one line that is redrawn, and a log a line now and
 * then.
 */
final class ProgressBar {
  private static final int WIDTH = 24;
  private static final Duration REDRAW = Duration.ofMillis(200);
  private static final Duration BETWEEN_LINES = Duration.ofSeconds(5);
  private static final String ERASE_LINE = "\r\u001B[K";

  private final PrintWriter err;
  private final long total;
  private final boolean isTerminal = writesToATerminal();
  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;

  ProgressBar(PrintWriter err, long total) {
    this.err = err;
    this.total = total;
  }

  /** The JDK knows only of standard input and output, and the latter is often redirected. */
  private static boolean writesToATerminal() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts/|tty).*");
    } catch (IOException notLinux) {
      return System.console() != null && System.console().isTerminal();
    }
  }

  void update(long done, long aborted) {
    if (System.nanoTime() - shownNanos >= (isTerminal ? REDRAW : BETWEEN_LINES).toNanos()) {
      show(done, aborted, isTerminal ? "" : "\n");
    }
  }

  void end(long done, long aborted) {
    show(done, aborted, "\n");
  }

  /** Makes room for other output. The next update draws the bar again. */
  void erase() {
    err.append(isTerminal ? ERASE_LINE : "").flush();
  }

  private void show(long done, long aborted, String ending) {
    shownNanos = System.nanoTime();
    double part = total == 0 ? 1 : (double) done / total;
    double perSecond = done * 1e9 / Math.max(1, shownNanos - startNanos);
    int filled = (int) (WIDTH * part);
    erase();
    err.printf(
        "[%s%s] %3d%%  %,d of %,d, %,.0f a second",
        "#".repeat(filled), "-".repeat(WIDTH - filled), (int) (100 * part), done, total, perSecond);
    if (aborted > 0) {
      err.printf(", %,d aborted", aborted);
    }
    if (done > 0 && done < total) {
      long seconds = (long) Math.ceil((total - done) / perSecond);
      err.printf(", %d:%02d left", seconds / 60, seconds % 60);
    }
    err.append(ending).flush();
  }
}
