package baton.engine.cluster.port;

/** The threads that take turns at encoding a busy host's batches, so that its own need not. */
public enum CodecThread {
  FIRST,
  SECOND
}
