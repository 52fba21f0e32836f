package baton.engine.scheduler.common;

import baton.engine.scheduler.wire.ActorMessage;

/**
 * A heuristic: how long an actor waits after a batch, before it seals another that is not full.
 * Each batch costs the leader time, so the more actors seal, the further apart are their small
 * batches. Its gain is in journal page 259.
 */
public final class SealPace {
  private static final int SMALL_SIZE = 32;

  /** The whole cluster seals a small batch at most this often. */
  private static final long SMALL_GAP_NANOS = 100_000;

  private final long leastNanos;
  private int sealerCount;

  public SealPace(SchedulerTuning tuning) {
    leastNanos = 1_000L * tuning.sealMicros();
  }

  public void heard(ActorMessage.Committed committed) {
    sealerCount = committed.sealerCount();
  }

  public long nanosAfter(int batchSize) {
    return Math.max(leastNanos, batchSize < SMALL_SIZE ? SMALL_GAP_NANOS * sealerCount : 0);
  }
}
