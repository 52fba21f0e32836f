package baton.engine.cluster.wire;

import static baton.engine.cluster.settings.Settings.TICK_MILLIS;
import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage.Numbered;
import baton.engine.cluster.wire.PeerMessage.Ping;
import baton.engine.cluster.wire.PeerMessage.Pong;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Numbers the messages between this worker and the others of its generation, and detects failures
 * by pings. A receiver drops all that follows a gap in the numbers, and asks for it again. The gap
 * ends the generation only if it stays open, or the sender no longer has the messages. A ping needs
 * an answer, so a connection that is broken in either direction is noticed at both ends.
 *
 * <p>A path may drop only large packets, as one with a wrong MTU does. So a link gets a ping of
 * full size now and then, and as soon as it is in doubt. On such a path that holds up all later
 * pings, and the fault is then handled as any other cut.
 */
public final class Links {
  /** A link is slow if its round trip is above this, and many times that of a typical link. */
  public static final long PROMPT_MILLIS = 80;

  private static final int SLOW_FACTOR = 8;
  private static final int MIN_ROUND_TRIPS = 10;
  private static final int[] SILENCE_BOUNDS_MILLIS = {100, 200, 300, 400, 500, 600};

  /** Is told of a failure, repeatedly for as long as it lasts. */
  public interface Trouble {
    void suspect(int worker, LifecycleEvent why);

    /** The link with that worker has lost something, by the fault of either end or of neither. */
    void lost(int worker, String why);
  }

  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private final PeerSender peerSender;
  private final Roster roster;
  private final int self;
  private final SilenceLimit silenceLimit;
  private final LongSupplier clusterMillis;
  private final Trouble trouble;
  private final Timeouts timeouts;
  private final LinkState[] byWorker;
  private final List<LinkState> used = new ArrayList<>();
  private final Periodic heartbeat;
  private final Periodic comparison;
  private final RelayRouting relayRouting;
  private long lastMessageAt;

  /** Once one link falls silent all are in doubt, so that a worker finds out if it is the cause. */
  private boolean areAllInDoubt;

  public Links(
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      Platform platform,
      PeerSender peerSender,
      Roster roster,
      int self,
      SilenceLimit silenceLimit,
      LongSupplier clusterMillis,
      Trouble trouble) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    this.peerSender = peerSender;
    this.roster = roster;
    this.self = self;
    this.silenceLimit = silenceLimit;
    this.clusterMillis = clusterMillis;
    this.trouble = trouble;
    timeouts = Timeouts.of(settings, roster.size());
    byWorker = new LinkState[roster.size()];
    heartbeat = new Periodic(clock);
    comparison = new Periodic(clock);
    relayRouting = new RelayRouting(settings, clock, telemetry, peerSender, roster, self, timeouts);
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

  /**
   * Checks the path to a worker that has kept this one waiting for an answer to a plain peer
   * message.
   */
  public void check(int worker) {
    ping(link(worker), /* isInDoubt= */ true);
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

  /** For how long its oldest unanswered ping has been waiting, unless a relay excuses that. */
  public long silentMillis(int worker) {
    LinkState link = link(worker);
    long millis = Math.max(0, clock.now() - link.unansweredSince);
    return millis > 0 && relayRouting.excusesSilence(link) ? 0 : millis;
  }

  public long longestSilenceMillis() {
    return used.stream().mapToLong(link -> silentMillis(link.worker)).max().orElse(0);
  }

  public void send(int worker, Message message) {
    Numbered peerMessage =
        new Numbered(roster.generation(), self, ++link(worker).sent, clock.realMillis(), message);
    byte[] bytes = PacketEncoding.encode(peerMessage);
    platform.send(roster.member(worker).address(), bytes);
    relayRouting.sent(link(worker), bytes);
  }

  /** Whether the peer message is the next on its link. */
  public boolean accept(Numbered peerMessage) {
    if (take(peerMessage)) {
      return true;
    }
    expect(link(peerMessage.from()), peerMessage.number());
    return false;
  }

  /**
   * Passes the peer message on, or deals with it. Returns the next message of some link, if it is
   * that.
   */
  public Optional<Numbered> relayed(PeerMessage.Relayed relayed) {
    if (relayed.to() != self) {
      peerSender.send(roster.member(relayed.to()), relayed);
      return Optional.empty();
    }
    PeerMessage peerMessage = PeerMessage.CODEC.decode(relayed.peerMessage());
    if (peerMessage instanceof PeerMessage.RelayProbe probe) {
      probed(link(probe.from()), probe, relayed.via());
    } else if (peerMessage instanceof PeerMessage.RelayProbeReply reply) {
      relayRouting.echoed(link(reply.from()), reply, relayed.via());
    } else if (peerMessage instanceof Numbered numbered && take(numbered)) {
      return Optional.of(numbered);
    }
    return Optional.empty();
  }

  public void pinged(Ping ping) {
    LinkState link = link(ping.from());
    expect(link, ping.sent());
    boolean mayPause = platform.isFullCollectionNear();
    if (ping.confirmed() < link.received || mayPause) {
      peerSender.send(
          roster.member(link.worker),
          new PeerMessage.Received(roster.generation(), self, link.received, mayPause));
    }
  }

  public void confirmed(PeerMessage.Received blobRef) {
    LinkState link = link(blobRef.from());
    link.confirmed = Math.max(link.confirmed, blobRef.count());
    link.unconfirmedSince = NEVER;
    if (blobRef.mayPause()) {
      link.mayPauseUntil = clock.now() + 2 * timeouts.timeoutMillis();
    }
    relayRouting.arrived(link, link.confirmed);
  }

  public void missed(PeerMessage.Missing missing) {
    LinkState link = link(missing.from());
    if (missing.count() < link.arrived) {
      return; // The ask is out of date.
    }
    relayRouting.arrived(link, missing.count());
    if (link.kept.size() < link.sent - missing.count()) {
      trouble.lost(link.worker, "a message to " + roster.member(link.worker).name() + " was lost");
    } else {
      telemetry.count("messages_sent_again", link.kept.size());
      link.kept.forEach(bytes -> platform.send(roster.member(link.worker).address(), bytes));
    }
  }

  public void answered(Pong pong) {
    LinkState link = link(pong.ping().to());
    if (pong.incarnation() != roster.member(link.worker).incarnation()) {
      trouble.suspect(link.worker, LifecycleEvent.SUSPECTED_SILENT);
      return;
    }
    noteSilence(silentMillis(link.worker));
    link.unansweredSince = NEVER;
    link.lastAnsweredPingAt = Math.max(link.lastAnsweredPingAt, pong.ping().sentAt());
    // The time says nothing of the worker if the path was stalled, or it may have been collected.
    if (pong.ping().sentAt() > link.lastOvertakenAt && clock.now() >= link.mayPauseUntil) {
      link.roundTripsMillis += clock.now() - pong.ping().sentAt();
      link.roundTrips++;
    }
  }

  public void tick() {
    boolean isBeat = heartbeat.isDue(timeouts.heartbeatMillis());
    boolean isQuiet = clock.now() - lastMessageAt > timeouts.relayMillis() + TICK_MILLIS / 2;
    areAllInDoubt = used.stream().anyMatch(this::isFallingSilent);
    for (int i = 0; i < used.size(); i++) {
      LinkState link = used.get(i);
      if (silentMillis(link.worker) >= allowedSilenceMillis(link)) {
        trouble.suspect(link.worker, LifecycleEvent.SUSPECTED_SILENT);
      }
      if (clock.now() - link.unconfirmedSince >= settings.stuckMillis()) {
        trouble.suspect(link.worker, LifecycleEvent.SUSPECTED_SLOW);
      }
      if (isBeat && (link.watched || link.confirmed < link.sent || link.unansweredSince != NEVER)) {
        ping(link);
      } else if (isQuiet && link.sentAtLastPing < link.sent) {
        ping(link); // Perhaps everyone is waiting for this link.
      }
      relayRouting.probeIfOverdue(link);
      askForMissing(link);
    }
    if (comparison.isDue(settings.slownessMillis())) {
      findSlow();
    }
  }

  /**
   * Those measured so far will get nobody suspected as slow. The next comparison has a whole period
   * of them, since one pause would spoil the mean of a few.
   */
  public void forgetRoundTrips() {
    comparison.restart(settings.slownessMillis());
    for (LinkState link : used) {
      link.roundTripsMillis = 0;
      link.roundTrips = 0;
    }
  }

  /**
   * A worker that has announced a long collection gets time for it. Waiting costs less than a
   * failover, which would also have to copy its partitions anew.
   */
  private long allowedSilenceMillis(LinkState link) {
    return clock.now() < link.mayPauseUntil
        ? timeouts.timeoutMillis()
        : silenceLimit.millis(settings, timeouts);
  }

  /** The counts say how often a shorter limit would have replaced a living worker. */
  private void noteSilence(long millis) {
    silenceLimit.answeredAfter(millis);
    for (int bound : SILENCE_BOUNDS_MILLIS) {
      if (millis >= bound) {
        telemetry.count("silences_over,millis=" + bound, 1);
      }
    }
  }

  /**
   * If this worker is the slow one, all its links look alike, and it accuses nobody. No request
   * waits for a resting member's links.
   */
  private void findSlow() {
    List<LinkState> measured =
        used.stream()
            .filter(link -> link.watched && link.roundTrips >= MIN_ROUND_TRIPS)
            .filter(link -> !roster.isResting(self) && !roster.isResting(link.worker))
            .toList();
    long[] means = measured.stream().mapToLong(LinkState::meanRoundTripMillis).sorted().toArray();
    for (LinkState link : measured) {
      long typicalMillis = means[(means.length - 1) / 2];
      if (link.meanRoundTripMillis() > Math.max(PROMPT_MILLIS, SLOW_FACTOR * typicalMillis)) {
        trouble.suspect(link.worker, LifecycleEvent.SUSPECTED_SLOW);
      }
    }
    forgetRoundTrips();
  }

  private boolean take(Numbered peerMessage) {
    LinkState link = link(peerMessage.from());
    if (peerMessage.number() != link.received + 1) {
      return false;
    }
    link.received++;
    link.missingSince = NEVER;
    lastMessageAt = clock.now();
    telemetry.took(
        DelayKind.NETWORK,
        link.delay.millisOf(peerMessage.sentAtMillis(), clock.realMillis()),
        () -> "from " + roster.member(link.worker).name());
    return true;
  }

  /**
   * The other end has probed through a relay. TCP needs both directions, so this end's messages are
   * probably stalled too.
   */
  private void probed(LinkState link, PeerMessage.RelayProbe probe, int via) {
    relayRouting.echo(link, probe, via);
    if (link.unconfirmedSince == NEVER && link.confirmed < link.sent) {
      ping(link);
      relayRouting.probe(link);
    }
  }

  private boolean isFallingSilent(LinkState link) {
    return clock.now() - link.unansweredSince >= timeouts.silenceMillis() / 2;
  }

  private void ping(LinkState link) {
    boolean isCheckDue =
        link.watched && clock.now() - link.nextFullSizePingAt >= settings.slownessMillis();
    ping(
        link,
        isCheckDue
            || areAllInDoubt
            || clock.now() - link.unconfirmedSince >= timeouts.silenceMillis());
  }

  private void ping(LinkState link, boolean isInDoubt) {
    // A small ping must not end a silence, as it could once TCP has made a new connection.
    boolean isFullSize =
        isFallingSilent(link) || (isInDoubt && clock.now() >= link.nextFullSizePingAt);
    if (isFullSize) {
      link.nextFullSizePingAt = clock.now() + timeouts.silenceMillis();
    }
    link.sentAtLastPing = link.sent;
    link.unansweredSince = Math.min(link.unansweredSince, clock.now());
    if (link.confirmed < link.sent) {
      link.unconfirmedSince = Math.min(link.unconfirmedSince, clock.now());
    }
    peerSender.send(
        roster.member(link.worker),
        new Ping(
            roster.generation(),
            self,
            link.worker,
            link.isChild,
            link.sent,
            link.confirmed,
            clock.now(),
            clock.monotonicNanos(),
            link.isChild ? clusterMillis.getAsLong() : 0,
            Ping.paddingIf(isFullSize)));
  }

  /** That many messages have been sent on the link, before the one that says so. */
  private void expect(LinkState link, long count) {
    if (count > link.received) {
      link.missingSince = Math.min(link.missingSince, clock.now());
      askForMissing(link);
    }
  }

  /** The ask, or what is sent again, may be lost too. Before version 17 nobody understands it. */
  private void askForMissing(LinkState link) {
    if (link.missingSince == NEVER) {
      return;
    } else if (roster.version() < ClusterVersion.V0_4_0
        || clock.now() - link.missingSince >= timeouts.silenceMillis() / 2) {
      trouble.lost(
          link.worker, "a message from " + roster.member(link.worker).name() + " was lost");
    } else if (clock.now() >= link.nextAskAt) {
      link.nextAskAt = clock.now() + timeouts.heartbeatMillis();
      peerSender.send(
          roster.member(link.worker),
          new PeerMessage.Missing(roster.generation(), self, link.received));
    }
  }

  private LinkState link(int worker) {
    if (byWorker[worker] == null) {
      byWorker[worker] = new LinkState(worker);
      used.add(byWorker[worker]);
    }
    return byWorker[worker];
  }
}
