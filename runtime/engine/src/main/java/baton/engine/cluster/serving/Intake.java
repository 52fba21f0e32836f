package baton.engine.cluster.serving;

import baton.engine.batch.ClientRequest;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.SchedulerCounter;

/**
 * Moves submissions from the admission queue to the shard, as far as time and memory allow. What
 * stays in the queue takes turns by client, and can still be dropped.
 */
final class Intake {
  /** The worker's thread admits this many at a time, so that its other events get their turn. */
  private static final int MAX_TAKEN_AT_ONCE = 512;

  /** An origin has this many of the admission queue's sub-batches open, at most. */
  private static final int OPEN_SUB_BATCHES = 2;

  /** It has only this many open while the heap is nearly full. */
  private static final int OPEN_IN_A_FULL_HEAP = 64;

  /** A smaller number would leave no share for the single calls that go first. */
  private static final int MIN_TAKEN_AT_ONCE = 32;

  /**
   * However long the open requests take, some more are admitted this often. Otherwise one client's
   * slow requests could fill the window, and keep out the quick ones of all others.
   */
  private static final long ASSURED_NANOS = 100_000_000;

  /** An assured turn takes this many, and more as far as requests have ended since the last. */
  private static final int MIN_ASSURED_COUNT = 4;

  private final AdmissionQueue admission;
  private final Platform platform;
  private final long maxHeldBytes;
  private final Shard shard;
  private long assuredAtNanos = Long.MIN_VALUE;

  private long endedCountAtLastTurn;

  Intake(SchedulerContext context, Shard shard) {
    this.shard = shard;
    admission = context.admission();
    platform = context.ports().platform();
    maxHeldBytes = context.settings().admission().maxHeldBytes();
  }

  boolean isDue(long nowNanos) {
    return admission.hasAnyToTake()
        && (shard.room() > 0 || nowNanos >= assuredAtNanos)
        && roomInMemory() > 0;
  }

  void admit(long nowNanos) {
    if (isDue(nowNanos)) {
      int maxCount = Math.max(1, roomInMemory()); // The heap may just have filled.
      int timely = Math.min(maxCount, timelyCount());
      for (ClientRequest request : admission.take(timely, shard.room() > 0 ? maxCount : timely)) {
        shard.submit(request, nowNanos);
      }
      assuredAtNanos = nowNanos + ASSURED_NANOS;
      endedCountAtLastTurn = endedCount();
    }
  }

  /** An assured turn is kept short, or else such turns would outpace a slow workload. */
  private int timelyCount() {
    return shard.room() > 0
        ? Math.clamp(shard.room(), MIN_TAKEN_AT_ONCE, MAX_TAKEN_AT_ONCE)
        : Math.clamp(
            (endedCount() - endedCountAtLastTurn) / 2, MIN_ASSURED_COUNT, MIN_TAKEN_AT_ONCE);
  }

  private long endedCount() {
    return shard.counters().get(SchedulerCounter.TRANSACTIONS);
  }

  private int roomInMemory() {
    if (shard.heldReplyBytes() > maxHeldBytes) {
      return 0;
    }
    int maxOpen =
        platform.isHeapNearlyFull()
            ? OPEN_IN_A_FULL_HEAP
            : OPEN_SUB_BATCHES * admission.maxSubBatchSize();
    return maxOpen - shard.openCount();
  }
}
