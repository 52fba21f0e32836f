package baton.engine.cluster.port;

/** The threads that decode and encode for a busy host, so that its own need not. */
public enum CodecThread {
  DECODER,
  FIRST_ENCODER,
  SECOND_ENCODER
}
