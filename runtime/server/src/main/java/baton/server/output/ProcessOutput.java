package baton.server.output;

import java.io.PrintStream;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * The standard output and error of a process that serves. Any thread may write there, Kafka's too,
 * and a pipe that nobody reads would stop it. So the streams themselves are replaced by a queue.
 */
public final class ProcessOutput {
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  /** How long an ending process waits for a reader of its last lines. */
  private static final Duration PATIENCE_AT_EXIT = Duration.ofSeconds(5);

  /** A process that halts has found that it must not go on. */
  private static final Duration PATIENCE_AT_HALT = Duration.ofSeconds(1);

  /** Null while the streams are the JDK's own. */
  private static volatile LineQueue queue;

  private ProcessOutput() {}

  /** Call it before anything has kept a reference to {@link System#out} or {@link System#err}. */
  public static void queue() {
    queue = new LineQueue(MAX_QUEUED_BYTES, ProcessOutput::reportDropped);
    System.setOut(new PrintStream(queue.to(System.out), true, System.out.charset()));
    System.setErr(new PrintStream(queue.to(System.err), true, System.err.charset()));
    atExit("last-output", () -> {});
  }

  /** Adds a shutdown hook that also waits for its own lines, since hooks run in no order. */
  public static void atExit(String threadName, Runnable hook) {
    Runnable untilWritten =
        () -> {
          try {
            hook.run();
          } finally {
            awaitWritten(PATIENCE_AT_EXIT);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(untilWritten, threadName));
  }

  /** As {@link Runtime#halt}, which runs no hook. */
  public static void halt(int status) {
    awaitWritten(PATIENCE_AT_HALT);
    Runtime.getRuntime().halt(status);
  }

  /** For a thread that writes much and that nobody waits for, so that it crowds out no other. */
  public static void awaitRoom() {
    try {
      if (queue != null) {
        queue.awaitHalfEmpty();
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  public static long droppedLineCount() {
    return queue == null ? 0 : queue.droppedCount();
  }

  private static void awaitWritten(Duration patience) {
    try {
      if (queue != null) {
        queue.awaitWritten(patience);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private static void reportDropped(long count) {
    LoggerFactory.getLogger(ProcessOutput.class)
        .warn("{} earlier lines were dropped, since this output was not read in time", count);
  }
}
