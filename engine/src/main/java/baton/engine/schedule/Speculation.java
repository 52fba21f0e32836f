package baton.engine.schedule;

import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.Facts;
import baton.steps.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Runs this worker's visits, lowest position first, on the state that earlier ones have left. */
final class Speculation {
  /** A call for an object that can only be among the belongings. */
  private record Stray(int transaction, EntityType type, String key) {}

  private static final int BYTES_PER_JOURNAL_ENTRY = 32;

  private final Worksite site;
  private final Window window;
  private final Outbox outbox;
  private final Scouts scouts;
  private final Belongings belongings;
  private final Stays stays;
  private final Endings endings;
  private final Publisher publisher;
  private final Rewinder rewinder;
  private final long mostBytes;
  private final List<Stray> strays = new ArrayList<>();
  private long otherBytes;

  Speculation(
      Worksite site,
      Window window,
      Outbox outbox,
      Scouts scouts,
      Belongings belongings,
      long mostBytes,
      Predicate<Timeline> turnsHot) {
    this.site = site;
    this.window = window;
    this.outbox = outbox;
    this.scouts = scouts;
    this.belongings = belongings;
    this.mostBytes = window.count() == 1 ? Long.MAX_VALUE : mostBytes;
    stays = new Stays(site, window.count());
    endings = new Endings(stays, window);
    publisher = new Publisher(site, stays, outbox);
    rewinder = new Rewinder(site.runner().undo(), stays, turnsHot);
  }

  Stays stays() {
    return stays;
  }

  Endings endings() {
    return endings;
  }

  int alarmBits() {
    return rewinder.alarmBits()
        | scouts.alarmBits()
        | Alarm.FOUND.bitIf(site.tracker().foundTypeBits() != 0)
        | Alarm.OVERFULL.bitIf(isOverfull())
        | Alarm.UNFINISHED.bitIf(!stays.due.isEmpty());
  }

  /** Says whether the prefix still fits with that much more. If not, it will be given up. */
  boolean makeRoomFor(long bytes) {
    otherBytes = Math.max(otherBytes, bytes);
    return !isOverfull();
  }

  void arrive(Hop hop) {
    if (stays.accept(hop)
        && hop.input() instanceof Visit.Call call
        && site.timelines().expect(call.type(), call.key()) == null
        && !site.timelines().knows(call.type(), call.key())) {
      strays.add(new Stray(hop.transaction(), call.type(), call.key()));
    }
  }

  /** Must come before the huddles' objects are lent. */
  void dropHuddled(HuddlePlan plan) {
    rewinder.coolDown();
    belongings.recallHuddled(plan);
    stays.dropHuddled(plan);
    publisher.expectHuddles(plan);
  }

  /** Ends a guess without a huddle. No object may turn hot meanwhile. */
  void putHotObjectsRight() {
    for (Timeline timeline : site.timelines().inPrefix()) {
      if (timeline.isHot) {
        site.counters().increment(Counter.LATE_REPAIRS);
        rewinder.putRight(timeline);
      }
    }
    rewinder.finishPuttingRight();
  }

  /** Rewinding only ever makes later transactions due, so one pass is enough. */
  void runDue(Publisher.Carrier newHops) {
    stays.endArrivals();
    recallStrays();
    site.timelines().readExpected();
    belongings.beginPass();
    for (int at = stays.due.nextSetBit(0);
        at >= 0 && !isOverfull();
        at = stays.due.nextSetBit(at + 1)) {
      if (stays.of(at) instanceof Stay stay) {
        run(stay, newHops);
      }
    }
    belongings.endPass();
    stays.due.clear();
  }

  /**
   * Runs one new visit after this round's others, if it needs nothing that only a round can do, and
   * else leaves it due. Says whether it handed on a next hop.
   */
  boolean runAlone(Hop hop, Publisher.Carrier onward) {
    boolean wasDue = stays.due.get(hop.transaction());
    arrive(hop);
    site.timelines().readExpected();
    Stay stay = stays.of(hop.transaction());
    if (wasDue || !strays.isEmpty() || stay.isUndone || stay.nextToRun != stay.lastVisit) {
      return false;
    }
    site.counters().increment(Counter.SPRINT_VISITS);
    Visit visit = stay.nextToRun;
    Outcome outcome = execute(stay, visit);
    if (outcome instanceof Outcome.Aborted) {
      stay.markStale(visit); // It will run again in the next round, which can broadcast the abort.
      return false;
    }
    stays.due.clear(stay.transaction);
    publisher.publish(stay, visit, outcome, onward);
    return visit.sentTo != Visit.NOBODY;
  }

  private void recallStrays() {
    for (Stray stray : strays) {
      int holder = belongings.holderOf(new StateKey(stray.type().name(), stray.key()));
      if (holder != Belongings.NOBODY) {
        recallBelongings(holder);
        if (holder != stray.transaction()) {
          outbox.wanderer(stray.type());
        }
      }
    }
    strays.clear();
  }

  private void recallBelongings(int transaction) {
    if (belongings.areGivenBack(transaction)) {
      stays.of(transaction).staleHop = 0;
      stays.due.set(transaction);
    }
    belongings.recall(transaction);
  }

  private void run(Stay stay, Publisher.Carrier newHops) {
    if (belongings.areGivenBack(stay.transaction)
        && (stay.mustRunAgain() || stays.isAborted(stay))) {
      recallBelongings(stay.transaction);
    }
    boolean isRevived = stay.isUndone && !stays.isAborted(stay);
    if (stay.staleHop != Stay.NO_HOP || isRevived || (stay.isUndone && stay.nextToRun != null)) {
      rewinder.rewind(stay);
    }
    stay.recover();
    while (stay.nextToRun != null) {
      Visit visit = stay.nextToRun;
      publisher.publish(stay, visit, scouts.after(stay, visit, execute(stay, visit)), newHops);
    }
    if (!stay.isUndone && stays.isAborted(stay)) {
      rewinder.undoAborted(stay);
    }
  }

  private Outcome execute(Stay stay, Visit visit) {
    stay.begin(visit);
    count(visit);
    Facts facts = window.factsOf(stay.transaction);
    boolean isFirst = visit.hop == 0 && visit.outcome == null;
    site.tracker()
        .beginVisit(
            stay, visit, rewinder, isFirst ? belongings.takeOut(stay.transaction) : List.of());
    Outcome outcome =
        switch (visit.input) {
          case Visit.Start _ when window.isCondemned(stay.transaction) -> Outcomes.CONDEMNED;
          case Visit.Start(String requestId, byte[] call) ->
              site.runner().start(stay.parking, facts, requestId, call);
          case Visit.Call call when site.timelines().findHere(call.type(), call.key()) == null ->
              new Outcome.Call(call.type(), call.key(), call.message());
          case Visit.Call call when scouts.standsInFor(stay.transaction, call) ->
              new Outcome.Stranded();
          case Visit.Call call -> site.runner().resume(stay.parking, facts, call.message());
          case Visit.Return(byte[] message) -> site.runner().resume(stay.parking, facts, message);
        };
    site.tracker().endVisit(outcome);
    belongings.putAway(stay, outcome);
    endings.note(stay, outcome);
    return outcome;
  }

  private void count(Visit visit) {
    SchedulerCounters counters = site.counters();
    boolean isRepeat = visit.outcome != null;
    counters.increment(Counter.VISITS);
    counters.add(Counter.REEXECUTIONS, isRepeat ? 1 : 0);
    if (visit.input instanceof Visit.Return) {
      counters.increment(isRepeat ? Counter.REWOUND_PARKED_FRAMES : Counter.RETURNS_RECEIVED);
    }
  }

  private boolean isOverfull() {
    long journalBytes = (long) site.runner().undo().mark() * BYTES_PER_JOURNAL_ENTRY;
    return publisher.heldBytes() + journalBytes + otherBytes + site.timelines().prefixBytes()
        > mostBytes;
  }
}
