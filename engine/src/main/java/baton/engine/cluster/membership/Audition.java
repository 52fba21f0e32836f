package baton.engine.cluster.membership;

import baton.engine.cluster.control.History;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.port.Member;
import baton.engine.cluster.port.Pace;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.wire.Frame;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.Post;
import baton.engine.cluster.wire.RoundTrips;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An outsider's trial of the links that it would need as a member, and of its own thread. Reaching
 * the leader is not enough: one that is cut off from any neighbour would stall the cluster again.
 */
final class Audition {
  private static final int PROMPT_ROUNDS_TO_PASS = 10;
  private static final int MOST_HELD_UP_DIVISOR = 4;

  private final Environment environment;
  private final Post post;
  private final List<String> neighbours;
  private final Set<String> unheard;

  /** Those that have not promptly answered the latest round of pings. */
  private final Set<String> late;

  private final RoundTrips roundTrips;
  private long latencyMicros;
  private int promptRounds;
  private long roundStartMillis;
  private Pace paceAtRoundStart;

  /** A newcomer takes the place after the roster's last. */
  Audition(Environment environment, Post post, Roster roster) {
    this.environment = environment;
    this.post = post;
    neighbours =
        new Tree(roster.size() + 1)
            .neighboursOf(roster.size()).stream()
                .map(roster::member)
                .map(Member::address)
                .filter(address -> !address.equals(environment.self.address()))
                .toList();
    roundTrips = new RoundTrips(neighbours.size());
    unheard = new HashSet<>(neighbours);
    late = new HashSet<>(neighbours);
    roundStartMillis = environment.realMillis();
    paceAtRoundStart = environment.effects.pace();
  }

  static Frame.Ping ping(Environment environment) {
    return new Frame.Ping(
        History.NO_GENERATION,
        0,
        0,
        false,
        0,
        0,
        environment.now(),
        environment.effects.monotonicNanos());
  }

  void nextRound() {
    Pace pace = environment.effects.pace();
    long heldUpMillis = pace.since(paceAtRoundStart).heldUpNanos() / 1_000_000;
    boolean wasHeldUp =
        MOST_HELD_UP_DIVISOR * heldUpMillis > environment.realMillis() - roundStartMillis;
    promptRounds = late.isEmpty() && !wasHeldUp ? promptRounds + 1 : 0;
    latencyMicros = roundTrips.takeLatencyMicros().orElse(latencyMicros);
    roundStartMillis = environment.realMillis();
    paceAtRoundStart = pace;
    late.addAll(neighbours);
    neighbours.forEach(address -> post.send(address, ping(environment)));
  }

  void answered(String address, Frame.Pong pong) {
    unheard.remove(address);
    roundTrips.add(address, pong.roundTripMicros());
    if (environment.now() - pong.ping().sentAt() <= Links.PROMPT_MILLIS) {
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
