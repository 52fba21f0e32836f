package baton.server.disk;

import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the store's blocking steps, so that another thread can see that one does not end. Safe
 * for several threads, and never blocks.
 */
final class StepTracker {
  private final AtomicLong lastNumber = new AtomicLong();
  private final NavigableSet<Long> unfinished = new ConcurrentSkipListSet<>();

  /** One step, until it is closed. */
  final class Step implements AutoCloseable {
    private final long number = lastNumber.incrementAndGet();

    private Step() {
      unfinished.add(number);
    }

    @Override
    public void close() {
      unfinished.remove(number);
    }
  }

  Step begin() {
    return new Step();
  }

  /** Zero if none is under way. */
  long oldest() {
    return unfinished.higher(0L) instanceof Long number ? number : 0;
  }
}
