package baton.engine.cluster.wire;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import java.util.ArrayDeque;

/** What one worker knows of its traffic with another. Only {@link Links} and its parts write it. */
final class LinkState {

  final int worker;
  final LinkDelay delay = new LinkDelay();
  boolean isChild;
  boolean watched;
  long sent;
  long confirmed;
  long received;

  /** How many of those sent are known to have arrived, directly or through a relay. */
  long arrived;

  /** Since when the message after the last received has been known to be lost. */
  long missingSince = NEVER;

  long nextAskAt;

  long sentAtLastPing;
  long nextFullSizePingAt;
  long unansweredSince = NEVER;
  long unconfirmedSince = NEVER;
  long lastAnsweredPingAt = Long.MIN_VALUE;
  long mayPauseUntil;
  long roundTripsMillis;
  int roundTrips;

  /** The last peer messages that were sent, as far back as they may have to be sent again. */
  final ArrayDeque<byte[]> kept = new ArrayDeque<>();

  /** The workers that both ends are connected to anyway. Null until the first probe. */
  int[] relays;

  int probeCount;
  long nextProbeAt;

  /** When a reply through a relay last came sooner than the answer to an earlier direct ping. */
  long lastOvertakenAt = Long.MIN_VALUE;

  int via;
  long relayedUntil = Long.MIN_VALUE;

  LinkState(int worker) {
    this.worker = worker;
  }

  /** A ping is answered twice, on two connections, and either may stand still alone. */
  long waitingSince() {
    return Math.min(unansweredSince, unconfirmedSince);
  }

  long meanRoundTripMillis() {
    return roundTripsMillis / Math.max(1, roundTrips);
  }
}
