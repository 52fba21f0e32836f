package baton.server.timing;

import baton.engine.cluster.port.DelayKind;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds up what held batches back, and says so in the output, but not too often. For any thread. */
public final class DelayReporter {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Delay");
  private static final int MAX_LINES_IN_A_BURST = 5;

  private final long minMillis;
  private final long[] totalMillis = new long[DelayKind.values().length];

  /** Each line of a kind moves its time on by {@link #minMillis}. */
  private final long[] quietUntilMillis = new long[DelayKind.values().length];

  public DelayReporter(long minMillis) {
    this.minMillis = minMillis;
    Arrays.fill(quietUntilMillis, Long.MIN_VALUE);
  }

  boolean isLong(long millis) {
    return millis >= minMillis;
  }

  public void note(DelayKind delay, long millis, String detail) {
    if (isLong(millis) && add(delay.ordinal(), millis)) {
      LOG.info("{} took {} ms: {}", nameOf(delay), millis, detail);
    }
  }

  public void publish(MeterRegistry registry) {
    for (DelayKind delay : DelayKind.values()) {
      FunctionCounter.builder("baton.delay_millis", this, delays -> delays.totalMillis(delay))
          .description("Milliseconds of long delays that held batches back, by where they were")
          .tag("in", nameOf(delay))
          .register(registry);
    }
  }

  private synchronized long totalMillis(DelayKind delay) {
    return totalMillis[delay.ordinal()];
  }

  /** Returns whether there is room for a line. */
  private synchronized boolean add(int kind, long millis) {
    totalMillis[kind] += millis;
    long nowMillis = System.nanoTime() / 1_000_000;
    if (quietUntilMillis[kind] > nowMillis + MAX_LINES_IN_A_BURST * minMillis) {
      return false;
    }
    quietUntilMillis[kind] = Math.max(quietUntilMillis[kind], nowMillis) + minMillis;
    return true;
  }

  private static String nameOf(DelayKind delay) {
    return delay.name().toLowerCase(Locale.ROOT);
  }
}
