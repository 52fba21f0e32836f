package baton.server.kafka;

import org.apache.kafka.common.utils.Time;

/**
 * A thread that notices when the date is set back. Kafka's producers, consumers and admin clients
 * cannot be given a {@link MonotonicTime}, and one that was backing off just then would not connect
 * again until the date had caught up.
 */
final class DateWatch implements AutoCloseable {
  private static final int POLL_MILLIS = 100;

  /** To wait out a smaller step costs less than new connections do. */
  private static final int TOLERATED_MILLIS = 1_000;

  private final Time system;
  private final Thread thread;

  /** The most by which the date has been ahead of the monotonic clock since the last report. */
  private long leadMillis;

  DateWatch(Time system, Runnable setBack) {
    this.system = system;
    leadMillis = system.milliseconds() - system.hiResClockMs();
    thread = Thread.ofPlatform().name("date-watch").daemon().start(() -> run(setBack));
  }

  private void run(Runnable setBack) {
    try {
      for (; ; Thread.sleep(POLL_MILLIS)) {
        if (wasSetBack()) {
          setBack.run();
        }
      }
    } catch (InterruptedException closed) {
      // The thread ends.
    }
  }

  /** The date is read between two readings of the other clock, so that a pause is no step. */
  private boolean wasSetBack() {
    long beforeMillis = system.hiResClockMs();
    long dateMillis = system.milliseconds();
    long afterMillis = system.hiResClockMs();
    boolean wasSetBack = dateMillis - beforeMillis < leadMillis - TOLERATED_MILLIS;
    leadMillis =
        wasSetBack ? dateMillis - afterMillis : Math.max(leadMillis, dateMillis - afterMillis);
    return wasSetBack;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
