package baton.engine.cluster.wire;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import java.util.List;

/**
 * Sends a link's messages through a third worker while its direct TCP connection is stalled, as one
 * is for half a second after two lost packets. Otherwise every worker would wait for that one
 * connection.
 *
 * <p>When a ping is overdue, a probe is sent through a relay. If its reply comes first, the fault
 * is in the path and not in the worker. The messages that the reply shows to be missing are then
 * sent through the relay, and new ones go both ways for a while. The direct connection still
 * carries every message in order, so correctness never depends on a relay.
 */
final class RelayRouting {
  /** A connection that has stood still is slow for a while, since TCP has backed off. */
  private static final int HEARTBEATS_IN_A_RELAY = 4;

  /** A path that is silent for this many times the limit is cut, and one of its ends must go. */
  private static final int MAX_SILENCES_EXCUSED = 4;

  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final PeerSender peerSender;
  private final Roster roster;
  private final int self;
  private final Timeouts timeouts;
  private long keptBytes;

  RelayRouting(
      MembershipSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      PeerSender peerSender,
      Roster roster,
      int self,
      Timeouts timeouts) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.peerSender = peerSender;
    this.roster = roster;
    this.self = self;
    this.timeouts = timeouts;
  }

  void sent(LinkState link, byte[] peerMessage) {
    link.kept.add(peerMessage);
    keptBytes += peerMessage.length;
    if (keptBytes > settings.maxUnconfirmedBytes()) {
      keepLast(link, 0);
    }
    if (clock.now() < link.relayedUntil) {
      relay(link.via, link.worker, peerMessage);
    }
  }

  /** That many messages have arrived, one way or the other. */
  void arrived(LinkState link, long count) {
    link.arrived = Math.max(link.arrived, count);
    keepLast(link, link.sent - count);
  }

  void probeIfOverdue(LinkState link) {
    if (clock.now() - link.waitingSince() >= timeouts.relayMillis()) {
      probe(link);
    }
  }

  /** Each probe takes another relay, and comes later than the last. */
  void probe(LinkState link) {
    long now = clock.now();
    if (now < link.nextProbeAt) {
      return;
    }
    long pauseMillis = Math.min((now - link.waitingSince()) / 2, timeouts.heartbeatMillis());
    link.nextProbeAt = now + Math.max(timeouts.relayMillis(), pauseMillis);
    int[] relays = relaysOf(link);
    if (relays.length > 0) {
      int via = relays[(self + link.probeCount++) % relays.length];
      relay(
          via,
          link.worker,
          PeerMessage.CODEC.encode(new PeerMessage.RelayProbe(roster.generation(), self, now)));
    }
  }

  void echo(LinkState link, PeerMessage.RelayProbe probe, int via) {
    PeerMessage echo =
        new PeerMessage.RelayProbeReply(roster.generation(), self, probe.sentAt(), link.received);
    relay(via, link.worker, PeerMessage.CODEC.encode(echo));
  }

  void echoed(LinkState link, PeerMessage.RelayProbeReply reply, int via) {
    arrived(link, reply.count());
    long now = clock.now();
    if (link.unansweredSince <= reply.sentAt()) {
      link.lastOvertakenAt = now;
    }
    if (link.unconfirmedSince <= reply.sentAt()) {
      telemetry.count("relays", now < link.relayedUntil ? 0 : 1);
      link.via = via;
      link.relayedUntil = now + HEARTBEATS_IN_A_RELAY * timeouts.heartbeatMillis();
      link.kept.forEach(peerMessage -> relay(via, link.worker, peerMessage));
    }
  }

  /**
   * Whether the worker has lately answered through a relay, and its direct path has not been silent
   * for so long that it must be taken as cut.
   */
  boolean excusesSilence(LinkState link) {
    long now = clock.now();
    return link.lastOvertakenAt > now - timeouts.silenceMillis()
        && now - link.unansweredSince < MAX_SILENCES_EXCUSED * timeouts.silenceMillis();
  }

  private void keepLast(LinkState link, long count) {
    while (link.kept.size() > count) {
      keptBytes -= link.kept.remove().length;
    }
  }

  private void relay(int via, int to, byte[] peerMessage) {
    peerSender.send(
        roster.member(via), new PeerMessage.Relayed(roster.generation(), via, to, peerMessage));
  }

  private int[] relaysOf(LinkState link) {
    if (link.relays == null) {
      BroadcastTree tree = new BroadcastTree(roster.size());
      List<Integer> theirs = tree.neighboursOf(link.worker);
      link.relays =
          tree.neighboursOf(self).stream().filter(theirs::contains).mapToInt(it -> it).toArray();
    }
    return link.relays;
  }
}
