package baton.engine.cluster.port;

/** The threads that unpack and pack a busy host's messages, so that its own only runs requests. */
public enum CodecLane {
  DECODER,
  ENCODER
}
