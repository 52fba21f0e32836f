package baton.engine.schedule;

import baton.engine.batch.Submission;
import baton.engine.grid.Delivery;
import baton.engine.grid.Tally;
import java.util.SortedMap;

/**
 * Takes one prefix of a batch through its rounds. Every choice of phase is made from the tallies
 * alone, so all workers make it together.
 */
final class Prefix {
  enum Progress {
    RUNNING,
    /** It will probably settle within three rounds. */
    CLOSING,
    SETTLED,
    /** It was undone, and must start again without copies. */
    SPOILED,
    /** It was undone, and must start again smaller. */
    OVERFULL
  }

  private enum Phase {
    RUNNING,
    /** The reports for a huddle plan are on their way. */
    REPORTING,
    /** The outcomes and the lent objects are on their way. */
    CLOSING,
    /** So are the replies that had to wait for those. */
    ANSWERING
  }

  private final Worksite site;
  private final Window window;
  private final Outbox outbox;
  private final Tuning tuning;
  private final Policy policy;
  private final Speculation speculation;
  private final Ledger ledger;
  private final Lending lending;
  private final Inbox inbox;
  private Phase phase = Phase.RUNNING;
  private int roundCount;
  private int huddleCount;
  private int roundsSinceHuddle;
  private int roundsGuessing;
  private long peakMessageCount;
  private long criticalPathWork;
  private long digest;

  Prefix(
      Worksite site, Window window, Outbox outbox, Tuning tuning, Policy policy, boolean copies) {
    this.site = site;
    this.window = window;
    this.outbox = outbox;
    this.tuning = tuning;
    this.policy = policy;
    speculation = new Speculation(site, window, outbox, tuning.prefixBytes(), this::turnsHot);
    ledger = new Ledger(site, window, outbox);
    lending = new Lending(site, outbox, copies);
    inbox = new Inbox(site, speculation, ledger, lending);
  }

  int roundCount() {
    return roundCount;
  }

  long criticalPathWork() {
    return criticalPathWork;
  }

  long digest() {
    return digest;
  }

  void start() {
    window.forEachOwnSubmission(
        (submission, transaction) -> {
          ledger.submit(submission, transaction);
          if (submission instanceof Submission.Call call) {
            Visit.Start start = new Visit.Start(call.requestId(), call.call());
            speculation.arrive(transaction, 0, routeOf(call), start);
          }
        });
    long work = runVisits();
    outbox.finishRound(speculation.alarmBits(), work, 0);
  }

  Progress advance(Delivery delivery) {
    Tally tally = delivery.tally();
    roundCount++;
    roundsSinceHuddle++;
    criticalPathWork += tally.peakWork();
    digest += tally.digest();
    return switch (phase) {
      case RUNNING, REPORTING -> {
        if (Alarm.OVERFULL.isRaisedIn(tally) || Alarm.SPOILED.isRaisedIn(tally)) {
          abandon();
          yield Alarm.OVERFULL.isRaisedIn(tally) ? Progress.OVERFULL : Progress.SPOILED;
        }
        yield tally.messageCount() == 0 && !Alarm.HOT.isRaisedIn(tally) ? close() : run(delivery);
      }
      case CLOSING, ANSWERING -> finish(delivery);
    };
  }

  void discard() {
    speculation.dropAll();
  }

  private Progress run(Delivery delivery) {
    boolean isHuddling = phase == Phase.REPORTING;
    SortedMap<Integer, byte[]> reports = inbox.readBroadcasts(delivery);
    if (isHuddling) {
      huddle(new HuddlePlan(reports, window.count(), site.placement().workerCount()));
    }
    long work = inbox.readMessages(delivery);
    ledger.judge();
    work += runVisits();
    phase = !isHuddling && endsGuess(delivery.tally()) ? Phase.REPORTING : Phase.RUNNING;
    if (phase == Phase.REPORTING) {
      outbox.report(HuddlePlan.report(site.timelines().inPrefix()));
    }
    outbox.finishRound(speculation.alarmBits(), work, 0);
    return isHuddling ? Progress.CLOSING : Progress.RUNNING;
  }

  /** Returns the work done, in calls. */
  private long runVisits() {
    long callsBefore = site.runner().callCount();
    speculation.runDue();
    long calls = site.runner().callCount() - callsBefore;
    site.counters().add(Counter.CALLS, calls);
    return calls;
  }

  private boolean endsGuess(Tally tally) {
    peakMessageCount = Math.min(window.count(), Math.max(peakMessageCount, tally.messageCount()));
    return Alarm.HOT.isRaisedIn(tally)
        && policy.endsGuess(tally.messageCount(), peakMessageCount, ++roundsGuessing);
  }

  private void huddle(HuddlePlan plan) {
    speculation.dropHuddled(plan);
    lending.lend(plan);
    window.forEachOwnSubmission(
        (submission, transaction) -> {
          if (plan.isHuddled(transaction) && !speculation.isCancelled(transaction)) {
            Submission.Call call = (Submission.Call) submission;
            outbox.start(plan.hostOf(transaction), transaction, routeOf(call), call);
            site.counters().increment(Counter.REEXECUTIONS);
          }
        });
    huddleCount++;
    roundsSinceHuddle = 0;
    roundsGuessing = 0;
    peakMessageCount = 0;
    site.counters().increment(Counter.HUDDLES);
    site.counters().add(Counter.SECOND_HUDDLES, huddleCount == 2 ? 1 : 0);
    site.counters().add(Counter.HUDDLE_CAPS, huddleCount == tuning.mostHuddles() ? 1 : 0);
  }

  /** Nothing is in flight and nothing is hot, so what has run equals the serial run. */
  private Progress close() {
    long ownDigest = speculation.sendOutcomes();
    lending.sendHome();
    outbox.finishRound(Alarm.WAITING.bitIf(ledger.hasWaiting()), 0, ownDigest);
    phase = Phase.CLOSING;
    // The others need not wait for this.
    speculation.dropAll();
    site.counters().noteHottestKeys(site.timelines().hottestKeys());
    site.timelines().commit(tuning.cacheBytes());
    return Progress.CLOSING;
  }

  private Progress finish(Delivery delivery) {
    inbox.readMessages(delivery);
    ledger.answerWaiting();
    if (!Alarm.WAITING.isRaisedIn(delivery.tally())) {
      return Progress.SETTLED;
    }
    outbox.finishRound(0, 0, 0);
    phase = Phase.ANSWERING;
    return Progress.CLOSING;
  }

  private void abandon() {
    speculation.dropAll();
    site.timelines().rollBack();
    site.timelines().commit(tuning.cacheBytes());
  }

  private boolean turnsHot(Timeline timeline) {
    return huddleCount < tuning.mostHuddles()
        && policy.turnsHot(timeline, huddleCount, roundsSinceHuddle);
  }

  private ReplyRoute routeOf(Submission.Call call) {
    return new ReplyRoute(site.self(), site.placement().ownerOf(call.requestId()));
  }
}
