package baton.engine.schedule;

import baton.engine.schedule.objects.ObjectSlot;
import java.util.List;

/**
 * A cluster-wide lock on the right to reserve objects for overdue requests. Only one worker holds
 * it at a time, so reservations cannot deadlock, and the one that has waited longest is next. Every
 * worker computes it from the same sub-batch headers, so it needs no messages of its own.
 */
final class ReservationTurns {
  enum Change {
    NONE,
    RELEASED,
    GRANTED
  }

  private int holder = ObjectSlot.NOBODY;
  private boolean isClockHeld;

  boolean areFree() {
    return holder == ObjectSlot.NOBODY;
  }

  boolean areHeldBy(int worker) {
    return holder == worker;
  }

  /**
   * Whether new batches must keep the last one's time. A rehearsal that read the time is valid only
   * in a batch with that same time.
   */
  boolean isClockHeld() {
    return isClockHeld;
  }

  /**
   * Applies one batch's headers. The lock is never granted in the batch that releases it, since
   * some owners may not have dropped the old reservations yet.
   */
  Change follow(List<SubBatchHeader> headers) {
    if (!areFree()) {
      if (!headers.get(holder).releases()) {
        return Change.NONE;
      }
      holder = ObjectSlot.NOBODY;
      isClockHeld = false;
      return Change.RELEASED;
    }
    for (int worker = 0, longestWait = 0; worker < headers.size(); worker++) {
      if (headers.get(worker).overdueWait() > longestWait) {
        longestWait = headers.get(worker).overdueWait();
        holder = worker;
        isClockHeld = headers.get(worker).needsClockHeld();
      }
    }
    return areFree() ? Change.NONE : Change.GRANTED;
  }
}
