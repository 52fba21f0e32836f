package baton.engine.cluster.port;

/** Blocking or bulky work that must stay off the worker's thread. */
@FunctionalInterface
public interface Job {
  /** Does the work, and returns the event to run on the worker's thread. If it throws, stop. */
  Runnable run();
}
