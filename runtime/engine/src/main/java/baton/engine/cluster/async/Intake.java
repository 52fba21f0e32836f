package baton.engine.cluster.async;

import baton.engine.async.Shard;
import baton.engine.batch.ClientRequest;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.scheduling.SchedulerContext;

/**
 * Moves submissions from the admission queue to the shard, as far as time and memory allow. What
 * stays in the queue takes turns by client, and can still be refused or dropped.
 */
final class Intake {
  /** The worker's thread admits this many at a time, so that its other events get their turn. */
  private static final int MAX_TAKEN_AT_ONCE = 512;

  /** An origin has this many of the admission queue's sub-batches open, at most. */
  private static final int OPEN_SUB_BATCHES = 2;

  /** It has only this many open while the heap is nearly full. */
  private static final int OPEN_IN_A_FULL_HEAP = 64;

  // However long the open requests take, this many more are admitted this often. Otherwise one
  // client's slow requests could fill the window, and keep out the quick ones of all others.
  private static final int ASSURED_COUNT = 128;
  private static final long ASSURED_NANOS = 100_000_000;

  private final AdmissionQueue admission;
  private final Platform platform;
  private final long maxHeldBytes;
  private final Shard shard;
  private long assuredAtNanos = Long.MIN_VALUE;

  Intake(SchedulerContext context, Shard shard) {
    this.shard = shard;
    admission = context.admission();
    platform = context.ports().platform();
    maxHeldBytes = context.settings().admission().maxHeldBytes();
  }

  boolean isDue(long nowNanos) {
    return admission.queuedCount() > 0 && room(nowNanos) > 0;
  }

  void admit(long nowNanos) {
    if (isDue(nowNanos)) {
      for (ClientRequest request : admission.take(room(nowNanos))) {
        shard.submit(request, nowNanos);
      }
      assuredAtNanos = nowNanos + ASSURED_NANOS;
    }
  }

  private int room(long nowNanos) {
    if (shard.heldReplyBytes() > maxHeldBytes) {
      return 0;
    }
    int maxOpen =
        platform.isHeapNearlyFull()
            ? OPEN_IN_A_FULL_HEAP
            : OPEN_SUB_BATCHES * admission.maxSubBatchSize();
    int timely = Math.max(shard.room(), nowNanos >= assuredAtNanos ? ASSURED_COUNT : 0);
    return Math.min(MAX_TAKEN_AT_ONCE, Math.min(timely, maxOpen - shard.openCount()));
  }
}
