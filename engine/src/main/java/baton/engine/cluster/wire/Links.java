package baton.engine.cluster.wire;

import static baton.engine.cluster.port.Settings.TICK_MILLIS;
import static baton.engine.cluster.support.Environment.NEVER;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.Delay;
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
import java.util.Optional;

/**
 * One worker's links within a generation. A loss is reported, and the generation ends, unless a
 * detour has happened to make it good. A ping needs an answer, so a cut in either direction shows
 * at both ends.
 */
public final class Links {
  private static final int KEPT_SCRATCH_BYTES = 2 << 20;

  /** A link is slow if its round trip is above this, and many times that of a typical link. */
  public static final long PROMPT_MILLIS = 80;

  private static final int SLOW_FACTOR = 8;
  private static final int FEWEST_ROUND_TRIPS = 10;

  /** Told again and again while the trouble lasts. */
  public interface Trouble {
    void suspect(int worker, Notice why);

    void broken(String why);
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
  private final Detours detours;
  private long lastMessageAt;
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
    detours = new Detours(environment, post, roster, self, timeouts);
  }

  /** Pings that worker from now on, even while nothing is sent to it. */
  public void watch(int worker) {
    link(worker).watched = true;
    ping(link(worker));
  }

  /** Pings that worker until it answers. */
  public void pingOnce(int worker) {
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

  /** For how long its oldest unanswered ping has been waiting, unless a detour excuses that. */
  public long silentMillis(int worker) {
    Link link = link(worker);
    long millis = Math.max(0, environment.now() - link.unansweredSince);
    return millis > 0 && detours.excusesSilence(link) ? 0 : millis;
  }

  public void send(int worker, Message message) {
    Numbered frame =
        new Numbered(
            roster.generation(), self, ++link(worker).sent, environment.realMillis(), message);
    byte[] bytes = Frame.CODEC.encode(frame, scratch);
    environment.effects.send(roster.member(worker).address(), bytes);
    detours.sent(link(worker), bytes);
    if (scratch.array().length > KEPT_SCRATCH_BYTES) {
      scratch = new ByteWriter();
    }
  }

  /** Whether the frame is the next on its link. */
  public boolean accept(Numbered frame) {
    if (take(frame)) {
      return true;
    }
    expect(link(frame.from()), frame.number());
    return false;
  }

  /**
   * Passes the frame on, or deals with it. Returns the next message of some link, if it is that.
   */
  public Optional<Numbered> relayed(Frame.Relayed relayed) {
    if (relayed.to() != self) {
      post.send(roster.member(relayed.to()), relayed);
      return Optional.empty();
    }
    Frame frame = Frame.CODEC.decode(relayed.frame());
    if (frame instanceof Frame.Probe probe) {
      probed(link(probe.from()), probe, relayed.via());
    } else if (frame instanceof Frame.Echo echo) {
      detours.echoed(link(echo.from()), echo, relayed.via());
    } else if (frame instanceof Numbered numbered && take(numbered)) {
      return Optional.of(numbered);
    }
    return Optional.empty();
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
    detours.arrived(link, link.confirmed);
  }

  public void answered(Pong pong) {
    Link link = link(pong.ping().to());
    if (pong.incarnation() != roster.member(link.worker).incarnation()) {
      trouble.suspect(link.worker, Notice.SUSPECTED_SILENT);
      return;
    }
    link.unansweredSince = NEVER;
    link.lastAnsweredPingAt = Math.max(link.lastAnsweredPingAt, pong.ping().sentAt());
    if (pong.ping().sentAt() > link.lastOvertakenAt) { // Else it timed the path, not the worker.
      link.roundTripsMillis += environment.now() - pong.ping().sentAt();
      link.roundTrips++;
    }
  }

  public void tick() {
    boolean isBeat = heartbeat.isDue(timeouts.heartbeatMillis());
    boolean isQuiet = environment.now() - lastMessageAt > timeouts.detourMillis() + TICK_MILLIS / 2;
    for (int i = 0; i < used.size(); i++) {
      Link link = used.get(i);
      if (silentMillis(link.worker) >= timeouts.silenceMillis()) {
        trouble.suspect(link.worker, Notice.SUSPECTED_SILENT);
      }
      if (environment.now() - link.unconfirmedSince >= environment.settings.stuckMillis) {
        trouble.suspect(link.worker, Notice.SUSPECTED_SLOW);
      }
      if (isBeat && (link.watched || link.confirmed < link.sent || link.unansweredSince != NEVER)) {
        ping(link);
      } else if (isQuiet && link.sentAtLastPing < link.sent) {
        ping(link); // Perhaps everyone is waiting for this link.
      }
      detours.probeIfOverdue(link);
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

  private boolean take(Numbered frame) {
    Link link = link(frame.from());
    if (frame.number() != link.received + 1) {
      return false;
    }
    link.received++;
    lastMessageAt = environment.now();
    environment.took(
        Delay.NETWORK,
        link.lateness.millisOf(frame.sentAtMillis(), environment.realMillis()),
        () -> "from " + roster.member(link.worker).name());
    return true;
  }

  /** TCP needs both directions, so this end is probably in the same trouble. */
  private void probed(Link link, Frame.Probe probe, int via) {
    detours.echo(link, probe, via);
    if (link.unconfirmedSince == NEVER && link.confirmed < link.sent) {
      ping(link);
      detours.probe(link);
    }
  }

  private void ping(Link link) {
    link.sentAtLastPing = link.sent;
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
            environment.now(),
            environment.effects.monotonicNanos()));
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
