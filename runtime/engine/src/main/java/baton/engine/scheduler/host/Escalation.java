package baton.engine.scheduler.host;

import baton.engine.scheduler.common.SchedulerTuning;

/**
 * Takes a request that is struck again and again to ever surer ways. Those that strikes do not help
 * run together in {@link Cohorts}. After some strikes a request is <em>overdue</em>: it bars
 * younger ones from its objects, gets a batch of its own, and keeps that position while it fetches,
 * or else a key made from the time could starve it. After some more it reserves a position.
 */
final class Escalation {
  static final int MAX_DOUBLINGS = 20;

  /** The oldest request of a convoy is made to miss each new key, though its queue moves. */
  private static final int LEADS_FOR_A_STRIKE = 4;

  /** More overdue requests than this would wait too long for each other's round trips. */
  private static final int MAX_STRAGGLERS = 8;

  private final SchedulerTuning tuning;
  private final boolean isSlow;
  private final Undecided undecided;
  private final Fetcher fetcher;
  private final HostRun run;
  private final Convoys convoys;
  private final Chases chases;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;

  private int overdueCount;

  Escalation(HostParts parts) {
    tuning = parts.tuning;
    isSlow = parts.isSlow;
    undecided = parts.undecided;
    fetcher = parts.fetcher;
    run = parts.run;
    convoys = parts.convoys;
    chases = parts.chases;
    remoteReads = parts.remoteReads;
    cohorts = parts.cohorts;
  }

  /** The request's run has missed an object or met a later stamp, and its findings are pinned. */
  void struck(Parcel parcel, HostRun.Verdict verdict) {
    // A queue at a counter misses each new key together. It moves, and would crawl if all were
    // overdue.
    boolean isExcused =
        convoys.leads(parcel, run.firstLacked()) && ++parcel.leadCount % LEADS_FOR_A_STRIKE != 0;
    // Further strikes double the lead, which helps only against later stamps.
    if (parcel.isOverdue
        ? verdict == HostRun.Verdict.LATE
        : !(isExcused || run.isBehindAnother())) {
      strike(parcel);
    } else {
      parcel.followCount++;
    }
    parcel.noteLacked(run.firstLacked());
    if (isSlow && !parcel.isOverdue && fetchesInVain(parcel)) {
      makeOverdue(parcel); // It runs alone in any case, and each further try is long.
    }
  }

  /** Each link of a chase counts as a strike once it is clear that it has not sufficed. */
  void reviewChase(Parcel parcel, HostRun.Verdict verdict) {
    for (int left = chases.takeLinkCount(parcel); left > 0 && !parcel.isOverdue; left--) {
      strike(parcel);
    }
    if (verdict == HostRun.Verdict.MISSING) {
      chases.consider(parcel, run);
      if (chases.isChasing(parcel)) {
        remoteReads.forget(parcel);
      }
    } else if (parcel.trail != null) {
      run.forgetGuesses();
    }
  }

  /** How far ahead an overdue request reserves its position, or zero if it does not. */
  long leadOf(Parcel parcel) {
    int doublings =
        parcel.strikeCount - tuning.strikesBeforeOverdue() - tuning.strikesBeforeReserving();
    return doublings < 0 ? 0 : (long) tuning.firstLead() << Math.min(doublings, MAX_DOUBLINGS);
  }

  boolean fetchesInVain(Parcel parcel) {
    return parcel.futileCount >= tuning.futileFetches();
  }

  boolean mayFollowFirstObject(Parcel parcel) {
    return !isSlow
        && parcel.kept == null
        && parcel.hasLostFirstObject()
        && parcel.join.moves() < tuning.maxMoves();
  }

  /**
   * An overdue request stays on its host, and so would those that it bars. They would pull a busy
   * object away from its queue, and that queue would pull it back. So they follow it instead.
   */
  void endOverdue(Parcel parcel) {
    parcel.pins.forEach(ObjectPin::unbar);
    parcel.isOverdue = false;
    parcel.strikeCount = tuning.strikesBeforeOverdue() - 1;
    overdueCount--;
    undecided.addBarredBy(parcel);
  }

  /** The request has ended, or has gone to another host. */
  void left(Parcel parcel) {
    overdueCount -= parcel.isOverdue ? 1 : 0;
  }

  /**
   * Overdue requests fetch one after another, so one that would have company tries a cohort first.
   */
  private void strike(Parcel parcel) {
    if (isStraggler(parcel)) {
      makeOverdue(parcel);
    } else if (parcel.isOverdue || parcel.strikeCount + 1 < tuning.strikesBeforeOverdue()) {
      parcel.strikeCount++;
    } else if (isSlow || parcel.hasRunInCohort || (overdueCount == 0 && cohorts.isEmpty())) {
      makeOverdue(parcel);
    } else {
      parcel.needsCohort = true;
    }
  }

  /**
   * A cohort waits for no object that another holder has, so a chain among busy objects gains about
   * one link from each. That pays only if many share those cohorts.
   */
  private boolean isStraggler(Parcel parcel) {
    return !parcel.isOverdue
        && parcel.hasRunInCohort
        && parcel.trail != null
        && overdueCount + cohorts.requestCount() < MAX_STRAGGLERS;
  }

  private void makeOverdue(Parcel parcel) {
    fetcher.unpackToWrite(parcel);
    parcel.strikeCount = tuning.strikesBeforeOverdue();
    parcel.isOverdue = true;
    overdueCount++;
    remoteReads.forget(parcel);
    parcel.pins.forEach(ObjectPin::bar);
  }
}
