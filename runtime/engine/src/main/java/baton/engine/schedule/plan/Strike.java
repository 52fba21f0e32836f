package baton.engine.schedule.plan;

import baton.engine.schedule.metrics.SchedulerCounter;
import java.util.List;

/** Why a request was taken out of its batch. A struck request has no effect, and is tried again. */
public enum Strike {
  /** An earlier request of this batch has its ID. */
  DUPLICATE(SchedulerCounter.STRUCK_AS_DUPLICATE),
  /** Those before it used up a worker's time or memory for this batch. */
  NO_ROOM(SchedulerCounter.STRUCK_FOR_NO_ROOM),
  /** It would write an object that is reserved for an overdue request. */
  BLOCKED(SchedulerCounter.STRUCK_AS_BLOCKED),
  /** It needs more work than one request may do within a batch. */
  OVER_BUDGET(SchedulerCounter.STRUCK_AS_OVER_BUDGET),
  /**
   * It conflicts with two large groups of transactions, which would otherwise have to run on one
   * host.
   */
  TIE(SchedulerCounter.STRUCK_AS_TIE),
  /** In its huddle it needed an object that was not there, or wrote one that it might only read. */
  MISS(SchedulerCounter.STRUCK_FOR_MISS),
  /** It took a key to be absent, and that was wrong at its position. */
  WRONG_ASSUMPTION(SchedulerCounter.STRUCK_FOR_WRONG_ASSUMPTION),
  /**
   * It ran in a huddle after a request that wrongly took a key to be absent, and may have seen its
   * effects.
   */
  COLLATERAL(SchedulerCounter.STRUCK_AS_COLLATERAL);

  private static final List<Strike> ALL = List.of(values());

  private final SchedulerCounter counter;

  Strike(SchedulerCounter counter) {
    this.counter = counter;
  }

  public static Strike withOrdinal(int ordinal) {
    return ALL.get(ordinal);
  }

  public SchedulerCounter counter() {
    return counter;
  }
}
