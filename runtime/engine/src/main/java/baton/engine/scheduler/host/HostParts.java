package baton.engine.scheduler.host;

import baton.engine.run.CrashMarker;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorOutbox;

/**
 * What one host keeps of its objects, queues and heuristics. The classes that move its requests
 * along share these, and none of these knows those.
 */
final class HostParts {
  final ActorContext context;
  final SchedulerTuning tuning;
  final boolean isSlow;
  final SchedulerCounters counters = new SchedulerCounters();
  final ActorOutbox outbox;
  final Undecided undecided = new Undecided();
  final RunQueue ready = new RunQueue();
  final ReplyRoom replies;
  final WorkLog work;
  final Residents residents;
  final HostPrefetcher prefetcher;
  final Fetcher fetcher;
  final UnsavedWrites unsaved;
  final ResidentPolicy policy;
  final Eviction eviction;
  final HostRun run;
  final LookAhead lookAhead;
  final Convoys convoys;
  final Ranks ranks;
  final Chases chases;
  final SerialFetches serialFetches;
  final RemoteReads remoteReads;
  final Cohorts cohorts;
  final Disputes disputes;

  /** The host's time, which stands still during a turn. */
  long nowNanos;

  HostParts(ActorContext context, int self, CrashMarker marker) {
    this.context = context;
    tuning = context.tuning();
    replies = new ReplyRoom(context);
    isSlow = context.topology().isSlowHost(self);
    outbox = new ActorOutbox(context.topology(), self);
    StepExecutor executor = new StepExecutor(context.program(), self);
    executor.noteVisitsIn(marker);
    work = new WorkLog(context, self, executor);
    residents = new Residents(executor, work, outbox, counters, undecided::add);
    prefetcher = residents.newPrefetcher();
    fetcher = new Fetcher(context, residents, outbox, counters);
    unsaved = new UnsavedWrites(work, outbox, counters, tuning.saveStepBytes());
    policy = new ResidentPolicy(context, residents, fetcher, unsaved, outbox, counters);
    eviction = new Eviction(context.roomBytes(), residents, unsaved, fetcher);
    run = new HostRun(context, isSlow, executor, residents, policy, unsaved, counters);
    lookAhead = new LookAhead(context, executor, residents, fetcher, counters);
    convoys = new Convoys(tuning, lookAhead::explore, counters);
    disputes = new Disputes(context, self);
    ranks = new Ranks(context, self);
    chases = new Chases(context, self, marker, executor, residents, policy, counters);
    remoteReads = new RemoteReads(context, executor, work, residents, outbox, counters);
    serialFetches = new SerialFetches(context, outbox, counters);
    DryRun dryRun =
        new DryRun(context, self, marker, executor, residents, run.placeholders(), counters);
    cohorts = new Cohorts(tuning, residents, fetcher, serialFetches, dryRun);
  }
}
