package baton.lognode;

import java.time.Duration;
import org.apache.kafka.common.utils.internals.Exit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the threads that run beside Kafka. */
final class Watches {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final long BETWEEN_WARNINGS_NANOS = Duration.ofSeconds(10).toNanos();

  interface Work {
    void run() throws Exception;
  }

  private Watches() {}

  /** For work that guards the records. The node stops when it ends. */
  static void vital(String name, Work work) {
    Runnable untilTrouble =
        () -> {
          try {
            work.run();
          } catch (Exception failure) {
            LOG.error("This node stops, because its {} has failed", name, failure);
          }
          Exit.halt(1);
        };
    Thread.ofPlatform().name(name).daemon().start(untilTrouble);
  }

  /**
   * For a step on which no record depends. It is taken again even if it fails, as Kafka's internal
   * methods do while the controller changes. Ends only if its thread is interrupted.
   */
  static Thread repeated(String name, int pauseMillis, Work step) {
    return Thread.ofPlatform().name(name).daemon().start(() -> repeat(name, pauseMillis, step));
  }

  private static void repeat(String name, int pauseMillis, Work step) {
    long warnedNanos = System.nanoTime() - BETWEEN_WARNINGS_NANOS;
    while (true) {
      try {
        Thread.sleep(pauseMillis);
        step.run();
      } catch (InterruptedException stopped) {
        return;
      } catch (Exception failure) {
        if (System.nanoTime() - warnedNanos >= BETWEEN_WARNINGS_NANOS) {
          LOG.warn("This node's {} has failed, and tries again: {}", name, failure.toString());
          warnedNanos = System.nanoTime();
        }
      }
    }
  }
}
