package baton.server.disk.hash;

import java.lang.invoke.VarHandle;

/**
 * Counts the moments at which a writer takes something away after giving it a new place. A reader
 * that looked in the new place before, and in the old one after, would find neither, so it must
 * look again if the count has changed.
 */
final class Upheavals {
  private volatile long count;

  /** One thread at a time, once the new place is complete and before the old one is touched. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void announce() {
    count++;
    VarHandle.storeStoreFence();
  }

  long beforeReading() {
    return count;
  }

  boolean noneSince(long countBeforeReading) {
    VarHandle.loadLoadFence();
    return count == countBeforeReading;
  }
}
