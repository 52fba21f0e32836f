package baton.engine.run;

/**
 * A worker's two hosts. Each has a thread of its own, so that a heavy request does not hold up
 * light ones.
 */
public enum HostKind {
  FAST,
  SLOW
}
