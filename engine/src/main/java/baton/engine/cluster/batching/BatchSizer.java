package baton.engine.cluster.batching;

import baton.engine.cluster.port.Settings;

/**
 * Finds the size of batch that clears a backlog fastest. Small batches pay for their rounds too
 * often, and large ones conflict more and fall out of the caches, so it climbs towards the best
 * rate. While batches keep up, they are as small as the load makes them.
 */
final class BatchSizer {
  private static final int FIRST_SIZE_FOR_EACH_WORKER = 512;
  private static final long TRIAL_NANOS = 300_000_000;
  private static final int TRIAL_BATCHES = 3;
  private static final double STEP = 1.6;

  /** A larger size means longer waits, so it has to be this much faster. */
  private static final double WORTHWHILE_GAIN = 1.03;

  private final int least;
  private final int first;
  private final int most;
  private int limit;
  private boolean isGrowing = true;
  private double lastRate;
  private long lastBatchNanos;
  private long trialStartNanos;
  private long trialPositions;

  /** Negative while there is no trial. */
  private int trialBatches = -1;

  BatchSizer(Settings settings, int workerCount) {
    most = settings.maxBatchSize;
    least = Math.min(settings.minBatchLimit, most);
    first = Math.clamp((long) FIRST_SIZE_FOR_EACH_WORKER * workerCount, least, most);
    limit = first;
  }

  /** How many of those on offer the batch that opens now should take. */
  int take(int offered, long nanos) {
    boolean isStruggling = offered >= first && nanos - lastBatchNanos >= TRIAL_NANOS;
    lastBatchNanos = nanos;
    if (offered < limit && !isStruggling) {
      calm(offered);
      return offered;
    }
    limit = Math.min(limit, offered);
    if (trialBatches >= 0
        && nanos - trialStartNanos >= TRIAL_NANOS * Math.max(1, TRIAL_BATCHES - trialBatches)) {
      step((double) trialPositions / (nanos - trialStartNanos));
      trialBatches = -1;
    }
    if (trialBatches < 0) {
      trialStartNanos = nanos;
      trialPositions = 0;
      trialBatches = 0;
    }
    int count = Math.min(offered, limit);
    trialBatches++;
    trialPositions += count;
    return count;
  }

  /** The limit follows the load down, so that the next backlog has to earn a large one. */
  private void calm(int offered) {
    limit = (int) Math.max(first, Math.min(limit, Math.max(2L * offered, limit - limit / 8)));
    trialBatches = -1;
    lastRate = 0;
    isGrowing = true;
  }

  private void step(double rate) {
    isGrowing = isGrowing ? rate > lastRate * WORTHWHILE_GAIN : lastRate > rate * WORTHWHILE_GAIN;
    isGrowing = limit == least || (isGrowing && limit < most);
    lastRate = rate;
    limit = Math.clamp(Math.round(isGrowing ? limit * STEP : limit / STEP), least, most);
  }
}
