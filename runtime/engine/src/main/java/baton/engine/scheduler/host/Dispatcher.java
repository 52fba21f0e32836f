package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Demand;
import java.util.ArrayDeque;
import java.util.ArrayList;

/**
 * Decides the next step of each request that has pins: to wait for objects or for an older request,
 * to go to another host, or to run in one kind of batch or another.
 */
final class Dispatcher {
  private final HostParts parts;
  private final SchedulerTuning tuning;
  private final boolean isSlow;
  private final SchedulerCounters counters;
  private final ActorOutbox outbox;
  private final Undecided undecided;
  private final RunQueue ready;
  private final Fetcher fetcher;
  private final ResidentPolicy policy;
  private final HostRun run;
  private final Convoys convoys;
  private final Ranks ranks;
  private final Chases chases;
  private final SerialFetches serialFetches;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;
  private final HostedRequests requests;
  private final Sealer sealer;
  private final Escalation escalation;

  /** On a slow host, those that wait for their turn. */
  final ArrayDeque<Parcel> queued = new ArrayDeque<>();

  /** The requests that keep their positions, and have all that they need. */
  final ArrayDeque<Parcel> resumable = new ArrayDeque<>();

  Dispatcher(HostParts parts, HostedRequests requests, Sealer sealer, Escalation escalation) {
    this.parts = parts;
    this.requests = requests;
    this.sealer = sealer;
    this.escalation = escalation;
    tuning = parts.tuning;
    isSlow = parts.isSlow;
    counters = parts.counters;
    outbox = parts.outbox;
    undecided = parts.undecided;
    ready = parts.ready;
    fetcher = parts.fetcher;
    policy = parts.policy;
    run = parts.run;
    convoys = parts.convoys;
    ranks = parts.ranks;
    chases = parts.chases;
    serialFetches = parts.serialFetches;
    remoteReads = parts.remoteReads;
    cohorts = parts.cohorts;
  }

  void decideAll() {
    do {
      while (undecided.poll() instanceof Parcel parcel) {
        decide(parcel);
      }
    } while (fetcher.wakeForRoom());
  }

  /** Returns when to call it again. */
  long advanceConvoys() {
    return convoys.advance(parts.nowNanos, this::requeue, requests::unpackAndRetry);
  }

  /**
   * On a slow host, those that came during a long run go before the next. Each request yields only
   * a few times, so it ends.
   */
  void letOthersIn() {
    for (Parcel next : queued) {
      if (!next.isOverdue
          && next.rankingCount < HostedRequests.MAX_SLOW_AT_ONCE
          && !fetcher.isShortOfRoom(next)) {
        ranks.rankFromNow(next);
      }
    }
  }

  /** Sends a request that has pins towards its next run, or to another host, or has it wait. */
  private void decide(Parcel parcel) {
    if (parcel.isOverdue && escalation.mayFollowFirstObject(parcel)) {
      escalation.endOverdue(parcel);
    }
    if (!chases.isChasing(parcel)) {
      policy.trimGuesses(parcel);
    }
    require(parcel.missingCount >= 0, "a request misses only what it has pinned", parcel);
    int betterHost = parcel.betterHost;
    parcel.betterHost = ActorMessage.Refused.NOWHERE;
    int weight = parcel.missingCount == 0 || isSlow || parcel.isOverdue ? 0 : parcel.weight();
    if (betterHost != ActorMessage.Refused.NOWHERE
        && parcel.lastRun == 0
        && weight > 0
        && !Demand.outweighs(parcel.betterWeight, weight)) {
      policy.unpinMissing(parcel); // Its busy objects must not move for a scout's wrong guess.
    }
    if (parcel.missingCount > 0) {
      Demand demand = demandOf(parcel, weight);
      if (betterHost != ActorMessage.Refused.NOWHERE
          && demand.yieldsTo(outbox.self(), weight, betterHost, parcel.betterWeight)) {
        counters.increment(SchedulerCounter.REDIRECTED_REQUESTS);
        requests.forward(parcel, betterHost);
      } else if (parts.disputes.sendsAway(parcel, parts.nowNanos)) {
        requests.forwardToHighestHost(parcel);
      } else if (waitsInTheQueue(parcel, demand)) {
        fetcher.askForAll(parcel, demand, weight);
        ready.addArrival(parcel);
      } else {
        parcel.state = Parcel.State.WAITING;
        parcel.hasWaited = true;
        run.contention().waits(parcel);
        fetcher.fetch(parcel, demand, weight);
        serialFetches.asked(parcel, chases.isChasing(parcel));
      }
    } else if (remoteReads.awaitsValues(parcel)) {
      parcel.state = Parcel.State.WAITING;
    } else if (chases.isChasing(parcel) && !chases.isBarred(parcel)) {
      chase(parcel);
    } else if (parcel.kept != null) {
      chases.end(parcel);
      resumable.add(parcel);
    } else if (parcel.barrier() instanceof Parcel barrier) {
      parcel.state = Parcel.State.BARRED;
      parcel.awaitedRequest = barrier.join.submission();
      fetcher.unpack(parcel);
      chases.barred(parcel);
      barrier.barred = barrier.barred == null ? new ArrayList<>() : barrier.barred;
      barrier.barred.add(parcel);
    } else if (!parcel.needsPosition || (isSlow && !parcel.isOverdue)) {
      queued.add(parcel);
    } else if (parcel.isOverdue) {
      counters.increment(SchedulerCounter.OVERDUE_ATTEMPTS);
      long lead = escalation.leadOf(parcel);
      sealer.seal(new HostBatch(parcel, lead > 0), lead);
    } else if (remoteReads.hasAny(parcel)) {
      sealer.seal(new HostBatch(parcel, false), 0);
    } else {
      requeue(parcel);
    }
  }

  private void chase(Parcel parcel) {
    if (chases.waitsForRoom(parcel)) {
      parcel.state = Parcel.State.WAITING;
    } else {
      chases.advance(parcel);
      undecided.add(parcel);
    }
  }

  /**
   * What a new request lacks is mostly with one ahead of it. The queue always moves, so it need not
   * unpack there.
   */
  private static boolean waitsInTheQueue(Parcel parcel, Demand demand) {
    boolean willStay =
        demand == Demand.WEIGH
            || demand == Demand.PULL
            || (demand == Demand.FOLLOW && parcel.anchor != null);
    return willStay && !parcel.hasQueued && parcel.remote == null && parcel.attemptCount == 0;
  }

  private Demand demandOf(Parcel parcel, int weight) {
    if (isSlow || parcel.isOverdue || parcel.join.moves() >= tuning.maxMoves()) {
      return Demand.INSIST;
    } else if (parcel.kept != null && remoteReads.hasAny(parcel)) {
      return Demand.INSIST; // It has its position.
    } else if (weight == 0 && parcel.join.moves() == 0) {
      return Demand.FOLLOW;
    }
    boolean mayPullDown = 2 * parcel.join.moves() < tuning.maxMoves() && !parts.disputes.isLosing();
    return mayPullDown ? Demand.WEIGH : Demand.PULL;
  }

  private void requeue(Parcel parcel) {
    parcel.needsCohort |=
        escalation.fetchesInVain(parcel) || parcel.followCount >= tuning.maxFollows();
    if (!parcel.needsCohort) {
      ready.addRetry(parcel, sealer.nextNumber());
    } else if (parcel.join.luggage().isEmpty()) {
      if (cohorts.isCrowded() && parcel.pins != null) {
        policy.unpinCold(parcel);
      }
      cohorts.add(parcel);
    } else {
      requests.unpackAndRetry(
          parcel); // What its scout took by mistake may be what another member needs.
    }
  }
}
