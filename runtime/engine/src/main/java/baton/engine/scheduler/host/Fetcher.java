package baton.engine.scheduler.host;

import baton.abi.EntityType;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Demand;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * Asks owners for the objects that a host's requests lack, within the host's memory.
 *
 * <p>Each ask sets room aside, and the owner of a larger object answers with its size. Requests
 * that find no room wait by age. Those that hold the room may be waiting too, so the oldest may
 * always <em>overdraw</em>, one at a time.
 *
 * <p>Luggage cannot be recalled, so a request keeps its own only while it waits for answers that
 * come at once. Before it waits for another request, it <em>unpacks</em>.
 */
final class Fetcher {
  private static final int MIN_RESERVED_BYTES = 512;

  /** What is read ahead is meant for the next few periods. */
  private static final int SWEEPS_FOR_A_GUESS = 6;

  /** A host's objects take at most this many times an actor's room. */
  static final int ROOMS = 3;

  private final ActorContext context;
  private final Residents residents;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final long maxBytes;
  private final int minBytes;

  /** By class, the room for an object whose size is not known. */
  private final int[] usualBytes;

  private final TreeSet<Parcel> roomless =
      new TreeSet<>(Comparator.comparingLong(parcel -> parcel.usualRank));

  /** Null if there is none. */
  private Parcel overdrawing;

  Fetcher(
      ActorContext context, Residents residents, ActorOutbox outbox, SchedulerCounters counters) {
    this.context = context;
    this.residents = residents;
    this.outbox = outbox;
    this.counters = counters;
    maxBytes = ROOMS * context.roomBytes();
    minBytes = Math.min(MIN_RESERVED_BYTES, context.tuning().largeBytes());
    usualBytes = new int[context.types().count()];
    Arrays.fill(usualBytes, minBytes);
  }

  /** Asks for all that the request lacks. It is woken once it has that, or has other news. */
  void fetch(Parcel parcel, Demand demand, int weight) {
    if (askForAll(parcel, demand, weight)) {
      unpack(parcel);
    }
  }

  /**
   * Likewise, but the request keeps its luggage. Returns whether it must wait for another request.
   */
  boolean askForAll(Parcel parcel, Demand demand, int weight) {
    boolean waitsForAnother = false;
    int count = demand != Demand.INSIST && parcel.awaitsFirstObject() ? 1 : parcel.pins.size();
    long awaitedBytes = 0;
    parcel.asksInSteps = false;
    for (int i = parcel.firstMissingIndex(); i < count; i++) {
      ObjectPin pin = parcel.pins.get(i);
      if (pin.isServed()) {
        continue;
      } else if (awaitedBytes > context.peers().maxAwaitedBytes()) {
        parcel.asksInSteps = true;
        waitsForAnother = true;
        break;
      } else if (!hasRoomFor(pin.slot) && !mayOverdraw(parcel)) {
        counters.increment(SchedulerCounter.WAITS_FOR_ROOM);
        roomless.add(parcel);
        waitsForAnother = true;
        break;
      }
      boolean locates = !pin.writes && parcel.remote != null && parcel.remote.hasRoom();
      ask(
          pin.slot,
          pin.writes,
          parcel.rank,
          locates ? Demand.LOCATE : demand,
          locates ? 0 : weight);
      awaitedBytes += bytesOf(pin.slot);
      waitsForAnother |= pin.slot.residence.isDelayed;
    }
    return waitsForAnother;
  }

  /**
   * Asks for an object that no request needs yet, if there is ample room. Returns whether it did.
   */
  boolean guess(EntityType type, String key) {

    HostedSlot slot = residents.findEvenIfMissing(type, key);
    boolean asks = slot == null && hasAmpleRoom();
    if (asks) {
      counters.increment(SchedulerCounter.KEYS_READ_AHEAD);
      slot = residents.open(type, key);
      ask(slot, true, Residence.YOUNGEST, Demand.GUESS, 0);
    }
    if (slot != null) {
      slot.residence.expectedSweeps = SWEEPS_FOR_A_GUESS;
    }
    return asks;
  }

  /**
   * Asks for what a cohort is about to use, if there is ample room. Returns null unless an answer
   * is due.
   */
  HostedSlot prefetch(Need need) {
    HostedSlot slot = residents.findEvenIfMissing(need.type(), need.key());
    if ((slot == null || (!slot.allows(false) && slot.residence.reservedBytes == 0))
        && hasAmpleRoom()) {
      slot = residents.open(need.type(), need.key());
      ask(slot, need.writes(), Residence.YOUNGEST, Demand.GUESS, 0);
      slot.residence.isForCohort = true;
    }
    return slot != null && slot.residence.awaitsAnswer() ? slot : null;
  }

  /** Asks again for what a cohort lacks and another holder has, at the age of a member. */
  void recall(HostedSlot slot, boolean writes, long age) {
    ask(slot, writes, age, Demand.GUESS, 0);
  }

  /** Turns its luggage into pins. What there is no room for goes home, to be fetched later. */
  void unpack(Parcel parcel) {
    unpack(parcel, /* mayWriteAll= */ false);
  }

  /** Likewise before a long or an overdue run, which a mere copy would spoil. */
  void unpackToWrite(Parcel parcel) {
    unpack(parcel, /* mayWriteAll= */ true);
  }

  private void unpack(Parcel parcel, boolean mayWriteAll) {
    if (parcel.luggage.inOrder().isEmpty()) {
      return;
    }
    parcel.luggage.clear();
    for (Loan loan : parcel.join.luggage()) {
      counters.increment(SchedulerCounter.UNPACKED_LUGGAGE);
      // Should it have to come again, its owner knows best whether a copy will do.
      boolean writes = mayWriteAll || context.types().isRecord(loan.type());
      parcel.awaitedClasses |= KeyTypes.bitOf(loan.type());
      if (residents.bytes() < maxBytes || loan.stored().length < minBytes) {
        outbox.sendToOwner(loan.key(), new ActorMessage.Moved(loan.handle()));
        ObjectPin.of(parcel, residents.arrive(loan, HostedSlot.Access.EXCLUSIVE), writes);
      } else {
        outbox.sendToOwner(
            loan.key(), new ActorMessage.Returned(loan.handle(), false, loan.used(), null));
        ObjectPin.of(parcel, residents.open(loan.type(), loan.key()), writes);
        residents.wake(parcel);
      }
    }
    parcel.forgetLuggage();
  }

  void granted(ActorMessage.Granted granted) {
    HostedSlot.Access access =
        granted.isCopy() ? HostedSlot.Access.COPY : HostedSlot.Access.EXCLUSIVE;
    Residence residence = residents.arrive(granted.loan(), access).residence;
    residence.isBusy = granted.isBusy();
    residence.usesBeforeSweep = granted.weight();
    residence.wasFetched = true;
    noteSize(granted.loan().type(), granted.loan().stored().length);
  }

  void refused(ActorMessage.Refused refused) {

    noteSize(refused.type(), refused.bytes());
    if (residents.findEvenIfMissing(refused.type(), refused.key()) instanceof HostedSlot slot) {
      slot.residence.knownBytes = refused.bytes();
      residents.endAsks(slot);
      for (ObjectPin pin : slot.residence.pins) {
        if (!pin.isServed()) {
          pin.parcel.noteRefusal(pin, refused);
          residents.wake(pin.parcel);
        }
      }
      residents.forgetIfUnwanted(slot);
    }
  }

  void delayed(ActorMessage.Delayed delayed) {
    if (residents.findEvenIfMissing(delayed.type(), delayed.key()) instanceof HostedSlot slot
        && slot.residence.reservedBytes > 0
        && !slot.residence.isDelayed) {
      slot.residence.isDelayed = true;
      for (ObjectPin pin : slot.residence.pins) {
        if (!pin.parcel.join.luggage().isEmpty()) {
          residents.wake(pin.parcel);
        }
      }
    }
  }

  /** Wakes the oldest request that waits for room, if it may go on, and returns whether it did. */
  boolean wakeForRoom() {
    if (roomless.isEmpty()) {
      return false;
    }
    Parcel oldest = roomless.first();
    for (ObjectPin pin : oldest.pins.subList(oldest.firstMissingIndex(), oldest.pins.size())) {
      if (!pin.isServed() && !hasRoomFor(pin.slot) && !mayOverdraw(oldest)) {
        return false;
      }
    }
    residents.wake(roomless.removeFirst());
    return true;
  }

  /** While it is, its rank decides who gets room, and so must not change. */
  boolean isShortOfRoom(Parcel parcel) {
    return overdrawing == parcel || roomless.contains(parcel);
  }

  /** Whether it cannot run before some other request has ended. */
  boolean waitsForRoom(Parcel parcel) {
    return parcel != overdrawing && parcel.missingCount > 0 && roomless.contains(parcel);
  }

  /** The request has ended, or has gone to another host. */
  void left(Parcel parcel) {
    roomless.remove(parcel);
    overdrawing = overdrawing == parcel ? null : overdrawing;
  }

  /** What the object takes, or would if it came. It may grow a little before it does. */
  int bytesOf(HostedSlot slot) {
    int knownBytes = slot.residence.knownBytes;
    return slot.hasValue()
        ? Math.max(slot.memoryBytes(), knownBytes)
        : Math.max(usualBytes[slot.type.number()], knownBytes + knownBytes / 8);
  }

  boolean hasAmpleRoom() {
    return residents.bytes() < maxBytes - context.roomBytes() / 2;
  }

  private boolean hasRoomFor(HostedSlot slot) {
    return slot.residence.reservedBytes > 0 || residents.bytes() + bytesOf(slot) <= maxBytes;
  }

  private boolean mayOverdraw(Parcel parcel) {
    if (overdrawing == null || parcel.rank < overdrawing.rank) {
      overdrawing = parcel;
    }
    return overdrawing == parcel;
  }

  /** It rises at once and falls slowly. A large object says nothing about the others. */
  private void noteSize(EntityType type, int bytes) {
    if (bytes < context.tuning().largeBytes()) {
      int usual = usualBytes[type.number()];
      usualBytes[type.number()] = Math.max(Math.max(minBytes, 2 * bytes), usual - usual / 256);
    }
  }

  private void ask(HostedSlot slot, boolean writes, long age, Demand demand, int weight) {
    Residence residence = slot.residence;
    long askedAge = writes ? residence.askedToWriteAge : residence.askedToReadAge;
    boolean isStronger = demand.compareTo(residence.askedDemand) > 0;
    if (!isWorthAsking(askedAge, age) && !isStronger) {
      return;
    } else if (writes) {
      residence.askedToWriteAge = Math.min(askedAge, age);
    } else {
      residence.askedToReadAge = Math.min(askedAge, age);
    }
    residence.askedDemand = isStronger ? demand : residence.askedDemand;
    residents.reserve(slot, Math.max(residence.reservedBytes, bytesOf(slot)));
    outbox.sendToOwner(
        slot.key,
        new ActorMessage.Ask(
            age,
            slot.type,
            slot.key,
            writes,
            residence.askedDemand,
            residence.reservedBytes,
            weight));
  }

  /** Its owner recalls it at the oldest age that it has heard, so an older request asks again. */
  private static boolean isWorthAsking(long askedAge, long age) {
    return age < askedAge;
  }
}
