package baton.engine.cluster.wire;

import baton.engine.cluster.port.Delay;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Every;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.wire.Frame.Numbered;
import baton.engine.cluster.wire.Frame.Ping;
import baton.engine.cluster.wire.Frame.Pong;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker's links within a generation. Nothing is ever sent again: a loss is reported, and the
 * generation ends. A ping needs an answer, so a cut in either direction shows at both ends.
 */
public final class Links {
  private static final int KEPT_SCRATCH_BYTES = 2 << 20;

  /** A link is slow if its round trip is above this, and many times that of a typical link. */
  public static final long PROMPT_MILLIS = 80;

  private static final int SLOW_FACTOR = 8;
  private static final int FEWEST_ROUND_TRIPS = 10;
  private static final long NEVER = Long.MAX_VALUE;

  /** Told again and again while the trouble lasts. */
  public interface Trouble {
    void suspect(int worker, Notice why);

    void broken(String why);
  }

  private static final class Link {
    final int worker;
    final Lateness lateness = new Lateness();
    boolean isChild;
    boolean watched;
    long sent;
    long confirmed;
    long received;
    long unansweredSince = NEVER;
    long unconfirmedSince = NEVER;
    long lastAnsweredPingAt = Long.MIN_VALUE;
    long roundTripsMillis;
    int roundTrips;

    Link(int worker) {
      this.worker = worker;
    }

    long meanRoundTripMillis() {
      return roundTripsMillis / Math.max(1, roundTrips);
    }
  }

  private final Environment environment;
  private final Post post;
  private final Roster roster;
  private final int self;
  private final Trouble trouble;
  private final Timeouts timeouts;
  private final Link[] byWorker;
  private final List<Link> used = new ArrayList<>();
  private final Every heartbeat;
  private final Every comparison;
  private ByteWriter scratch = new ByteWriter();

  public Links(Environment environment, Post post, Roster roster, int self, Trouble trouble) {
    this.environment = environment;
    this.post = post;
    this.roster = roster;
    this.self = self;
    this.trouble = trouble;
    timeouts = Timeouts.of(environment.settings, roster.size());
    byWorker = new Link[roster.size()];
    heartbeat = new Every(environment);
    comparison = new Every(environment);
  }

  /** Pings that worker from now on, even while nothing is sent to it. */
  public void watch(int worker) {
    link(worker).watched = true;
    ping(link(worker));
  }

  /** A child's pings follow its roster, so it must know the generation when they arrive. */
  public void watchChild(int worker) {
    link(worker).isChild = true;
    watch(worker);
  }

  /** Whether it has answered a ping that was sent at or after that time. */
  public boolean hasAnsweredSince(int worker, long time) {
    return link(worker).lastAnsweredPingAt >= time;
  }

  public void send(int worker, Message message) {
    Numbered frame = new Numbered(roster.generation(), self, ++link(worker).sent, environment.realMillis(), message);
    environment.effects.send(roster.member(worker).address(), Frame.CODEC.encode(frame, scratch));
    if (scratch.array().length > KEPT_SCRATCH_BYTES) {
      scratch = new ByteWriter();
    }
  }

  /** Whether the frame is the next on its link. */
  public boolean accept(Numbered frame) {
    Link link = link(frame.from());
    if (frame.number() == link.received + 1) {
      link.received++;
      environment.took(
          Delay.NETWORK,
          link.lateness.millisOf(frame.sentAtMillis(), environment.realMillis()),
          () -> "from " + roster.member(link.worker).name());
      return true;
    }
    expect(link, frame.number());
    return false;
  }

  public void pinged(Ping ping) {
    Link link = link(ping.from());
    expect(link, ping.sent());
    if (ping.confirmed() < link.received) {
      post.send(
          roster.member(link.worker), new Frame.Received(roster.generation(), self, link.received));
    }
  }

  public void confirmed(Frame.Received receipt) {
    Link link = link(receipt.from());
    link.confirmed = Math.max(link.confirmed, receipt.count());
    link.unconfirmedSince = NEVER;
  }

  public void answered(Pong pong) {
    Link link = link(pong.ping().to());
    if (pong.incarnation() != roster.member(link.worker).incarnation()) {
      trouble.suspect(link.worker, Notice.SUSPECTED_SILENT);
      return;
    }
    link.unansweredSince = NEVER;

    link.lastAnsweredPingAt = Math.max(link.lastAnsweredPingAt, pong.ping().sentAt());
    link.roundTripsMillis += environment.now() - pong.ping().sentAt();
    link.roundTrips++;
  }

  public void tick() {
    boolean isBeat = heartbeat.isDue(timeouts.heartbeatMillis());
    for (int i = 0; i < used.size(); i++) {
      Link link = used.get(i);
      if (environment.now() - link.unansweredSince >= timeouts.silenceMillis()) {
        trouble.suspect(link.worker, Notice.SUSPECTED_SILENT);
      }
      if (environment.now() - link.unconfirmedSince >= environment.settings.stuckMillis) {
        trouble.suspect(link.worker, Notice.SUSPECTED_SLOW);
      }
      if (isBeat && (link.watched || link.confirmed < link.sent || link.unansweredSince != NEVER)) {
        ping(link);
      }
    }
    if (comparison.isDue(environment.settings.slownessMillis)) {
      findSlow();
    }
  }

  /** If this worker is the slow one, all its links look alike, and it accuses nobody. */
  private void findSlow() {
    List<Link> measured =
        used.stream()
            .filter(link -> link.watched && link.roundTrips >= FEWEST_ROUND_TRIPS)
            .toList();
    long[] means = measured.stream().mapToLong(Link::meanRoundTripMillis).sorted().toArray();
    for (Link link : measured) {
      long typicalMillis = means[(means.length - 1) / 2];
      if (link.meanRoundTripMillis() > Math.max(PROMPT_MILLIS, SLOW_FACTOR * typicalMillis)) {
        trouble.suspect(link.worker, Notice.SUSPECTED_SLOW);
      }
    }
    for (Link link : used) {
      link.roundTripsMillis = 0;
      link.roundTrips = 0;
    }
  }

  private void ping(Link link) {
    link.unansweredSince = Math.min(link.unansweredSince, environment.now());
    if (link.confirmed < link.sent) {
      link.unconfirmedSince = Math.min(link.unconfirmedSince, environment.now());
    }
    post.send(
        roster.member(link.worker),
        new Ping(
            roster.generation(),
            self,
            link.worker,
            link.isChild,
            link.sent,
            link.confirmed,
            environment.now()));
  }

  private void expect(Link link, long number) {
    if (number > link.received) {
      trouble.broken("a message from " + roster.member(link.worker).name() + " was lost");
    }
  }

  private Link link(int worker) {
    if (byWorker[worker] == null) {
      byWorker[worker] = new Link(worker);
      used.add(byWorker[worker]);
    }
    return byWorker[worker];
  }
}
