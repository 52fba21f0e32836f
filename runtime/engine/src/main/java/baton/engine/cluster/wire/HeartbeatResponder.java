package baton.engine.cluster.wire;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.wire.PeerMessage.Ping;
import baton.engine.cluster.wire.PeerMessage.Pong;
import baton.steps.bytes.MalformedBytes;
import java.util.Optional;

/** Answers pings without the worker's thread, so that a busy worker is not taken for a dead one. */
public final class HeartbeatResponder {
  private HeartbeatResponder() {}

  /** A transport may send a copy of a ping ahead of the queue, to be answered by another thread. */
  public static boolean isPing(byte[] peerMessage) {
    return PeerMessage.CODEC.holds(peerMessage, Ping.class);
  }

  /** The copy of a ping for the worker's own thread. Padding would only hold up its messages. */
  public static byte[] withoutPadding(byte[] ping) {
    return ping.length < Ping.PADDING_BYTES
        ? ping
        : PeerMessage.CODEC.encode(((Ping) PeerMessage.CODEC.decode(ping)).withoutPadding());
  }

  /**
   * Call it on the network thread for every peer message, before passing the peer message to the
   * worker as usual. Returns a peer message to send straight back, or null.
   */
  public static byte[] answer(ClusterMember self, byte[] peerMessage) {
    return answer(self, peerMessage, Optional.empty());
  }

  /** The same, from a worker that may be stuck in some requests. */
  public static byte[] answer(ClusterMember self, byte[] peerMessage, Optional<Crash> stuck) {
    if (!isPing(peerMessage)) {
      return null;
    }
    try {
      return PeerMessage.CODEC.encode(
          new Pong(
              (Ping) PeerMessage.CODEC.decode(peerMessage),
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
  public static byte[] timed(byte[] peerMessage, long monotonicNanos) {
    if (!PeerMessage.CODEC.holds(peerMessage, Pong.class)) {
      return peerMessage;
    }
    try {
      Pong pong = (Pong) PeerMessage.CODEC.decode(peerMessage);
      long micros = (monotonicNanos - pong.ping().sentNanos()) / 1_000;
      return PeerMessage.CODEC.encode(
          new Pong(pong.ping(), pong.incarnation(), Math.max(0, micros), pong.stuck()));
    } catch (MalformedBytes _) {
      return peerMessage; // The worker reports it.
    }
  }
}
