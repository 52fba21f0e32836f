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
 * try is judged by the near hosts' own load. After one that soon failed, the next waits until the
 * load has clearly fallen, and so a steady load never goes to and fro.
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

  private static final int PERIODS_TO_RETURN = 12;

  /** A try that ends within this many periods has failed. */
  private static final int PERIODS_IN_A_TRY = 40;

  private final int[] loads;
  private final List<Integer> nearWorkers;
  private boolean isNear = true;
  private boolean hasBacklog;
  private int periodsAgainst;

  /** How long the work was near, when it last was. */
  private long nearPeriods;

  // The most in one period since the work was spread.
  private long peakPercent;
  private long peakRequestCount;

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

  /** Ends a period that had so many requests, and returns whether {@link #isNear} has changed. */
  boolean endPeriod(long requestCount) {
    long percent = percentOf(Arrays.stream(loads));
    long nearPercent = percentOf(nearWorkers.stream().mapToInt(worker -> loads[worker]));
    peakPercent = isNear ? percent : Math.max(peakPercent, percent);
    peakRequestCount = isNear ? requestCount : Math.max(peakRequestCount, requestCount);
    boolean hasFallen = 2 * percent <= peakPercent || 3 * requestCount <= 2 * peakRequestCount;
    nearPeriods += isNear ? 1 : 0;
    boolean isWorthATry = hasFallen || nearPeriods > PERIODS_IN_A_TRY;
    boolean fitsNear =
        isNear
            ? nearPercent <= MAX_NEAR_PERCENT && percent <= PERHAPS_NEAR_PERCENT
            : percent <= (isWorthATry ? PERHAPS_NEAR_PERCENT : SURELY_NEAR_PERCENT);
    fitsNear &= !hasBacklog;
    hasBacklog = false;
    periodsAgainst = fitsNear == isNear ? 0 : periodsAgainst + 1;
    if (periodsAgainst < (isNear ? PERIODS_TO_SPREAD : PERIODS_TO_RETURN)) {
      return false;
    }
    isNear = fitsNear;
    periodsAgainst = 0;
    nearPeriods = isNear ? 0 : nearPeriods;
    return true;
  }

  private long percentOf(IntStream someLoads) {
    return 100L * someLoads.sum() / ((long) FULL_LOAD * nearWorkers.size());
  }
}
