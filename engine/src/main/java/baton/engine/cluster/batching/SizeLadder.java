package baton.engine.cluster.batching;

import baton.engine.schedule.Settlement;
import java.util.Arrays;

/**
 * Keeps batches small enough for traffic that the scheduler repairs.
 *
 * <p>A late visit undoes all later ones on its object, so the work of repair can grow with the
 * square of the size. A backlog would then make batches slower, and so the backlog longer. Each
 * rung allows twice the size of the one below. It is given up only if it takes both more work for
 * each transaction, which is counted exactly, and more time, which shows what rounds cost here.
 */
final class SizeLadder {
  private static final int RUNG_COUNT = 5;
  private static final double SMOOTHING = 0.25;
  private static final double CLEARLY_MORE_WORK = 1.15;

  /** A quicker batch would only wait for the log, or for the gap between batches. */
  private static final long LEAST_NANOS = 30_000_000;

  /** Traffic changes, so after this many large batches it climbs again from the bottom. */
  private static final int BATCHES_IN_A_CLIMB = 128;

  /** For each transaction. */
  private static final class Cost {
    int batchCount;
    double work;
    double nanos;

    void add(double someWork, double someNanos) {
      double weight = Math.max(SMOOTHING, 1.0 / ++batchCount);
      work += weight * (someWork - work);
      nanos += weight * (someNanos - nanos);
    }

    boolean exceeds(Cost other) {
      return other.batchCount > 0 && work > CLEARLY_MORE_WORK * other.work && nanos > other.nanos;
    }
  }

  private final int fullCount;
  private final Cost[] costs = new Cost[RUNG_COUNT];
  private int rung;
  private int batchesLeftInClimb;
  private boolean isRepairing;

  SizeLadder(int fullCount) {
    this.fullCount = fullCount;
  }

  int limit() {
    return isRepairing ? limitAt(rung) : fullCount;
  }

  /** The batch may be above the limit, since it was sealed while an earlier one ran. */
  void learn(int count, Settlement.Effort effort, long nanos) {
    if (!isRepairing || batchesLeftInClimb == 0) {
      Arrays.setAll(costs, _ -> new Cost());
      rung = 0;
      batchesLeftInClimb = BATCHES_IN_A_CLIMB;
    }
    isRepairing = effort.favoursRepair();
    if (!isRepairing || 2 * count <= limitAt(0)) {
      return;
    }
    batchesLeftInClimb--;
    int used = rungFor(count);
    costs[used].add((double) effort.work() / count, (double) Math.max(LEAST_NANOS, nanos) / count);
    if (used != rung) {
      return;
    }
    if (rung > 0 && costs[rung].exceeds(costs[rung - 1])) {
      rung--;
    } else if (rung + 1 < RUNG_COUNT && !costs[rung + 1].exceeds(costs[rung])) {
      rung++;
    }
  }

  private int rungFor(int count) {
    int found = 0;
    while (found + 1 < RUNG_COUNT && limitAt(found) < count) {
      found++;
    }
    return found;
  }

  private int limitAt(int someRung) {
    return Math.ceilDiv(fullCount, 1 << (RUNG_COUNT - 1 - someRung));
  }
}
