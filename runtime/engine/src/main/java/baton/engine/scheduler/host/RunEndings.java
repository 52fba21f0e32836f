package baton.engine.scheduler.host;

import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.waits.WaitStage;

/**
 * Acts on the verdict of each run: the request has finished, goes to a slow host, or tries again.
 */
final class RunEndings {
  private final HostParts parts;
  private final boolean isSlow;
  private final SchedulerCounters counters;
  private final Undecided undecided;
  private final ReplyRoom replies;
  private final ResidentPolicy policy;
  private final HostRun run;
  private final Chases chases;
  private final RemoteReads remoteReads;
  private final Cohorts cohorts;
  private final HostedRequests requests;
  private final Escalation escalation;
  private final Dispatcher dispatcher;

  RunEndings(
      HostParts parts, HostedRequests requests, Escalation escalation, Dispatcher dispatcher) {
    this.parts = parts;
    this.requests = requests;
    this.escalation = escalation;
    this.dispatcher = dispatcher;
    isSlow = parts.isSlow;
    counters = parts.counters;
    undecided = parts.undecided;
    replies = parts.replies;
    policy = parts.policy;
    run = parts.run;
    chases = parts.chases;
    remoteReads = parts.remoteReads;
    cohorts = parts.cohorts;
  }

  /** The batch is null after a rehearsal, which never finishes a request. */
  void conclude(Parcel parcel, HostBatch batch, HostRun.Verdict verdict) {
    run.contention().ran(parcel, verdict != HostRun.Verdict.FINISHED, parts.nowNanos);
    if (verdict == HostRun.Verdict.FINISHED) {
      finished(parcel, batch);
    } else {
      struck(parcel, verdict);
    }
  }

  /** Pins what a run that had no effect has used and lacked. */
  void pinFindings(Parcel parcel, HostRun.Verdict verdict) {
    escalation.reviewChase(parcel, verdict);
    run.pinFindings();
  }

  private void finished(Parcel parcel, HostBatch batch) {
    counters.increment(SchedulerCounter.HOSTED_REQUESTS);
    counters.incrementIf(isSlow, SchedulerCounter.HEAVY_REQUESTS);
    counters.times().add(WaitStage.HOST, batch.sealedNanos - parcel.arrivedNanos, 1);
    parcel.hostWait = run.contention().waitOf(parcel, isSlow, parts.nowNanos);
    batch.finished.add(parcel);
    cohorts.noteFinished();
    parts.disputes.noteFinished();
    replies.add(batch, parcel.reply);
    policy.keepAskedLuggage(parcel, batch);
    requests.leave(parcel);
    if (isSlow) {
      dispatcher.letOthersIn();
    }
  }

  private void struck(Parcel parcel, HostRun.Verdict verdict) {
    requests.pinNeeds(parcel);
    remoteReads.undo(parcel);
    if (chases.needsSlowHost(parcel, run) || !requests.takesRoomForFindings(parcel)) {
      requests.forwardToSlowHost(parcel);
      return;
    }
    pinFindings(parcel, verdict);
    switch (verdict) {
      case HEAVY -> requests.forwardToSlowHost(parcel);
      case BARRED -> {
        counters.increment(SchedulerCounter.STRUCK_AS_BARRED);
        undecided.add(parcel);
      }
      default -> {
        counters.increment(
            verdict == HostRun.Verdict.LATE
                ? SchedulerCounter.STRUCK_FOR_LATER_STAMP
                : SchedulerCounter.STRUCK_FOR_MISSING_OBJECT);
        escalation.struck(parcel, verdict);
        undecided.add(parcel);
      }
    }
  }
}
