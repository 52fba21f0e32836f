package baton.engine.cluster;

import baton.engine.cluster.async.AsyncScheduler;
import baton.engine.cluster.batching.RoundScheduler;
import baton.engine.cluster.scheduling.Scheduler;
import baton.engine.cluster.scheduling.SchedulerContext;

/** The one class that knows which scheduler a generation uses. */
final class Schedulers {
  private Schedulers() {}

  static Scheduler create(SchedulerContext context) {
    return context.settings().batches().asyncScheduler()
        ? new AsyncScheduler(context)
        : new RoundScheduler(context);
  }
}
