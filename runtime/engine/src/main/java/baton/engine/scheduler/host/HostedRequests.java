package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Need;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Takes requests on at a host, and lets go of those that end or move on to another. */
final class HostedRequests {
  /** Each pins its objects while the others run, so a slow host takes on only a few. */
  static final int MAX_SLOW_AT_ONCE = 4;

  /** Wide requests may have this many pins, however small the cache is set. */
  private static final int ASSURED_PINS = 1 << 14;

  private final ActorContext context;
  private final boolean isSlow;
  private final SchedulerCounters counters;
  private final ActorOutbox outbox;
  private final Undecided undecided;
  private final RunQueue ready;
  private final ReplyRoom replies;
  private final Residents residents;
  private final Fetcher fetcher;
  private final ResidentPolicy policy;
  private final HostRun run;
  private final Ranks ranks;
  private final Chases chases;
  private final RemoteReads remoteReads;
  private final Sealer sealer;
  private final Escalation escalation;

  /** On a slow host, those that it has not taken on yet. They have no luggage and no pins. */
  private final ArrayDeque<Parcel> backlog = new ArrayDeque<>();

  /** Null, or what the last request needed. On the busiest host, so will the next. */
  private HostedSlot lastFound;

  private int activeCount;
  private long countedPinCount;

  HostedRequests(HostParts parts, Sealer sealer, Escalation escalation) {
    this.sealer = sealer;
    this.escalation = escalation;
    context = parts.context;
    isSlow = parts.isSlow;
    counters = parts.counters;
    outbox = parts.outbox;
    undecided = parts.undecided;
    ready = parts.ready;
    replies = parts.replies;
    residents = parts.residents;
    fetcher = parts.fetcher;
    policy = parts.policy;
    run = parts.run;
    ranks = parts.ranks;
    chases = parts.chases;
    remoteReads = parts.remoteReads;
  }

  boolean isEmpty() {
    return activeCount == 0 && backlog.isEmpty();
  }

  void addToBacklog(List<Parcel> parcels) {
    backlog.addAll(parcels);
  }

  /** Takes on as many of a slow host's backlog as it may have at once. */
  void admitBacklog() {
    while (!backlog.isEmpty() && activeCount < MAX_SLOW_AT_ONCE && replies.hasRoom()) {
      ranks.rankFromNow(backlog.element());
      admit(backlog.remove());
    }
  }

  void withdraw(long age) {
    if (backlog.removeIf(parcel -> parcel.join.age() == age)) {
      outbox.sendToOrigin(age, new ActorMessage.Withdrawn(age));
    }
  }

  void admit(Parcel parcel) {
    HostedSlot anchor = parcel.firstNeed == null ? null : residentFor(parcel.firstNeed);
    int foundCount = anchor == null ? 0 : 1;
    while (foundCount < parcel.needCount
        && residentFor(parcel.join.needs().get(foundCount)) != null) {
      foundCount++;
    }
    // Its owner also knows where a recalled object is going.
    if ((foundCount == 0 || anchor.residence.isRecalled()) && !parcel.join.isRouted()) {
      outbox.sendToOwner(parcel.firstNeed.key(), parcel.join);
      return;
    }
    activeCount++;
    parcel.anchorAt(anchor);
    parcel.arrivedAtSeal = sealer.nextNumber();
    policy.keepSomeLuggage(parcel);
    parcel.needsPosition = !isSlow;
    if (foundCount == parcel.needCount && !isSlow) {
      ready.addArrival(parcel);
    } else {
      remoteReads.admit(parcel);
      pinNeeds(parcel);
      undecided.add(parcel);
    }
  }

  /** Returns null unless it is here, and otherwise lets it stay for the request. */
  private HostedSlot residentFor(Need need) {
    if (residents.find(need.type(), need.key(), lastFound) instanceof HostedSlot slot
        && slot.allows(need.writes())) {
      lastFound = slot;
      slot.residence.expectedSweeps = Math.max(slot.residence.expectedSweeps, 1);
      return slot;
    }
    return null;
  }

  void pinNeeds(Parcel parcel) {
    if (parcel.pins == null) {
      parcel.openLuggage();
      parcel.pins = new ArrayList<>();
      parcel.join.luggage().forEach(run::offerSample);
      for (Need need : parcel.join.needs()) {
        ObjectPin pin =
            ObjectPin.of(parcel, residents.open(need.type(), need.key()), need.writes());
        pin.slot.residence.wasNamed |= pin.slot.residence.expectedSweeps <= 1;
        parcel.awaitedClasses |= pin.isServed() ? 0 : KeyTypes.bitOf(need.type());
      }
    }
  }

  void unpackAndRetry(Parcel parcel) {
    pinNeeds(parcel);
    fetcher.unpack(parcel);
    undecided.add(parcel);
  }

  /** The queue stands still during a cohort, so its luggage would not come in time otherwise. */
  void unpackWhatIsAskedFor() {
    ready.forEach(
        parcel -> {
          parcel.openLuggage();
          if (parcel.luggage.inOrder().stream().anyMatch(residents::hasAskedFor)) {
            pinNeeds(parcel);
            fetcher.unpack(parcel);
          }
        });
  }

  /** A wide request that finds no room for its pins can wait without any at a slow host. */
  boolean takesRoomForFindings(Parcel parcel) {
    int addedCount = run.findingCount() - ActorContext.MAX_UNCOUNTED_KEYS - parcel.countedPinCount;
    if (isSlow || addedCount <= 0) {
      return true;
    } else if (countedPinCount
        > Math.max(ASSURED_PINS, context.roomBytes() / ActorContext.BYTES_FOR_A_KEY)) {
      return false;
    }
    parcel.countedPinCount += addedCount;
    countedPinCount += addedCount;
    return true;
  }

  void forwardToSlowHost(Parcel parcel) {
    counters.increment(SchedulerCounter.STRUCK_AS_HEAVY);
    fetcher.unpackToWrite(parcel);
    int host =
        isSlow
            ? context.peers().largerHost().orElseThrow()
            : context.topology().slowHostOf(outbox.self());
    // Nothing counts the keys of those that wait. Those that few runs have found are soon found
    // again.
    ActorMessage.Join join =
        onward(parcel, (long) ActorContext.MAX_UNCOUNTED_KEYS * parcel.attemptCount);
    if (context.queuesHeavyAtOrigins() && !isSlow) {
      outbox.sendToOrigin(
          join.age(), new ActorMessage.Referred(join.age(), host, join.moves(), join.needs()));
    } else {
      outbox.sendToOrigin(join.age(), new ActorMessage.Heavy(join.age()));
      outbox.send(host, join);
    }
    leave(parcel);
  }

  void forward(Parcel parcel, int host) {
    outbox.send(host, onward(parcel, Long.MAX_VALUE));
    leave(parcel);
  }

  /** It pulls its busy objects there, and their other requests follow them. */
  void forwardToHighestHost(Parcel parcel) {
    counters.increment(SchedulerCounter.REDIRECTED_REQUESTS);
    pinNeeds(parcel);
    parcel.raiseMovesTo(context.tuning().maxMoves() / 2);
    forward(parcel, context.topology().highestHostInUse());
  }

  private ActorMessage.Join onward(Parcel parcel, long maxNeedCount) {
    require(parcel.kept == null, "a request that has a position stays", parcel);
    remoteReads.undo(parcel);
    return parcel.onward(maxNeedCount);
  }

  void leave(Parcel parcel) {
    activeCount--;
    escalation.left(parcel);
    if (parcel.anchor != null) {
      parcel.anchor.residence.anchoredCount--;
    }
    countedPinCount -= parcel.countedPinCount;
    parcel.state = Parcel.State.GONE;
    remoteReads.forget(parcel);
    chases.end(parcel);
    if (parcel.pins != null) {
      policy.unpinAll(parcel);
      fetcher.left(parcel);
      undecided.addBarredBy(parcel);
    }
  }
}
