package baton.conformance.seeds;

import baton.engine.cluster.settings.BatchSettings;

/** The schedulers that a campaign can run, as they are typed. */
public enum SchedulerName {
  rounds,
  async;

  /** The one that a worker uses unless it is told otherwise. */
  public static SchedulerName byDefault() {
    return BatchSettings.DEFAULT.asyncScheduler() ? async : rounds;
  }
}
