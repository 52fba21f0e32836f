package baton.server.timing;

import baton.engine.cluster.port.DelayKind;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Measures the pauses of the whole process, by how late a thread wakes that does nothing but sleep.
 * It logs the long ones, and sums those in which the collector had no part. Those are the machine's
 * doing, and show as well in an idle worker as in a busy one.
 */
public final class PauseMeter {
  private static final long SLEEP_MILLIS = 10;

  /** A thread may wait this long for its turn on a machine that is merely busy. */
  private static final long MIN_PAUSE_MILLIS = 15;

  private final DelayReporter delays;
  private volatile long pausedNanos;

  public PauseMeter(DelayReporter delays) {
    this.delays = delays;
  }

  /** Measures for as long as that holds. */
  public void start(BooleanSupplier isWanted) {
    Thread.ofPlatform().name("pause-meter").daemon().start(() -> measure(isWanted));
  }

  /** See {@link baton.engine.cluster.port.Platform#pausedNanos}. */
  public long pausedNanos() {
    return pausedNanos;
  }

  private void measure(BooleanSupplier isWanted) {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    long collectedMillis = 0;
    long collectionCount = 0;
    long wokeNanos = System.nanoTime();
    try {
      while (isWanted.getAsBoolean()) {
        long lastWokeNanos = wokeNanos;
        long lastCount = collectionCount;
        long lastMillis = collectedMillis;
        Thread.sleep(SLEEP_MILLIS);
        wokeNanos = System.nanoTime();
        collectionCount = sum(collectors, GarbageCollectorMXBean::getCollectionCount);
        collectedMillis = sum(collectors, GarbageCollectorMXBean::getCollectionTime);
        long lateMillis = TimeUnit.NANOSECONDS.toMillis(wokeNanos - lastWokeNanos) - SLEEP_MILLIS;
        if (lateMillis >= MIN_PAUSE_MILLIS && collectionCount == lastCount) {
          pausedNanos = pausedNanos() + TimeUnit.MILLISECONDS.toNanos(lateMillis);
        }
        if (delays.isLong(lateMillis)) {
          String detail = "the collector has had %d ms of that";
          delays.note(
              DelayKind.PROCESS, lateMillis, detail.formatted(collectedMillis - lastMillis));
        }
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private static long sum(
      List<GarbageCollectorMXBean> collectors, ToLongFunction<GarbageCollectorMXBean> figure) {
    return collectors.stream().mapToLong(figure).sum();
  }
}
