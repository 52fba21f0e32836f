package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.ThreadTimes;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import baton.engine.cluster.wire.RoundTrips;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Before a worker joins, this pings the members that would be its neighbours, and checks that its
 * own thread runs promptly. Reaching the leader is not enough: a member that is cut off from any
 * neighbour would stall the cluster again. So would one that only small packets reach, so the pings
 * are of full size until one is answered.
 */
final class JoinProbe {
  private static final int PROMPT_ROUNDS_TO_PASS = 10;
  private static final int MAX_HELD_UP_DIVISOR = 4;

  private final WorkerClock clock;
  private final Platform platform;
  private final PeerSender peerSender;
  private final List<String> neighbours;
  private final Set<String> unheard;

  /** Those that have not promptly answered the latest round of pings. */
  private final Set<String> late;

  private final RoundTrips roundTrips;
  private long latencyMicros;
  private int promptRounds;
  private long roundStartMillis;
  private ThreadTimes threadTimesAtRoundStart;

  /** A joining worker takes the place after the roster's last. */
  JoinProbe(
      ClusterMember self,
      WorkerClock clock,
      Platform platform,
      PeerSender peerSender,
      Roster roster) {
    this.clock = clock;
    this.platform = platform;
    this.peerSender = peerSender;
    neighbours =
        new BroadcastTree(roster.size() + 1)
            .neighboursOf(roster.size()).stream()
                .map(roster::member)
                .map(ClusterMember::address)
                .filter(address -> !address.equals(self.address()))
                .toList();
    roundTrips = new RoundTrips(neighbours.size());
    unheard = new HashSet<>(neighbours);
    late = new HashSet<>(neighbours);
    roundStartMillis = clock.realMillis();
    threadTimesAtRoundStart = platform.threadTimes();
  }

  static PeerMessage.Ping ping(WorkerClock clock, boolean isFullSize) {
    return new PeerMessage.Ping(
        ControlLogState.NO_GENERATION,
        0,
        0,
        false,
        0,
        0,
        clock.now(),
        clock.monotonicNanos(),
        0,
        PeerMessage.Ping.paddingIf(isFullSize));
  }

  void nextRound() {
    ThreadTimes threadTimes = platform.threadTimes();
    long heldUpMillis = threadTimes.since(threadTimesAtRoundStart).heldUpNanos() / 1_000_000;
    boolean wasHeldUp = MAX_HELD_UP_DIVISOR * heldUpMillis > clock.realMillis() - roundStartMillis;
    promptRounds = late.isEmpty() && !wasHeldUp ? promptRounds + 1 : 0;
    latencyMicros = roundTrips.takeLatencyMicros().orElse(latencyMicros);
    roundStartMillis = clock.realMillis();
    threadTimesAtRoundStart = threadTimes;
    late.addAll(neighbours);
    neighbours.forEach(address -> peerSender.send(address, ping(clock, unheard.contains(address))));
  }

  void answered(String address, PeerMessage.Pong pong) {
    unheard.remove(address);
    roundTrips.add(address, pong.roundTripMicros());
    if (clock.now() - pong.ping().sentAt() <= Links.PROMPT_MILLIS) {
      late.remove(address);
    }
  }

  boolean hasReachedAll() {
    return unheard.isEmpty();
  }

  boolean isNear() {
    return latencyMicros <= RoundTrips.HARMLESS_MICROS;
  }

  boolean isPrompt() {
    return promptRounds >= PROMPT_ROUNDS_TO_PASS;
  }
}
