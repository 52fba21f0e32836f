package baton.engine.schedule;

import baton.engine.batch.Submission;
import baton.engine.grid.Delivery;
import baton.engine.grid.Exchange;
import baton.engine.grid.Tally;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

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
    /** The outcomes and the lent objects are on their way, and stand if nothing else is. */
    OFFERING,
    /** So are the replies that had to wait for those. */
    ANSWERING
  }

  /** A repeated visit reads and writes its frames again, as if it took a message in and out. */
  private static final int WORK_PER_REPEAT = 2;

  private final Worksite site;
  private final Window window;
  private final Outbox outbox;
  private final Sprints sprints;
  private final Tuning tuning;
  private final Approach approach;
  private final Guess guess;
  private final Scouts scouts;
  private final Speculation speculation;
  private final Ledger ledger;
  private final Lending lending;
  private final Inbox inbox;
  private Phase phase = Phase.RUNNING;
  private int roundCount;
  private int lastBusyRound;
  private int huddleCount;

  /** The guesses that have ended, with a huddle or without. */
  private int guessCount;

  private int roundsSinceHuddle;
  private long roundWork;
  private Labour labour = Labour.NONE;
  private long digest;
  private boolean wasTiedByChance;

  Prefix(Worksite site, Window window, Exchange exchange, Tuning tuning, Approach approach) {
    this.site = site;
    this.window = window;
    outbox = new Outbox(exchange, site.self(), site.counters());
    sprints = new Sprints(exchange, site.self());
    this.tuning = tuning;
    this.approach = approach;
    guess = approach.guess();
    scouts = new Scouts(site, outbox, tuning.mostHuddles > 0);
    Belongings belongings = new Belongings(site, outbox, window.count());
    speculation =
        new Speculation(
            site, window, outbox, scouts, belongings, tuning.prefixBytes, this::turnsHot);
    ledger = new Ledger(site, window, outbox);
    lending = new Lending(site, outbox, approach.lendsCopies());
    inbox = new Inbox(site, speculation, ledger, lending, belongings, scouts);
  }

  /** The last round in which anything ran or was sent, apart from the outcomes. */
  int lastBusyRound() {
    return lastBusyRound;
  }

  Labour labour() {
    return labour;
  }

  boolean wasTiedByChance() {
    return wasTiedByChance;
  }

  boolean beganWithRepair() {
    return approach.choice().first().isRepair();
  }

  Guess guess() {
    return guess;
  }

  long digest() {
    return digest;
  }

  void start() {
    site.tracker().beginRound();
    window.forEachOwnSubmission(
        (submission, transaction) -> {
          ledger.submit(submission, transaction);
          if (submission instanceof Submission.Call call) {
            speculation.arrive(firstHop(call, transaction));
          }
        });
    runVisits(isSparse(window.count()));
    finishRoundUnlessHeld();
  }

  /** A message that came outside the rounds. */
  void sprint(ByteReader in) {
    Sprints.Leg leg = Sprints.Leg.readFrom(in);
    if (leg.hasStopped()) {
      sprints.stopped(leg);
      finishRoundUnlessHeld();
      return;
    }
    Hop hop = Hop.readFrom(Kind.readFrom(in), in, site.entityTypes());
    Publisher.Carrier onward =
        (worker, next) -> sprints.passOn(leg, speculation.alarmBits(), worker, next);
    if (!leg.mayGoOn()) {
      speculation.arrive(hop);
      site.timelines().readExpected();
    } else if (speculation.runAlone(hop, onward)) {
      return;
    }
    sprints.stop(leg, speculation.alarmBits());
  }

  Progress advance(Delivery delivery) {
    Tally tally = delivery.tally();
    roundCount++;
    roundsSinceHuddle++;
    // The loans take a round, the huddle runs in the next, and its tally comes in the third.
    labour =
        labour.plus(
            tally.peakWork(), huddleCount > 1 || (huddleCount == 1 && roundsSinceHuddle > 2));
    if (phase == Phase.ANSWERING) {
      inbox.readMessages(delivery, false);
      return Progress.SETTLED;
    }
    if (Alarm.OVERFULL.isRaisedIn(tally) || Alarm.SPOILED.isRaisedIn(tally)) {
      abandon();
      return Alarm.OVERFULL.isRaisedIn(tally) ? Progress.OVERFULL : Progress.SPOILED;
    }
    guess.follow(tally, roundCount);
    if (tally.messageCount() > 0 || Alarm.isAnyPending(tally.alarmBits())) {
      lastBusyRound = roundCount;
      return run(delivery);
    }
    if (phase == Phase.OFFERING) {
      return settle(delivery);
    }
    inbox.readMessages(delivery, false); // Only asides, which the tally leaves out.
    roundWork = 0;
    return offer();
  }

  /** Before the round that carries those reports is delivered, on the workers that get them all. */
  ByteWriter drawPlan(List<ByteReader> reports) {
    return new HuddlePlanner(window.count(), site.placement().workerCount())
        .draw(reports, site.hosting(), guess.huddlesEveryone());
  }

  void discard() {
    speculation.stays().dropAll();
  }

  private Progress run(Delivery delivery) {
    site.timelines().cancelPacking();
    boolean isHuddling = phase == Phase.REPORTING;
    takeIn(delivery, isHuddling);
    phase = !isHuddling && guessEndsInHuddle(delivery.tally()) ? Phase.REPORTING : Phase.RUNNING;
    // A report must be the last word of its round, and loans must arrive before any visit to them.
    boolean isOrdinary = phase == Phase.RUNNING && !isHuddling;
    boolean maySprint = isOrdinary && isSparse(delivery.tally().messageCount());
    boolean isDense = isOrdinary && !maySprint;
    if (isDense) {
      guess.considerShortcut(roundCount, policy());
    }
    scouts.take(guess.presentShortcut(), roundCount);
    runVisits(maySprint);
    if (isDense && roundCount == approach.expectedLastRound()) {
      return offer();
    }
    if (phase == Phase.REPORTING) {
      HuddleReport report = new HuddleReport(site, scouts, guess);
      report.writeTo(outbox.report(), !speculation.makeRoomFor(report.planningBytes()));
    }
    finishRoundUnlessHeld();
    return isHuddling ? Progress.CLOSING : Progress.RUNNING;
  }

  private void takeIn(Delivery delivery, boolean isHuddling) {
    site.tracker().beginRound();
    if (Alarm.HOT.isRaisedIn(delivery.tally())) {
      scouts.guessing();
    }
    inbox.readBroadcasts(delivery);
    HuddlePlan plan = isHuddling ? adopt(new HuddlePlan(delivery.summary())) : null;
    roundWork = inbox.readMessages(delivery, false);
    ledger.judge();
    scouts.register(isHuddling);
    if (isHuddling) {
      huddle(plan);
    }
  }

  /** Comes before the round's messages, since those of huddled transactions are void. */
  private HuddlePlan adopt(HuddlePlan plan) {
    site.hosting().planned(plan);
    noteHottestKeys();
    speculation.dropHuddled(plan);
    return plan;
  }

  /** A guess that ends without a huddle is put right here and now. */
  private boolean guessEndsInHuddle(Tally tally) {
    if (!guess.endsWith(tally, roundCount, policy())) {
      return false;
    }
    if (policy() == Policy.REPAIR_LATE && guessCount == 0) {
      guessCount++;
      speculation.putHotObjectsRight();
      return false;
    }
    if (guess.isBeingCutShort()) {
      scouts.atHorizon();
    }
    return true;
  }

  private boolean isSparse(long messageCount) {
    return messageCount < (long) tuning.sprintsPerWorker * site.placement().workerCount();
  }

  private void runVisits(boolean maySprint) {
    long repeatsBefore = site.counters().get(Counter.REEXECUTIONS);
    speculation.runDue(maySprint ? sprints::launch : outbox::hop);
    long repeats = site.counters().get(Counter.REEXECUTIONS) - repeatsBefore;
    roundWork += countCalls() + WORK_PER_REPEAT * repeats;
    if (maySprint) {
      guess.sprinted();
    }
  }

  private long countCalls() {
    long calls = site.runner().callCount() - site.counters().get(Counter.CALLS);
    site.counters().add(Counter.CALLS, calls);
    return calls;
  }

  private void finishRoundUnlessHeld() {
    if (!sprints.isHoldingRound()) {
      int alarmBits = speculation.alarmBits() | sprints.takeAlarmBits();
      outbox.finishRound(alarmBits, site.tracker().foundTypeBits(), roundWork, 0);
    }
  }

  private void huddle(HuddlePlan plan) {
    lending.lend(plan, huddleCount == 0);
    window.forEachOwnSubmission(
        (submission, transaction) -> {
          if (submission instanceof Submission.Call call
              && plan.isHuddled(transaction)
              && !speculation.stays().isCancelled(transaction)) {
            outbox.hop(plan.hostOf(transaction), firstHop(call, transaction));
            site.counters().increment(Counter.REEXECUTIONS);
          }
        });
    wasTiedByChance |= plan.isTiedByChance();
    huddleCount++;
    guessCount++;
    roundsSinceHuddle = 0;
    guess.huddled();
    scouts.huddled();
    site.counters().increment(Counter.HUDDLES);
    site.counters().add(Counter.SECOND_HUDDLES, huddleCount == 2 ? 1 : 0);
    site.counters().add(Counter.HUDDLE_CAPS, huddleCount == tuning.mostHuddles ? 1 : 0);
  }

  /** Says how the prefix ends, if this round turns out to have left nothing to do. */
  private Progress offer() {
    site.counters().increment(Counter.OFFERS);
    int alarmBits = speculation.alarmBits() | Alarm.WAITING.bitIf(ledger.hasWaiting());
    long ownDigest = 0;
    // If it is bound to fail, an object may be hot, and then hold what cannot be encoded.
    if (!outbox.hasWork() && !Alarm.isAnyPending(alarmBits)) {
      site.timelines().startPacking();
      ownDigest = speculation.endings().offer(outbox);
      lending.sendHome();
      site.replicas().spread(site.timelines(), outbox);
    }
    outbox.finishRound(alarmBits, site.tracker().foundTypeBits(), roundWork, ownDigest);
    phase = Phase.OFFERING;
    return Progress.CLOSING;
  }

  /** Nothing is in flight and nothing is hot, so what has run equals the serial run. */
  private Progress settle(Delivery delivery) {
    digest = delivery.tally().digest();
    countCalls();
    speculation.endings().freeParkedFrames();
    inbox.readBroadcasts(delivery);
    inbox.readMessages(delivery, true);
    noteHottestKeys();
    site.timelines().commit(tuning.cacheBytes);
    ledger.answerWaiting();
    if (!Alarm.WAITING.isRaisedIn(delivery.tally())) {
      return Progress.SETTLED;
    }
    outbox.finishRound(0, 0, 0, 0);
    phase = Phase.ANSWERING;
    return Progress.CLOSING;
  }

  /** Before anything is lent, so that only its owner names an object. */
  private void noteHottestKeys() {
    if (huddleCount == 0) {
      site.counters().noteHottestKeys(site.timelines().hottestKeys());
    }
  }

  private void abandon() {
    speculation.stays().dropAll();
    site.timelines().rollBack();
    site.timelines().commit(tuning.cacheBytes);
  }

  private boolean turnsHot(Timeline timeline) {
    return huddleCount < tuning.mostHuddles
        && policy().turnsHot(timeline, guessCount, roundsSinceHuddle);
  }

  private Policy policy() {
    return approach.choice().policyAfter(roundCount, labour.total());
  }

  private Hop firstHop(Submission.Call call, int transaction) {
    ReplyRoute route = new ReplyRoute(site.self(), site.placement().ownerOf(call.requestId()));
    return new Hop(transaction, 0, route, new Visit.Start(call.requestId(), call.call()));
  }
}
