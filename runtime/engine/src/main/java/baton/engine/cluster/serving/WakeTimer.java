package baton.engine.cluster.serving;

import baton.engine.cluster.support.Jobs;
import baton.engine.scheduler.common.ActorContext;

/**
 * Has the worker's thread come back in time. The worker flushes after any event, so the timer's own
 * has nothing to do.
 */
final class WakeTimer {
  private final Jobs jobs;
  private long dueNanos = ActorContext.NEVER;

  WakeTimer(Jobs jobs) {
    this.jobs = jobs;
  }

  /** The caller must ask again after each event, since only the earliest time is remembered. */
  void wakeBy(long nanos, long nowNanos) {
    if (nanos < dueNanos) {
      dueNanos = nanos;
      jobs.after(
          Math.max(0, nanos - nowNanos),
          () -> dueNanos = dueNanos == nanos ? ActorContext.NEVER : dueNanos);
    }
  }
}
