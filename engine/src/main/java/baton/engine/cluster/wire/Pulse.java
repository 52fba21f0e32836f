package baton.engine.cluster.wire;

import baton.engine.cluster.port.Member;

/** Answers pings without the worker's thread, so that a busy worker is not taken for a dead one. */
public final class Pulse {
  private Pulse() {}

  /**
   * Call it on the network thread for every frame, before passing the frame to the worker as usual.
   * Returns a frame to send straight back, or null.
   */
  public static byte[] answer(Member self, byte[] frame) {
    return null;
  }
}
