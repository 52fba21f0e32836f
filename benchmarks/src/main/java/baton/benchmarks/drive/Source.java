package baton.benchmarks.drive;

import java.util.Iterator;

/** Where a lane gets its errands. */
public interface Source {
  /** Returns an errand that is due, or null. */
  Errand next(long nowNanos);

  boolean isExhausted(long nowNanos);

  /** Everything is due at once. Lanes may share it. */
  static Source of(Iterator<? extends Errand> errands) {
    return new Source() {
      @Override
      public synchronized Errand next(long nowNanos) {
        return errands.hasNext() ? errands.next() : null;
      }

      @Override
      public synchronized boolean isExhausted(long nowNanos) {
        return !errands.hasNext();
      }
    };
  }
}
