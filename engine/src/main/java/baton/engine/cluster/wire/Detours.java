package baton.engine.cluster.wire;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Timeouts;
import java.util.List;

/**
 * Takes a link's messages through a third worker while its own path stands still, as one does for
 * half a second after two lost packets. Every worker would wait for that one path.
 *
 * <p>An overdue ping is followed by a probe through a relay. If the probe's echo wins, the path is
 * at fault and not the worker. Whatever the echo lacks is then sent again, and messages go both
 * ways for a while. The direct way still carries every message in order, so nothing rests on a
 * detour.
 */
final class Detours {
  /** A connection that has stood still is slow for a while, since TCP has backed off. */
  private static final int HEARTBEATS_IN_A_DETOUR = 4;

  /** A path that is silent for this many times the limit is cut, and one of its ends must go. */
  private static final int MOST_SILENCES_EXCUSED = 4;

  private final Environment environment;
  private final Post post;
  private final Roster roster;
  private final int self;
  private final Timeouts timeouts;
  private long keptBytes;

  Detours(Environment environment, Post post, Roster roster, int self, Timeouts timeouts) {
    this.environment = environment;
    this.post = post;
    this.roster = roster;
    this.self = self;
    this.timeouts = timeouts;
  }

  void sent(Link link, byte[] frame) {
    link.kept.add(frame);
    keptBytes += frame.length;
    if (keptBytes > environment.settings.maxUnconfirmedBytes) {
      keepLast(link, 0);
    }
    if (environment.now() < link.detouredUntil) {
      relay(link.via, link.worker, frame);
    }
  }

  /** That many messages have arrived, one way or the other. */
  void arrived(Link link, long count) {
    keepLast(link, link.sent - count);
  }

  void probeIfOverdue(Link link) {
    if (environment.now() - link.waitingSince() >= timeouts.detourMillis()) {
      probe(link);
    }
  }

  /** Each probe takes another relay, and comes later than the last. */
  void probe(Link link) {
    long now = environment.now();
    if (now < link.nextProbeAt) {
      return;
    }
    long pauseMillis = Math.min((now - link.waitingSince()) / 2, timeouts.heartbeatMillis());
    link.nextProbeAt = now + Math.max(timeouts.detourMillis(), pauseMillis);
    int[] relays = relaysOf(link);
    if (relays.length > 0) {
      int via = relays[(self + link.probeCount++) % relays.length];
      relay(via, link.worker, Frame.CODEC.encode(new Frame.Probe(roster.generation(), self, now)));
    }
  }

  void echo(Link link, Frame.Probe probe, int via) {
    Frame echo = new Frame.Echo(roster.generation(), self, probe.sentAt(), link.received);
    relay(via, link.worker, Frame.CODEC.encode(echo));
  }

  void echoed(Link link, Frame.Echo echo, int via) {
    arrived(link, echo.count());
    long now = environment.now();
    if (link.unansweredSince <= echo.sentAt()) {
      link.lastOvertakenAt = now;
    }
    if (link.unconfirmedSince <= echo.sentAt()) {
      environment.count("detours", now < link.detouredUntil ? 0 : 1);
      link.via = via;
      link.detouredUntil = now + HEARTBEATS_IN_A_DETOUR * timeouts.heartbeatMillis();
      link.kept.forEach(frame -> relay(via, link.worker, frame));
    }
  }

  /** Whether the worker has lately been heard the long way round, for a time that may yet end. */
  boolean excusesSilence(Link link) {
    long now = environment.now();
    return link.lastOvertakenAt > now - timeouts.silenceMillis()
        && now - link.unansweredSince < MOST_SILENCES_EXCUSED * timeouts.silenceMillis();
  }

  private void keepLast(Link link, long count) {
    while (link.kept.size() > count) {
      keptBytes -= link.kept.remove().length;
    }
  }

  private void relay(int via, int to, byte[] frame) {
    post.send(roster.member(via), new Frame.Relayed(roster.generation(), via, to, frame));
  }

  private int[] relaysOf(Link link) {
    if (link.relays == null) {
      Tree tree = new Tree(roster.size());
      List<Integer> theirs = tree.neighboursOf(link.worker);
      link.relays =
          tree.neighboursOf(self).stream().filter(theirs::contains).mapToInt(it -> it).toArray();
    }
    return link.relays;
  }
}
