package baton.server.kafka;

import org.apache.kafka.common.utils.Time;

/**
 * Kafka's clock: the date at the start, and from there on the monotonic clock. Kafka measures its
 * back-offs and timeouts by the date. One that began while the date was a day ahead would last for
 * a day, and keep a broker or a client from its peer for that long.
 *
 * <p>No record depends on it. A purge dates its own, and nothing is deleted for its age.
 */
public final class MonotonicTime implements Time {
  public static final Time INSTANCE = new MonotonicTime(Time.SYSTEM);

  private final Time system;
  private final long startMillis;
  private final long startNanos;

  public MonotonicTime(Time system) {
    this.system = system;
    startMillis = system.milliseconds();
    startNanos = system.nanoseconds();
  }

  @Override
  public long milliseconds() {
    return startMillis + (system.nanoseconds() - startNanos) / 1_000_000;
  }

  @Override
  public long nanoseconds() {
    return system.nanoseconds();
  }

  @Override
  public void sleep(long millis) {
    system.sleep(millis);
  }
}
