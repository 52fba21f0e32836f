package baton.engine.cluster.health;

import static baton.engine.cluster.support.Environment.NEVER;

import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Vitals;

/** Asks the log a question that is the same for every worker, so that outcomes can be compared. */
final class LogProbe {

  /** A longer gap between two probes' answers breaks a run of them. */
  private static final long LONGEST_GAP_MILLIS = 1_000;

  private final Environment environment;
  private final Jobs jobs;
  private boolean isAsking;
  private long answeredAt;
  private long reachedSince = NEVER;
  private long unreachedSince = NEVER;

  LogProbe(Environment environment, Jobs jobs) {
    this.environment = environment;
    this.jobs = jobs;
  }

  void ask() {
    if (isAsking) {
      return;
    }
    isAsking = true;
    unreachedSince = Math.min(hasLapsed() ? NEVER : unreachedSince, environment.now());
    jobs.attempt(
        () -> environment.log.readFrom(Streams.CONTROL, Long.MAX_VALUE),
        _ -> {
          reachedSince = Math.min(hasLapsed() ? NEVER : reachedSince, environment.now());
          unreachedSince = NEVER;
          answered();
        },
        () -> {
          reachedSince = NEVER;
          answered();
        });
  }

  Vitals.Reach reach(boolean isTroubled) {
    return new Vitals.Reach(
        isTroubled,
        hasLapsed() ? 0 : Math.max(0, answeredAt - reachedSince),
        hasLapsed() && !isAsking ? 0 : Math.max(0, environment.now() - unreachedSince));
  }

  private void answered() {
    isAsking = false;
    answeredAt = environment.now();
  }

  private boolean hasLapsed() {
    return environment.now() - answeredAt > LONGEST_GAP_MILLIS;
  }
}
