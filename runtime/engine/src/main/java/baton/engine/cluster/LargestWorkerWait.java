package baton.engine.cluster;

import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.serving.Ordering;

/**
 * Decides, on the leader, when the {@link LargestWorker} has gone for good, so that the calls which
 * fit no other worker abort. It never does while fewer workers than expected are left.
 */
final class LargestWorkerWait {
  /** Longer than a restart of its machine takes. */
  private static final long PATIENCE_MILLIS = 600_000;

  private final Ordering ordering;
  private final int expectedWorkers;
  private boolean isRecording;

  LargestWorkerWait(Ordering ordering, int expectedWorkers) {
    this.ordering = ordering;
    this.expectedWorkers = expectedWorkers;
  }

  /**
   * Returns whether the plan may begin. Unless an operator has said how many workers to expect, a
   * removal looks like any restart.
   */
  boolean prepareFor(Roster plan) {
    String name = ordering.largestKnownWorker().name();
    if (expectedWorkers > 1
        && plan.size() >= expectedWorkers
        && !ordering.largestKnownWorker().equals(LargestWorker.NONE)
        && !ordering.lacksLargestWorker()
        && plan.members().stream().noneMatch(member -> member.name().equals(name))) {
      isRecording = true;
      ordering.forgetLargestWorker(() -> isRecording = false);
    }
    return !isRecording;
  }

  /** Members hear of it only as a generation begins, which {@code renewal} must bring about. */
  void tick(Roster roster, long servedMillis, Runnable renewal) {
    if (servedMillis > PATIENCE_MILLIS
        && roster.size() >= expectedWorkers
        && ordering.lacksLargestWorker()) {
      ordering.forgetLargestWorker(renewal);
    }
  }
}
