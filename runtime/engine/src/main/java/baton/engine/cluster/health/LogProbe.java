package baton.engine.cluster.health;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.HealthReport;

/**
 * Tests whether this worker can reach the log, with an empty read. Every worker makes the same
 * read, so the leader can tell one that is cut off from a log that is down for all.
 */
final class LogProbe {

  /** A longer gap between two probes' answers breaks a run of them. */
  private static final long LONGEST_GAP_MILLIS = 1_000;

  private final WorkerClock clock;
  private final Log log;
  private final Jobs jobs;
  private boolean isAsking;
  private long answeredAt;
  private long reachedSince = NEVER;
  private long unreachedSince = NEVER;

  LogProbe(WorkerClock clock, Log log, Jobs jobs) {
    this.clock = clock;
    this.log = log;
    this.jobs = jobs;
  }

  void ask() {
    if (isAsking) {
      return;
    }
    isAsking = true;
    unreachedSince = Math.min(hasLapsed() ? NEVER : unreachedSince, clock.now());
    jobs.attempt(
        () -> log.readFrom(Streams.CONTROL, Long.MAX_VALUE),
        _ -> {
          reachedSince = Math.min(hasLapsed() ? NEVER : reachedSince, clock.now());
          unreachedSince = NEVER;
          answered();
        },
        () -> {
          reachedSince = NEVER;
          answered();
        });
  }

  HealthReport.LogReachability reachability(boolean isTroubled) {
    return new HealthReport.LogReachability(
        isTroubled,
        hasLapsed() ? 0 : Math.max(0, answeredAt - reachedSince),
        hasLapsed() && !isAsking ? 0 : Math.max(0, clock.now() - unreachedSince));
  }

  private void answered() {
    isAsking = false;
    answeredAt = clock.now();
  }

  private boolean hasLapsed() {
    return clock.now() - answeredAt > LONGEST_GAP_MILLIS;
  }
}
