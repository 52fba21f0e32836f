package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.wire.HeartbeatResponder;
import baton.engine.cluster.wire.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Paths that drop large packets. Two workers have a TCP connection for peer messages, and one for
 * copies of pings and their pongs. A large peer message holds up all that follow it on its
 * connection until TCP gives up, and they are lost.
 */
final class NarrowPaths {
  static final NarrowPaths NONE = new NarrowPaths((_, _) -> false, 0, false);

  private static final long TCP_TIMEOUT = 5 * SECOND;

  enum Arrival {
    WHOLE,
    NOTHING,
    PING_TO_WORKER_ONLY,
    PING_TO_RESPONDER_ONLY
  }

  private record Direction(int from, int to, boolean isForHeartbeats) {}

  private final BiPredicate<SimulatedMachine, SimulatedMachine> isNarrow;
  private final int maxBytes;
  private final boolean sparesHeartbeats;
  private final Map<Direction, Long> blockedUntil = new HashMap<>();

  NarrowPaths(
      BiPredicate<SimulatedMachine, SimulatedMachine> isNarrow,
      int maxBytes,
      boolean sparesHeartbeats) {
    this.isNarrow = isNarrow;
    this.maxBytes = maxBytes;
    this.sparesHeartbeats = sparesHeartbeats;
  }

  Arrival send(SimulatedMachine from, SimulatedMachine to, byte[] peerMessage, long now) {
    if (!isNarrow.test(from, to)) {
      return Arrival.WHOLE;
    }
    boolean isPong = PeerMessage.CODEC.holds(peerMessage, PeerMessage.Pong.class);
    boolean isPing = HeartbeatResponder.isPing(peerMessage);
    byte[] first = isPing ? HeartbeatResponder.withoutPadding(peerMessage) : peerMessage;
    boolean arrives = carries(new Direction(from.number, to.number, isPong), first, now);
    if (isPing
        && arrives != carries(new Direction(from.number, to.number, true), peerMessage, now)) {
      return arrives ? Arrival.PING_TO_WORKER_ONLY : Arrival.PING_TO_RESPONDER_ONLY;
    }
    return arrives ? Arrival.WHOLE : Arrival.NOTHING;
  }

  private boolean carries(Direction direction, byte[] peerMessage, long now) {
    if (direction.isForHeartbeats() && sparesHeartbeats) {
      return true;
    }
    boolean isOpen = now >= blockedUntil.getOrDefault(direction, 0L);
    if (isOpen && peerMessage.length > maxBytes) {
      blockedUntil.put(direction, now + TCP_TIMEOUT);
    }
    return isOpen && peerMessage.length <= maxBytes;
  }
}
