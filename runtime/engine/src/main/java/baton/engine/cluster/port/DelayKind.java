package baton.engine.cluster.port;

/**
 * The kinds of delay that a worker reports when they are long. The leader reports the first two,
 * which say what part of a batch was slow. The others show the cause: many workers may wait for a
 * slow one, but only that one reports it.
 */
public enum DelayKind {
  /** From when a batch got its positions until the leader heard that it had run. */
  RUN,
  /** From then until its manifest is committed. */
  DURABILITY,
  /** A message was on its way for longer than is usual on its link. */
  NETWORK,
  /** One append to the log. */
  APPEND,
  /** The engine thread was busy, and did not read its sockets. */
  ENGINE,
  /** The whole process stood still, for the collector or for its host. */
  PROCESS
}
