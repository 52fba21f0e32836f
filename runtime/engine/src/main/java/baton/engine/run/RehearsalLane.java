package baton.engine.run;

/**
 * RESERVING is for overdue requests, and PLAIN for the rest. Each lane has a thread of its own, so
 * that a long rehearsal does not prolong reservations.
 */
public enum RehearsalLane {
  PLAIN,
  RESERVING
}
