package baton.server.worker;

import baton.server.output.ProcessOutput;
import baton.steps.LogLine;
import baton.steps.RequestLog;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Writes what workflows have logged. It has a thread of its own, so that a slow log delays no
 * batch.
 */
final class ApplicationLog {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Application");
  private static final int MAX_WAITING_REQUESTS = 4_096;

  private final AtomicLong dropped = new AtomicLong();
  private final Executor writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING_REQUESTS),
          Thread.ofPlatform().name("application-log").daemon().factory(),
          (_, _) -> dropped.incrementAndGet());

  /** Never blocks. If too many wait, the request's lines are dropped and counted. */
  void add(RequestLog log) {
    writer.execute(() -> write(log));
  }

  private void write(RequestLog log) {
    for (LogLine line : log.lines()) {
      ProcessOutput.awaitRoom();
      LOG.atLevel(Level.valueOf(line.level()))
          .log(
              "request {}: {}: {}",
              oneLine(log.requestId()),
              oneLine(line.logger()),
              oneLine(line.text()));
    }
    long lost = dropped.getAndSet(0);
    if (lost > 0) {
      LOG.warn(
          "the lines of {} requests were dropped, since they came faster than they could be written",
          lost);
    }
  }

  /** A client's text must not be able to pass for a line of its own. */
  private static String oneLine(String text) {
    return text.replace("\n", "\\n").replaceAll("\\p{Cntrl}", "?");
  }
}
