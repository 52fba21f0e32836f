package baton.benchmarks.drive;

import java.util.Iterator;

/** Where a sender gets its requests. */
public interface RequestSource {
  /** Returns a request that is due, or null. */
  DriverRequest next(long nowNanos);

  boolean isExhausted(long nowNanos);

  /** How soon the next request is due, if the source knows. */
  default long nanosUntilDue(long nowNanos) {
    return Long.MAX_VALUE;
  }

  /** Everything is due at once. Senders may share it. */
  static RequestSource of(Iterator<? extends DriverRequest> requests) {
    return new RequestSource() {
      @Override
      public synchronized DriverRequest next(long nowNanos) {
        return requests.hasNext() ? requests.next() : null;
      }

      @Override
      public synchronized boolean isExhausted(long nowNanos) {
        return !requests.hasNext();
      }
    };
  }
}
