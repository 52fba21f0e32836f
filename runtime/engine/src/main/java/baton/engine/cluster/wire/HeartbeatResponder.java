package baton.engine.cluster.wire;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.wire.WireFrame.Ping;
import baton.engine.cluster.wire.WireFrame.Pong;
import baton.steps.bytes.MalformedBytes;
import java.util.Optional;

/** Answers pings without the worker's thread, so that a busy worker is not taken for a dead one. */
public final class HeartbeatResponder {
  private HeartbeatResponder() {}

  /** A transport may send a copy of a ping ahead of the queue, to be answered by another thread. */
  public static boolean isPing(byte[] frame) {
    return WireFrame.CODEC.holds(frame, Ping.class);
  }

  /** The copy of a ping for the worker's own thread. Padding would only hold up its messages. */
  public static byte[] withoutPadding(byte[] ping) {
    return ping.length < Ping.PADDING_BYTES
        ? ping
        : WireFrame.CODEC.encode(((Ping) WireFrame.CODEC.decode(ping)).withoutPadding());
  }

  /**
   * Call it on the network thread for every frame, before passing the frame to the worker as usual.
   * Returns a frame to send straight back, or null.
   */
  public static byte[] answer(ClusterMember self, byte[] frame) {
    return answer(self, frame, Optional.empty());
  }

  /** The same, from a worker that may be stuck in some requests. */
  public static byte[] answer(ClusterMember self, byte[] frame, Optional<Crash> stuck) {
    if (!isPing(frame)) {
      return null;
    }
    try {
      return WireFrame.CODEC.encode(
          new Pong(
              (Ping) WireFrame.CODEC.decode(frame),
              self.incarnation(),
              0,
              stuck.stream().toList()));
    } catch (MalformedBytes _) {
      return null; // The worker reports it.
    }
  }

  /**
   * Call it on the network thread too, and give the worker what it returns. A pong is timed here,
   * since it may then wait long for the worker's own thread.
   */
  public static byte[] timed(byte[] frame, long monotonicNanos) {
    if (!WireFrame.CODEC.holds(frame, Pong.class)) {
      return frame;
    }
    try {
      Pong pong = (Pong) WireFrame.CODEC.decode(frame);
      long micros = (monotonicNanos - pong.ping().sentNanos()) / 1_000;
      return WireFrame.CODEC.encode(
          new Pong(pong.ping(), pong.incarnation(), Math.max(0, micros), pong.stuck()));
    } catch (MalformedBytes _) {
      return frame; // The worker reports it.
    }
  }
}
