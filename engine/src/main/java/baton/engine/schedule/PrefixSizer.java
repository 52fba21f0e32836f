package baton.engine.schedule;

/**
 * Keeps prefixes small enough for their huddles. Two costs grow with the square of the size.
 *
 * <p>One is the links between unrelated transactions, such as two with the same customer. Past some
 * size they join every group to the busiest, and one worker runs it all.
 *
 * <p>The other is the aftermath of a huddle. A transaction that had to leave it, and comes back,
 * makes all the later ones run again.
 */
final class PrefixSizer {
  /** Below these, the extra rounds cost more than a large huddle does. */
  private static final int LEAST_COUNT = 2048;

  private static final int LEAST_COUNT_PER_WORKER = 256;

  /** An aftermath is heavy above this many times the rounds' cost, and the work that it follows. */
  private static final double HEAVY_AFTERMATH = 1.5;

  /** A prefix grows by one part in these. A try that overfills a worker loses all of its rounds. */
  private static final int GROWTH_DIVISOR = 8;

  private static final int WARY_GROWTH_DIVISOR = 128;

  private final int leastTellingCount;
  private final int leastCount;
  private final int mostCount;
  private int limit;
  private boolean wasHeavyBefore;

  /** The size that last overfilled a worker. Just below it, growth is slow. */
  private int overfullCount;

  PrefixSizer(int mostCount, int tellingCount, int workerCount) {
    leastTellingCount = 2 * tellingCount; // Dividing evenly may halve it.
    this.mostCount = mostCount;
    leastCount = Math.min(mostCount, Math.max(LEAST_COUNT, LEAST_COUNT_PER_WORKER * workerCount));
    limit = mostCount;
  }

  /** Divides evenly, since a small last prefix takes as many rounds as a full one. */
  int nextCount(int remainingCount) {
    return Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, limit));
  }

  /** What a recovery needs, or it would take its whole backlog at once. */
  int lesson() {
    return limit < leastCount ? limit : mostCount;
  }

  void resume(int lesson) {
    limit = Math.clamp(lesson, 1, mostCount);
  }

  /** Memory comes before rounds, so this may go below the least count. */
  void overfilled(int count) {
    limit = Math.clamp(count / 2, 1, limit);
    overfullCount = count;
  }

  /** {@code roundsWork} is what the prefix's rounds cost, in the units of its work. */
  void learn(int count, boolean wasTiedByChance, Labour labour, double roundsWork) {
    boolean isHeavy =
        labour.aftermath() > Math.max(HEAVY_AFTERMATH * roundsWork, labour.total() / 2);
    boolean isHeavyAgain = isHeavy && wasHeavyBefore;
    wasHeavyBefore = isHeavy;
    if (isHeavyAgain) {
      // At this size the aftermath would cost what the rounds do.
      long balancedCount = (long) (count * Math.sqrt(roundsWork / labour.aftermath()));
      limit = Math.clamp(balancedCount, Math.min(leastTellingCount, limit), limit);
    } else if (wasTiedByChance) {
      limit = Math.clamp(2L * count / 3, Math.min(leastCount, limit), limit);
    } else if (!isHeavy && 2L * count > limit) {
      boolean isWary = overfullCount - overfullCount / 4 <= limit && limit <= overfullCount;
      long growth = limit / (isWary ? WARY_GROWTH_DIVISOR : GROWTH_DIVISOR) + 1L;
      limit = (int) Math.min(mostCount, limit + growth);
    }
  }
}
