package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.Facts;
import baton.steps.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Runs this worker's visits, lowest position first, and tells the others only what changed.
 *
 * <p>A transaction is one chain of hops. If a visit runs again and sends a new message to the same
 * worker, that replaces the old one in place. If it sends it elsewhere, the rest of the chain is
 * retracted by a broadcast, which also voids whatever that chain sent in the same round. So a
 * transaction never has two visits with one hop number.
 */
final class Speculation {
  interface Carrier {
    void carry(int worker, Hop hop);
  }

  /** A call for an object that can only be among the belongings. */
  private record Stray(int transaction, EntityType type, String key) {}

  private static final int NEVER = Integer.MAX_VALUE;
  private static final int BYTES_PER_VISIT = 200;

  /** Charged when a huddle is planned, so that one too large is given up before it is unpacked. */
  private static final int BYTES_PER_HUDDLED = 1500;

  private static final int BYTES_PER_JOURNAL_ENTRY = 32;

  private final Worksite site;
  private final Window window;
  private final Outbox outbox;
  private final Scouts scouts;
  private final Belongings belongings;
  private final Carrier byRound;
  private final long mostBytes;
  private final Stay[] stays;
  private final BitSet due = new BitSet();
  private final BitSet cancelled = new BitSet();
  private final BitSet huddledHere = new BitSet();

  // Those that ever ended here, or left a frame here. They spare the end a look at every stay.
  private final BitSet ended = new BitSet();
  private final BitSet parked = new BitSet();

  private final Int2IntMap abortHops = new Int2IntOpenHashMap();
  private final Int2IntMap retractedThisRound = new Int2IntOpenHashMap();
  private final BitSet droppedThisRound = new BitSet();
  private final List<Stray> strays = new ArrayList<>();

  private final Rewinder rewinder;
  private long visitBytes;

  Speculation(
      Worksite site,
      Window window,
      Outbox outbox,
      Scouts scouts,
      Belongings belongings,
      long mostBytes,
      Predicate<Timeline> turnsHot) {
    this.scouts = scouts;
    this.belongings = belongings;
    this.site = site;
    this.window = window;
    this.outbox = outbox;
    byRound = outbox::hop;
    this.mostBytes = window.count() == 1 ? Long.MAX_VALUE : mostBytes;
    stays = new Stay[window.count()];
    rewinder = new Rewinder(site.runner().undo(), due, turnsHot);
    retractedThisRound.defaultReturnValue(NEVER);
  }

  int alarmBits() {
    return rewinder.alarmBits()
        | scouts.alarmBits()
        | Alarm.FOUND.bitIf(site.tracker().foundTypeBits() != 0)
        | Alarm.OVERFULL.bitIf(isOverfull())
        | Alarm.UNFINISHED.bitIf(!due.isEmpty());
  }

  boolean isCancelled(int transaction) {
    return cancelled.get(transaction);
  }

  void arrive(Hop hop) {
    int transaction = hop.transaction();
    if (isVoid(transaction, hop.number())) {
      return;
    }
    if (stays[transaction] == null) {
      stays[transaction] = new Stay(transaction, hop.route(), site.runner().newParking());
    }
    stays[transaction].accept(hop.number(), hop.input());
    due.set(transaction);
    if (hop.input() instanceof Visit.Call call
        && site.timelines().expect(call.type(), call.key()) == null
        && !site.timelines().knows(call.type(), call.key())) {
      strays.add(new Stray(transaction, call.type(), call.key()));
    }
  }

  void abort(int transaction, int hop) {
    if (!isVoid(transaction, hop)) {
      abortHops.put(transaction, hop);
      due.set(transaction);
    }
  }

  void retract(int transaction, int hop) {
    retractedThisRound.put(transaction, Math.min(hop, retractedThisRound.get(transaction)));
    forgetAbort(transaction, hop);
    Stay stay = stays[transaction];
    if (stay != null) {
      stay.truncate(hop);
      due.set(transaction);
    }
  }

  void cancel(int transaction) {
    cancelled.set(transaction);
    retract(transaction, 0);
  }

  /** Forgets the huddles' transactions without undoing them: their objects roll back whole. */
  void dropHuddled(HuddlePlan plan) {
    rewinder.coolDown();
    belongings.recallHuddled(plan);
    for (int transaction = 0; transaction < stays.length; transaction++) {
      if (plan.isHuddled(transaction)) {
        drop(transaction);
        droppedThisRound.set(transaction);
        huddledHere.set(transaction, plan.hostOf(transaction) == site.self());
        visitBytes += huddledHere.get(transaction) ? BYTES_PER_HUDDLED : 0;
      }
    }
    abortHops.keySet().removeIf(plan::isHuddled);
  }

  /** Ends a guess without a huddle. No object may turn hot meanwhile. */
  void putHotObjectsRight() {
    for (Timeline timeline : site.timelines().inPrefix()) {
      if (timeline.isHot) {
        site.counters().increment(Counter.LATE_REPAIRS);
        rewinder.putRight(timeline, stays);
      }
    }
    rewinder.finishPuttingRight();
  }

  void dropAll() {
    for (int transaction = 0; transaction < stays.length; transaction++) {
      drop(transaction);
    }
  }

  /**
   * Rewinding only ever makes later transactions due, so one pass is enough. A hop that replaces
   * nothing goes to {@code newHops}, and any other waits for the round.
   */
  void runDue(Carrier newHops) {
    retractedThisRound.clear();
    droppedThisRound.clear();
    recallStrays();
    site.timelines().readExpected();
    for (int at = due.nextSetBit(0); at >= 0 && !isOverfull(); at = due.nextSetBit(at + 1)) {
      if (stays[at] != null) {
        run(stays[at], newHops);
      }
    }
    due.clear();
  }

  /**
   * Runs one new visit after this round's others, if it needs nothing that only a round can do, and
   * else leaves it due. Says whether it handed on a next hop.
   */
  boolean runAlone(Hop hop, Carrier onward) {
    boolean wasDue = due.get(hop.transaction());
    arrive(hop);
    site.timelines().readExpected();
    Stay stay = stays[hop.transaction()];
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
    due.clear(stay.transaction);
    publish(stay, visit, outcome, onward);
    return visit.sentTo != Visit.NOBODY;
  }

  /** Sends off the outcomes of the transactions that ended here, and returns their digest. */
  long offerOutcomes() {
    long digest = 0;
    for (int at = ended.nextSetBit(0); at >= 0; at = ended.nextSetBit(at + 1)) {
      if (stays[at] instanceof Stay stay && replyOf(stay) instanceof Reply reply) {
        outbox.outcome(stay.route, at, reply);
        digest += Fingerprint.of(reply.position(), reply.body());
      }
    }
    return digest;
  }

  /** An abort that cannot be caught leaves frames behind. */
  void freeParkedFrames() {
    for (int at = parked.nextSetBit(0); at >= 0; at = parked.nextSetBit(at + 1)) {
      if (stays[at] != null) {
        stays[at].parking.clear();
      }
    }
  }

  /** Null unless the transaction, as things stand, ends here. */
  private Reply replyOf(Stay stay) {
    Outcome outcome = stay.lastVisit == null ? null : stay.lastVisit.outcome;
    if (outcome instanceof Outcome.Committed(byte[] result)) {
      return window.replyOf(stay.transaction, Reply.Status.COMMITTED, result);
    }
    return outcome instanceof Outcome.Aborted(byte[] error)
        ? window.replyOf(stay.transaction, Reply.Status.ABORTED, error)
        : null;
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
      stays[transaction].staleHop = 0;
      due.set(transaction);
    }
    belongings.recall(transaction);
  }

  private void run(Stay stay, Carrier newHops) {
    if (belongings.areGivenBack(stay.transaction) && (stay.mustRunAgain() || isAborted(stay))) {
      recallBelongings(stay.transaction);
    }
    boolean isRevived = stay.isUndone && !isAborted(stay);
    if (stay.staleHop != Stay.NO_HOP || isRevived || (stay.isUndone && stay.nextToRun != null)) {
      rewinder.rewind(stay);
    }
    stay.recover();
    while (stay.nextToRun != null) {
      Visit visit = stay.nextToRun;
      publish(stay, visit, scouts.after(stay, visit, execute(stay, visit)), newHops);
    }
    if (!stay.isUndone && isAborted(stay)) {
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
    if (outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted) {
      ended.set(stay.transaction);
    }
    if (!stay.parking.isEmpty()) {
      parked.set(stay.transaction);
    }
    return outcome;
  }

  private void publish(Stay stay, Visit visit, Outcome outcome, Carrier newHops) {
    int addressee = addresseeOf(visit, outcome);
    boolean isNews = addressee != visit.sentTo || !Outcomes.saysTheSame(visit.outcome, outcome);
    Carrier carrier = visit.sentTo == Visit.NOBODY ? newHops : byRound;
    if (visit.outcome instanceof Outcome.Aborted && !(outcome instanceof Outcome.Aborted)) {
      site.counters().increment(Counter.REVIVED_ABORTS);
    }
    if (addressee != visit.sentTo && visit.sentTo != Visit.NOBODY) {
      site.counters().increment(Counter.RETRACTIONS);
      outbox.retraction(stay.transaction, visit.hop + 1);
      stay.truncate(visit.hop + 1);
      forgetAbort(stay.transaction, visit.hop + 1);
    }
    visit.outcome = outcome;
    visit.sentTo = addressee;
    if (isNews) {
      send(stay, visit, carrier);
    }
  }

  private void send(Stay stay, Visit visit, Carrier carrier) {
    int sizeBytes = Outcomes.sizeBytes(visit.outcome);
    visitBytes += BYTES_PER_VISIT + 2L * sizeBytes;
    if (visit.sentTo == Visit.EVERYONE) {
      outbox.abort(stay.transaction, visit.hop + 1);
    } else if (visit.sentTo != Visit.NOBODY) {
      site.counters().increment(Counter.CONTINUATIONS_SENT);
      site.counters().add(Counter.CONTINUATION_BYTES_SENT, sizeBytes);
      site.counters().add(Counter.MISSES, huddledHere.get(stay.transaction) ? 1 : 0);
      Visit.Input input = Outcomes.nextInput(visit.outcome);
      carrier.carry(visit.sentTo, new Hop(stay.transaction, visit.hop + 1, stay.route, input));
    }
  }

  private int addresseeOf(Visit visit, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> site.timelines().whereIs(call.type(), call.key());
      case Outcome.Return answer -> answer.worker();
      case Outcome.Aborted _ -> visit.hop == 0 ? Visit.NOBODY : Visit.EVERYONE;
      case Outcome.Committed _, Outcome.Stranded _ -> Visit.NOBODY;
    };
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

  /** Whether a message was sent by a visit that has been withdrawn meanwhile. */
  private boolean isVoid(int transaction, int hop) {
    return droppedThisRound.get(transaction) || hop > retractedThisRound.get(transaction);
  }

  private boolean isAborted(Stay stay) {
    return stay.endsInAbort() || abortHops.containsKey(stay.transaction);
  }

  private void forgetAbort(int transaction, int fromHop) {
    if (abortHops.containsKey(transaction) && abortHops.get(transaction) >= fromHop) {
      abortHops.remove(transaction);
    }
  }

  private void drop(int transaction) {
    Stay stay = stays[transaction];
    if (stay != null) {
      stays[transaction] = null;
      stay.restart(0);
      stay.parking.clear();
    }
  }

  private boolean isOverfull() {
    long journalBytes = (long) site.runner().undo().mark() * BYTES_PER_JOURNAL_ENTRY;
    return visitBytes + journalBytes + site.timelines().prefixBytes() > mostBytes;
  }
}
