package baton.conformance.seeds;

/** The schedulers that a campaign can run, as they are typed. */
public enum SchedulerName {
  rounds,
  async
}
