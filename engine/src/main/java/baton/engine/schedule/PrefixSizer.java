package baton.engine.schedule;

/**
 * Keeps prefixes small enough that chance does not tie them into one huddle.
 *
 * <p>Links between unrelated transactions, such as two with the same customer, grow with the square
 * of the size. Past some size they join every group to the busiest, and one worker runs it all.
 */
final class PrefixSizer {
  /** Below these, the extra rounds cost more than a large huddle does. */
  private static final int LEAST_COUNT = 2048;

  private static final int LEAST_COUNT_PER_WORKER = 256;

  private final int leastCount;
  private final int mostCount;
  private int limit;

  PrefixSizer(int mostCount, int workerCount) {
    this.mostCount = mostCount;
    leastCount = Math.min(mostCount, Math.max(LEAST_COUNT, LEAST_COUNT_PER_WORKER * workerCount));
    limit = mostCount;
  }

  /** Divides evenly, since a small last prefix takes as many rounds as a full one. */
  int nextCount(int remainingCount) {
    return Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, limit));
  }

  /** Memory comes before rounds, so this may go below the least count. */
  void overfilled(int count) {
    limit = Math.clamp(count / 2, 1, limit);
  }

  void learn(int count, boolean wasTiedByChance) {
    if (wasTiedByChance) {
      limit = Math.clamp(2L * count / 3, Math.min(leastCount, limit), limit);
    } else if (2L * count > limit) {
      limit = (int) Math.min(mostCount, limit + limit / 8L + 1);
    }
  }
}
