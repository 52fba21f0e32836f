package baton.engine.scheduler.host;

import baton.engine.run.CrashMarker;
import baton.engine.run.KeptWork;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Envelope;
import java.util.Collection;
import java.util.List;

/**
 * Orders the requests that come to one host, and then runs them. It seals a few hundred, gets their
 * positions from the sequencer, and runs them in turn. One that cannot finish is struck alone. It
 * keeps its age, pins what it needs, and joins a later batch once all of that is here.
 *
 * <p>A <em>slow</em> host is the same, with the full limits in place of the budget, and a few
 * requests at a time. So a heavy request holds up only those that need its objects. It runs before
 * it takes a position if it can, since a position that is not closed holds up snapshots, effects
 * and the feed.
 */
public final class BatchHost {
  /** What {@link HostDecoder} makes of an envelope. */
  public record Input(List<Parcel> parcels, List<ActorMessage> messages) {}

  /**
   * What {@link HostEncoder} must be given next, in the order that these were returned.
   *
   * @param wakeAtNanos when to call {@link #advance} again at the latest
   */
  public record Output(List<HostBatch> closed, List<Envelope> envelopes, long wakeAtNanos) {}

  private final HostParts parts;
  private final Sealer sealer;
  private final HostedRequests requests;
  private final Dispatcher dispatcher;
  private final BatchRunner runner;
  private long timeMillis;

  public BatchHost(ActorContext context, int self, CrashMarker marker) {
    parts = new HostParts(context, self, marker);
    sealer = new Sealer(parts);
    Escalation escalation = new Escalation(parts);
    requests = new HostedRequests(parts, sealer, escalation);
    dispatcher = new Dispatcher(parts, requests, sealer, escalation);
    RunEndings endings = new RunEndings(parts, requests, escalation, dispatcher);
    runner = new BatchRunner(parts, requests, sealer, dispatcher, endings);
    timeMillis = context.first().timeMillis();
  }

  /** Says when the next inputs arrive, which only measurements need to know. */
  public void setClock(long monotonicNanos) {
    parts.nowNanos = monotonicNanos;
  }

  public void receive(Input input) {
    input.parcels().forEach(parcel -> parcel.arrivedNanos = parts.nowNanos);
    if (parts.isSlow) {
      requests.addToBacklog(input.parcels()); // One of the messages may withdraw one.
    }
    for (ActorMessage message : input.messages()) {
      switch (message) {
        case ActorMessage.Granted granted -> {
          parts.run.offerSample(granted.loan());
          parts.fetcher.granted(granted);
        }
        case ActorMessage.Refused refused -> {
          parts.remoteReads.located(refused);
          parts.fetcher.refused(refused);
        }
        case ActorMessage.Delayed delayed -> parts.fetcher.delayed(delayed);
        case ActorMessage.Recall recall -> {
          parts.disputes.noteRecall(parts.residents.find(recall.type(), recall.key()));
          parts.residents.recall(
              recall.type(), recall.key(), recall.age(), parts.ready.readyCount());
        }
        case ActorMessage.Placed placed -> sealer.place(placed);
        case ActorMessage.Withdraw(long age) -> requests.withdraw(age);
        case ActorMessage.Cut(int next) -> sealer.addCut(next);
        case ActorMessage.UseHosts(List<Integer> workers) -> parts.policy.useHosts(workers);
        case ActorMessage.Show show -> sealer.addShow(show);
        case ActorMessage.Shown shown -> parts.remoteReads.shown(shown);
        case ActorMessage.Committed committed -> {
          sealer.heard(committed);
          parts.run.settled(committed.settledPosition());
          parts.replies.committed(committed);
          parts.ranks.settled(committed.settledPosition());
          timeMillis = committed.timeMillis();
        }
        default -> throw new IllegalStateException("not for a host: " + message);
      }
    }
    if (!parts.isSlow) {
      parts.prefetcher.beforeAdmitting(input.parcels());
      input.parcels().forEach(requests::admit);
    }
  }

  /**
   * Runs one batch at most, so that messages get their turn. It may throw a {@link VisitFailure}.
   */
  public Output advance(long nowNanos) {
    parts.nowNanos = nowNanos;
    parts.disputes.advance(nowNanos);
    runner.runNext(timeMillis);
    long wakeAtNanos = parts.run.awaitsPosition() ? ActorContext.NEVER : workBetweenRuns();
    wakeAtNanos = Math.min(wakeAtNanos, parts.run.contention().advance(nowNanos));
    wakeAtNanos = Math.min(wakeAtNanos, runner.patienceEndNanos());
    return new Output(
        runner.takeClosed(), parts.outbox.take(), runner.hasWork() ? nowNanos : wakeAtNanos);
  }

  /** Whether {@link #advance} would run a batch, or save for a snapshot. */
  public boolean hasWork() {
    return runner.hasWork();
  }

  /** Asks for the positions of what has come, and returns only those envelopes. */
  public List<Envelope> seal(long nowNanos) {
    parts.nowNanos = nowNanos;
    var _ = sealer.sealQueued();
    return parts.outbox.takeSeals();
  }

  /**
   * Adds the residents' last versions to its work, and returns that. It cannot be used afterwards.
   * It may throw a {@link VisitFailure}.
   */
  public KeptWork handOver(Collection<HostEncoder> encoders) {
    for (int i = 0; i < parts.residents.count(); i++) {
      var _ = parts.work.takeUnsaved(parts.residents.get(i));
    }
    return parts.work.with(encoders.stream().map(encoder -> encoder.work).toList());
  }

  /** While not allowed, requests that could fill the heap are handed back to their clients. */
  public void allowHeavyRequests(boolean allowed) {
    parts.run.allowHeavy(allowed || !parts.isSlow);
  }

  /** Whether the word of a manifest could let it go on. */
  public boolean awaitsCommit() {
    return !parts.replies.hasRoom();
  }

  /** Whether far more requests are ready to run than it has asked positions for. */
  public boolean hasBacklog() {
    return sealer.hasBacklog();
  }

  /** The share of its memory for objects that is taken, from which it evicts at one. */
  public double fullness() {
    return parts.eviction.fullness();
  }

  /** Whether it has no request and no object. */
  public boolean isIdle() {
    return requests.isEmpty() && parts.residents.count() == 0;
  }

  public SchedulerCounters counters() {
    return parts.counters;
  }

  /** Any thread may call it. */
  public Contention.Report contention() {
    return parts.run.contention().report();
  }

  /** Returns when there is more to do. */
  private long workBetweenRuns() {
    if (dispatcher.queued.isEmpty()) {
      requests.admitBacklog();
    }
    dispatcher.decideAll();
    parts.residents.obeyRecalls(parts.ready.takenCount());
    parts.eviction.evictIfCrowded();
    long wakeAtNanos = Math.min(parts.policy.sweep(parts.nowNanos), runner.endLeases());
    wakeAtNanos = Math.min(wakeAtNanos, dispatcher.advanceConvoys());
    dispatcher.decideAll();
    runner.advanceSnapshot();
    return parts.isSlow
        ? wakeAtNanos
        : Math.min(wakeAtNanos, Math.min(sealer.sealQueued(), sealer.sealCohort()));
  }
}
