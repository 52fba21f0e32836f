package baton.engine.cluster.port;

/** Blocking or bulky work that must stay off the worker's thread. */
@FunctionalInterface
public interface Job {
  /** For a job that has nothing to report, so that it need not wake the worker's thread. */
  Runnable NO_EVENT = () -> {};

  /** Does the work, and returns the event to run on the worker's thread. If it throws, stop. */
  Runnable run();
}
