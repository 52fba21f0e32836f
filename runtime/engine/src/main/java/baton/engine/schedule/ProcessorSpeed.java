package baton.engine.schedule;

/**
 * Estimates this worker's processor speed, so that the largest huddle can go to a fast host. Rented
 * machines of one type differ by a factor of two, and the whole batch waits for that host.
 *
 * <p>The measure is a moving average of the time to start a request. Starting touches no object, so
 * it does not depend on what the worker owns or hosts.
 */
final class ProcessorSpeed {
  static final long UNKNOWN = 0;

  /** With fewer requests, the time mostly goes on filling the processor's caches. */
  private static final int MIN_REQUESTS = 8;

  private static final int BATCHES_AVERAGED = 64;
  private static final int MIN_BATCHES = 8;

  /** Enough for the largest huddle to go to another worker of the same speed. */
  private static final double PENALTY_FOR_SERVING = 1.5;

  private final double penalty;
  private double nanosPerRequest;
  private int batchCount;
  private int unmeasuredBatches;

  /**
   * {@code servesOthers} is for a worker that appends to the log or relays for others. It reports
   * itself as slower, since a long huddle there would delay them.
   */
  ProcessorSpeed(boolean servesOthers) {
    penalty = servesOthers ? PENALTY_FOR_SERVING : 1;
  }

  void started(int requestCount, long nanos) {
    if (requestCount >= MIN_REQUESTS) {
      double latest = (double) nanos / requestCount;
      // Outliers are capped, since one pause for garbage collection says little about the next
      // batch.
      double capped = batchCount == 0 ? latest : Math.min(latest, 2 * nanosPerRequest + 1);
      batchCount = Math.min(BATCHES_AVERAGED, batchCount + 1);
      nanosPerRequest += (capped - nanosPerRequest) / batchCount;
      unmeasuredBatches = 0;
    } else if (batchCount > 0 && ++unmeasuredBatches > BATCHES_AVERAGED) {
      batchCount = 0;
    }
  }

  /** It is {@link #UNKNOWN} unless this worker has lately had enough requests. */
  long nanosPerRequest() {
    return batchCount >= MIN_BATCHES ? Math.round(penalty * nanosPerRequest) : UNKNOWN;
  }
}
