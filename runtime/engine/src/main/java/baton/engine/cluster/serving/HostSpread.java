package baton.engine.cluster.serving;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A heuristic of the leader's: whether requests run only on the hosts near it, or on all. A batch
 * goes to the leader and back for its positions, and there again for its commit. Near hosts save
 * half of those hops, and a few hosts fill their batches sooner than many. So they get all the work
 * for as long as they have room for it, and no host has a backlog: one slow machine among so few
 * would hold up a large share of all requests. The gain is in journal page 652.
 *
 * <p>Work that is spread thinly takes up to three times as long, so its load only suggests that it
 * would fit the near hosts again, and they must be tried. The objects take seconds to move, so a
 * try is judged by the near hosts' own load. Each one that soon overloads them puts the next off
 * for longer, unless the load becomes so light that it must fit.
 */
final class HostSpread {
  /** A member reports the load of its hosts this often, if that has changed. */
  static final long REPORT_MILLIS = 250;

  /** The load of a host whose thread or whose room for objects is full. */
  static final int FULL_LOAD = 1_000;

  // In hundredths of what the near hosts can take.
  private static final int MAX_NEAR_PERCENT = 75;
  private static final int SURELY_NEAR_PERCENT = 40;
  private static final int PERHAPS_NEAR_PERCENT = 200;

  /** Every change moves the busy objects, so it takes this many periods in a row. */
  private static final int PERIODS_TO_SPREAD = 4;

  private static final int MIN_PERIODS_TO_RETURN = 12;
  private static final int MAX_PERIODS_TO_RETURN = 1_000;
  private static final int BACKOFF_FACTOR = 3;

  /** A try that lasts this many periods has succeeded. */
  private static final int PERIODS_IN_A_TRY = 40;

  private final int[] loads;
  private final List<Integer> nearWorkers;
  private boolean isNear = true;
  private boolean hasBacklog;
  private int periodsAgainst;

  private int periodsToReturn = MIN_PERIODS_TO_RETURN;
  private int periodsLeftInTry;

  HostSpread(int workerCount, List<Integer> nearWorkers) {
    loads = new int[workerCount];
    this.nearWorkers = nearWorkers;
  }

  void heard(int worker, int load) {
    loads[worker] = load;
  }

  void heardOfBacklog() {
    hasBacklog = true;
  }

  boolean isNear() {
    return isNear;
  }

  /** Returns whether {@link #isNear} has changed. */
  boolean endPeriod() {
    long percent = percentOf(Arrays.stream(loads));
    boolean mightFit = percent <= PERHAPS_NEAR_PERCENT;
    int periodsToTry = percent <= SURELY_NEAR_PERCENT ? MIN_PERIODS_TO_RETURN : periodsToReturn;
    boolean isOverloaded =
        isNear && percentOf(nearWorkers.stream().mapToInt(each -> loads[each])) > MAX_NEAR_PERCENT;
    boolean fitsNear = mightFit && !isOverloaded && !hasBacklog;
    hasBacklog = false;
    if (isNear && periodsLeftInTry > 0 && --periodsLeftInTry == 0) {
      periodsToReturn = MIN_PERIODS_TO_RETURN;
    }
    periodsAgainst = fitsNear == isNear ? 0 : periodsAgainst + 1;
    if (periodsAgainst < (isNear ? PERIODS_TO_SPREAD : periodsToTry)) {
      return false;
    } else if (isOverloaded && periodsLeftInTry > 0) {
      periodsToReturn = Math.min(MAX_PERIODS_TO_RETURN, BACKOFF_FACTOR * periodsToReturn);
    }
    isNear = fitsNear;
    periodsAgainst = 0;
    periodsLeftInTry = isNear ? PERIODS_IN_A_TRY : 0;
    return true;
  }

  private long percentOf(IntStream someLoads) {
    return 100L * someLoads.sum() / ((long) FULL_LOAD * nearWorkers.size());
  }
}
