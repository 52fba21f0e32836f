package baton.engine.run;

/**
 * PLAIN runs a worker's host, and RESERVING its slow host. Each lane has a thread of its own, so
 * that a heavy request does not hold up light ones.
 */
public enum RehearsalLane {
  PLAIN,
  RESERVING
}
