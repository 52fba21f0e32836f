package baton.engine.cluster.code;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage.SearchReport.Finding;
import java.util.function.Consumer;

/**
 * Carries a review's {@link StateSearch} on through the deltas that follow it: first while the
 * workers warm up and the cluster still serves, and then at the switch. Without the first part, a
 * busy cluster would write more during the review than the switch may read.
 */
final class TrailingSearch {
  /** Joins and leaves wait for a deploy, so one that cannot catch up must end. */
  private static final long MAX_MILLIS = 20_000;

  private final WorkerClock clock;
  private final Jobs jobs;
  private final StateSearch search;
  private long giveUpAt = WorkerClock.NEVER;
  private long searchedThrough;
  private boolean isRunning;
  private boolean hasRefused;

  /** Whether the running job began before the switch, and so has no bound. */
  private boolean isTrailing;

  /** Answers the leader's latest question once the running job has ended. */
  private Runnable answer = () -> {};

  TrailingSearch(WorkerClock clock, Jobs jobs, StateSearch search, long searchedThrough) {
    this.clock = clock;
    this.jobs = jobs;
    this.search = search;
    this.searchedThrough = searchedThrough;
  }

  boolean isRunning() {
    return isRunning;
  }

  /**
   * Starts on the deltas up to that snapshot, and returns the number of the one that it has
   * reached. That is {@link Long#MAX_VALUE} if there is nothing to wait for, and then the switch
   * decides.
   */
  long advanceTo(Snapshot latest) {
    giveUpAt = Math.min(giveUpAt, clock.now() + MAX_MILLIS);
    if (clock.now() >= giveUpAt) {
      return Long.MAX_VALUE;
    }
    if (!isRunning && searchedThrough < latest.number()) {
      isRunning = true;
      isTrailing = true;
      long from = searchedThrough;
      jobs.attempt(
          () -> search.findsNoneBetween(from, latest),
          foundNone -> {
            if (foundNone) {
              searchedThrough = latest.number();
            } else {
              giveUpAt = clock.now();
            }
            jobEnded();
          },
          this::jobEnded);
    }
    return searchedThrough;
  }

  /**
   * Searches the rest, up to the switch's snapshot. It reports at once, and again when it knows.
   */
  void finishAt(Snapshot last, Consumer<Finding> report) {
    hasRefused |= isFarBehind(last);
    if (hasRefused || searchedThrough > last.number()) {
      report.accept(Finding.NOT_PASSED);
    } else if (searchedThrough == last.number()) {
      report.accept(Finding.PASSED);
    } else {
      report.accept(Finding.SEARCHING);
      answer = () -> finishAt(last, report);
      if (!isRunning) {
        searchTheRest(last);
      }
    }
  }

  /** Nobody is served during the switch, and such a job may have any amount left to read. */
  private boolean isFarBehind(Snapshot last) {
    return isTrailing
        && clock.now() >= giveUpAt
        && last.number() - searchedThrough > StateSearch.DELTAS_ALWAYS_READ_AT_SWITCH;
  }

  private void searchTheRest(Snapshot last) {
    isRunning = true;
    long from = searchedThrough;
    Consumer<Boolean> decide =
        isAllowed -> {
          hasRefused = !isAllowed;
          searchedThrough = isAllowed ? last.number() : from;
          jobEnded();
        };
    jobs.attempt(() -> search.allowsSwitchAt(from, last), decide, () -> decide.accept(false));
  }

  private void jobEnded() {
    isRunning = false;
    isTrailing = false;
    answer.run();
  }
}
