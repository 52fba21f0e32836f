package baton.engine.cluster.code;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.WorkerClock;
import baton.steps.program.Program;
import java.util.function.Supplier;

/**
 * Carries a deploy's {@link StateSearch} on through the deltas that follow its review, while the
 * leader warms up and the cluster still serves. Without it, a busy cluster would write more during
 * the review than the switch may read.
 */
public final class TrailingSearch {
  /** Joins and leaves wait for a deploy, so one that cannot catch up must end. */
  private static final long MAX_MILLIS = 20_000;

  private final WorkerClock clock;
  private final Jobs jobs;
  private final String hash;
  private final StateSearch search;
  private long giveUpAt = WorkerClock.NEVER;
  private long searchedThrough;
  private boolean isRunning;

  public TrailingSearch(
      WorkerClock clock, Jobs jobs, Log log, DeployedCode code, Program present, Program next) {
    this.clock = clock;
    this.jobs = jobs;
    hash = code.hash();
    search = new StateSearch(log, present, next);
    searchedThrough = search.reviewedThrough();
  }

  public boolean isFor(DeployedCode code) {
    return hash.equals(code.hash());
  }

  /**
   * Starts on the deltas up to that snapshot, and returns the number of the one that it has
   * reached. That is {@link Long#MAX_VALUE} if there is nothing to wait for, and then the switch
   * decides.
   */
  public long advanceTo(Snapshot latest) {
    giveUpAt = Math.min(giveUpAt, clock.now() + MAX_MILLIS);
    if (!search.isNeeded() || clock.now() >= giveUpAt) {
      return Long.MAX_VALUE;
    }
    if (!isRunning && searchedThrough < latest.number()) {
      isRunning = true;
      long from = searchedThrough;
      jobs.attempt(
          () -> search.findsNoneBetween(from, latest),
          foundNone -> {
            isRunning = false;
            if (foundNone) {
              searchedThrough = latest.number();
            } else {
              giveUpAt = clock.now();
            }
          },
          () -> isRunning = false);
    }
    return searchedThrough;
  }

  public boolean isNeeded() {
    return search.isNeeded();
  }

  /** The rest of the search, for a job. */
  public Supplier<Boolean> verdictAt(Snapshot last) {
    long from = searchedThrough;
    return () -> search.allowsSwitchAt(from, last);
  }
}
