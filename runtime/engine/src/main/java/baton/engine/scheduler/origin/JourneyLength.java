package baton.engine.scheduler.origin;

import baton.engine.scheduler.common.SchedulerTuning;

/**
 * A heuristic: how far one workflow's travellers go, and how long their batches wait for them.
 * Along a chain, each key is found in the object before it, and nothing is quicker than a hop for
 * each. In a loop over computed keys, one trial finds them all. The gains are in journal pages 262
 * and 472.
 */
final class JourneyLength {
  // The limit stays within these factors of the first.
  private static final int MAX_SHRINKING = 16;
  private static final int MAX_GROWTH = 128;

  private static final int GROWTH = 4;

  /** A journey to the first limit gets this many of the ordinary deadlines. */
  private static final int DEADLINES_FOR_THE_FIRST_LIMIT = 16;

  /** One that would get no more than this many is ordinary, and gets one. */
  private static final int MAX_ORDINARY_DEADLINES = 2;

  /** Where all hops are slow, striking the latecomers would only double the work. */
  private static final int USUAL_TIMES_IN_A_DEADLINE = 3;

  private static final int MEAN_OF_THE_LAST = 256;

  /** A request with up to this many times the least limit of keys is left to travel. */
  private static final int LEAST_LIMITS_IN_FEW_KEYS = 2;

  /**
   * Of longer journeys the first is examined, and then half as many each time, down to one in this.
   */
  private static final int MAX_EXAMINATION_PERIOD = 1 << 10;

  /** Requests are no longer tried first once so many in a row have had few keys. */
  private static final int MAX_NARROW_IN_A_ROW = 64;

  private final SchedulerTuning tuning;
  private int maxHops;
  private int examinationPeriod = 1;
  private int unexaminedCount;
  private int narrowInARow = MAX_NARROW_IN_A_ROW;
  private final RunningMean meanHops = new RunningMean(MEAN_OF_THE_LAST);
  private final RunningMean meanMicros = new RunningMean(MEAN_OF_THE_LAST);

  JourneyLength(SchedulerTuning tuning) {
    this.tuning = tuning;
    maxHops = tuning.maxHops();
  }

  int maxHops() {
    return maxHops;
  }

  /** Such travellers get batches of their own, so that no short request waits for them. */
  boolean isLong() {
    return deadlineCount() > MAX_ORDINARY_DEADLINES;
  }

  /** An open position holds up snapshots and effects, so it lasts no longer than a lease. */
  long deadlineMicros() {
    double byHops = isLong() ? deadlineCount() * tuning.deadlineMicros() : 0;
    double micros =
        Math.min(
            Math.max(byHops, USUAL_TIMES_IN_A_DEADLINE * meanMicros.value()),
            1_000.0 * tuning.leaseMillis());
    return Math.max(tuning.deadlineMicros(), (long) micros);
  }

  /** A traveller always gets this far, so that a request with few keys can stand. */
  int leastHops() {
    return Math.ceilDiv(tuning.maxHops(), MAX_SHRINKING);
  }

  boolean areMany(long keyCount) {
    return keyCount > (long) LEAST_LIMITS_IN_FEW_KEYS * leastHops();
  }

  /** Whether to find out if a trial could have spared a traveller that ended most of its hops. */
  boolean examines(int hops) {
    if (!areMany(hops) || maxHops == leastHops() || ++unexaminedCount < examinationPeriod) {
      return false;
    }
    unexaminedCount = 0;
    examinationPeriod = Math.min(MAX_EXAMINATION_PERIOD, 2 * examinationPeriod);
    return true;
  }

  /** One could have, after the first few. */
  void foundWideOnTheWay() {
    maxHops = leastHops();
  }

  /** Whether its arguments have lately named many keys, so that a trial should come first. */
  boolean isTriedFirst() {
    return narrowInARow < MAX_NARROW_IN_A_ROW;
  }

  void triedFirst(boolean hasManyKeys) {
    narrowInARow = hasManyKeys ? 0 : narrowInARow + 1;
    if (hasManyKeys) {
      examinationPeriod = 1;
    }
  }

  /** A traveller has come to its end. */
  void ended(int hops, long nanos) {
    meanHops.add(hops);
    // One that a frozen worker has held up says little about the next.
    meanMicros.add((double) Math.min(nanos / 1_000, USUAL_TIMES_IN_A_DEADLINE * deadlineMicros()));
  }

  /** A traveller has stopped at its limit, and its scout has made all its trials. */
  void cutShort(boolean haveTrialsFoundTheRest) {
    maxHops =
        haveTrialsFoundTheRest
            ? Math.max(leastHops(), maxHops / 2)
            : Math.min(MAX_GROWTH * tuning.maxHops(), GROWTH * maxHops);
  }

  private double deadlineCount() {
    return Math.min(meanHops.value(), maxHops) * DEADLINES_FOR_THE_FIRST_LIMIT / tuning.maxHops();
  }
}
