package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.run.SlotPrefetcher;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Demand;
import baton.engine.scheduler.wire.Loan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The objects that a host has or wants, and the bytes that they take. A pinned object is given up
 * only for an older request, and {@link Fetcher} asks for every missing one at the age of its
 * oldest pin. So the oldest request in the cluster gets all that it needs, and nobody deadlocks.
 */
final class Residents {
  private final StepExecutor executor;
  private final WorkLog work;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final Consumer<Parcel> woken;
  private final SlotTable<HostedSlot> table = new SlotTable<>();
  private final List<HostedSlot> recalled = new ArrayList<>();

  /** By the low bits of their hashes, the objects that are asked for. It spares most look-ups. */
  private final int[] askedCounts = new int[2_048];

  private long bytes;
  private long useClock;

  /** {@code woken} is told of each waiting request that must be looked at again. */
  Residents(
      StepExecutor executor,
      WorkLog work,
      ActorOutbox outbox,
      SchedulerCounters counters,
      Consumer<Parcel> woken) {
    this.executor = executor;
    this.work = work;
    this.outbox = outbox;
    this.counters = counters;
    this.woken = woken;
  }

  HostPrefetcher newPrefetcher() {
    return new HostPrefetcher(new SlotPrefetcher<>(table));
  }

  int count() {
    return table.size();
  }

  /** When one is forgotten, the last takes its index. */
  HostedSlot get(int index) {
    return table.get(index);
  }

  /** Those of the objects that are here, and those set aside for objects that may come. */
  long bytes() {
    return bytes;
  }

  /** It counts the arrivals and uses of all residents. */
  long useClock() {
    return useClock;
  }

  void touch(HostedSlot slot) {
    slot.residence.lastUse = ++useClock;
  }

  /** Returns null unless it is here, at least as a copy. */
  HostedSlot find(EntityType type, String key) {
    return table.find(type, key) instanceof HostedSlot slot && slot.allows(false) ? slot : null;
  }

  /**
   * The same, but it first tries that slot, which may be null, and may have left since it was a
   * resident. A right guess spares the hashing, and the cache misses of the table.
   */
  HostedSlot find(EntityType type, String key, HostedSlot guess) {
    boolean isRight =
        guess != null
            && (guess.access == HostedSlot.Access.EXCLUSIVE
                || guess.access == HostedSlot.Access.COPY)
            && guess.hasName(type, key);
    return isRight ? guess : find(type, key);
  }

  /** Returns null unless it is here or wanted. */
  HostedSlot findEvenIfMissing(EntityType type, String key) {
    return table.find(type, key);
  }

  /** The caller must pin it or ask for it. */
  HostedSlot open(EntityType type, String key) {
    HostedSlot slot = table.findOrAdd(type, key, HostedSlot::new);
    if (slot.residence == null) {
      slot.residence = new Residence();
    }
    return slot;
  }

  HostedSlot arrive(Loan loan, HostedSlot.Access access) {
    HostedSlot slot = open(loan.type(), loan.key());
    require(!slot.allows(false), "an object is given back before it comes again", slot);
    slot.fill(loan, access);
    Residence residence = slot.residence;
    residence.isBusy = false;
    residence.wasFetched = false;
    residence.wasWritten = false;
    residence.isKept = false;
    touch(slot);
    residence.useCount = 0;
    residence.useCountAtSweep = -1;
    residence.usesBeforeSweep = 0;
    endAsks(slot);
    recount(slot);
    for (ObjectPin pin : residence.pins) {
      if (!pin.isServed()
          || --pin.parcel.missingCount == 0
          || pin.parcel.asksInSteps
          || pin == pin.parcel.pins.getFirst()) {
        wake(pin.parcel);
      }
    }
    return slot;
  }

  /**
   * Makes luggage a resident, and returns the slot that then has it. It must have no unsaved write.
   */
  HostedSlot adopt(HostedSlot luggage) {
    int hash = SlotTable.hashOf(luggage.type, luggage.key);
    if (table.find(luggage.type, luggage.key, hash) != null) {
      luggage.access = HostedSlot.Access.NONE;
      return arrive(
          new Loan(
              luggage.type,
              luggage.key,
              luggage.handle,
              luggage.written,
              luggage.used,
              executor.encode(luggage)),
          HostedSlot.Access.EXCLUSIVE);
    }
    luggage.access = HostedSlot.Access.EXCLUSIVE;
    luggage.residence = new Residence();
    touch(luggage);
    recount(table.add(luggage, hash));
    return luggage;
  }

  boolean hasAskedFor(HostedSlot luggage) {
    return askedCounts[askedPlaceOf(luggage)] > 0
        && table.find(luggage.type, luggage.key) instanceof HostedSlot slot
        && slot.residence.reservedBytes > 0;
  }

  /** Makes it the luggage of a request that has finished, so that the encoder takes it home. */
  void sendHomeWith(Parcel parcel, HostedSlot slot) {
    require(slot.unsavedEpoch == HostedSlot.SAVED, "only one thread may save an object", slot);
    remove(slot);
    bytes -= slot.residence.countedBytes;
    slot.access = HostedSlot.Access.LUGGAGE;
    parcel.luggage.add(slot);
  }

  void reserve(HostedSlot slot, int reservedBytes) {
    askedCounts[askedPlaceOf(slot)] +=
        Integer.signum(reservedBytes) - Integer.signum(slot.residence.reservedBytes);
    bytes += reservedBytes - slot.residence.reservedBytes;
    slot.residence.reservedBytes = reservedBytes;
  }

  /** Its owner has answered. Each request that still lacks it must be woken, to ask again. */
  void endAsks(HostedSlot slot) {
    Residence residence = slot.residence;
    residence.askedToReadAge = Residence.NOBODY;
    residence.askedToWriteAge = Residence.NOBODY;
    residence.askedDemand = Demand.GUESS;
    residence.isDelayed = false;
    reserve(slot, 0);
  }

  /** One that is not waiting for objects will be looked at before it next does. */
  void wake(Parcel parcel) {
    if (parcel.state == Parcel.State.WAITING) {
      woken.accept(parcel);
    }
  }

  /**
   * A recall may cross the object's return, and then means nothing.
   *
   * @param queuedCount of all requests that have been queued here so far. If they have counted on
   *     finding the object, they run first
   */
  void recall(EntityType type, String key, long age, long queuedCount) {
    if (find(type, key) instanceof HostedSlot slot) {
      if (slot.residence.recallAge == Residence.NOBODY) {
        boolean isCountedOn = slot.residence.isBusy || slot.residence.expectedSweeps > 0;
        slot.residence.recallAfterTurns = isCountedOn ? queuedCount : 0;
        recalled.add(slot);
      }
      slot.residence.recallAge = Math.min(slot.residence.recallAge, age);
      counters.incrementIf(slot.residence.isPinnedAgainstRecall(), SchedulerCounter.PINNED_RECALLS);
    }
  }

  /** {@code turnCount} is how many queued requests have had their turns. */
  void obeyRecalls(long turnCount) {
    for (HostedSlot slot : recalled) {
      Residence residence = slot.residence;
      if (residence.recallAge != Residence.NOBODY
          && turnCount >= residence.recallAfterTurns
          && !residence.isPinnedAgainstRecall()) {
        giveBack(slot);
      }
    }
    recalled.removeIf(slot -> slot.residence.recallAge == Residence.NOBODY);
  }

  void giveBack(HostedSlot slot) {
    require(slot.allows(false), "only what is here is given back", slot);
    boolean isCopy = slot.access == HostedSlot.Access.COPY;
    outbox.sendToOwner(
        slot.key,
        new ActorMessage.Returned(slot.handle, isCopy, slot.used, work.takeUnsaved(slot)));
    for (ObjectPin pin : slot.residence.pins) {
      pin.parcel.missingCount += pin.isServed() ? 1 : 0;
      wake(pin.parcel);
    }
    slot.access = HostedSlot.Access.NONE;
    slot.residence.recallAge = Residence.NOBODY;
    slot.residence.hasLeft = true;
    slot.unload();
    recount(slot);
    forgetIfUnwanted(slot);
  }

  void forgetIfUnwanted(HostedSlot slot) {
    if (!slot.allows(false) && slot.residence.pins.isEmpty() && slot.residence.reservedBytes == 0) {
      remove(slot);
    }
  }

  void recount(HostedSlot slot) {
    int now = slot.hasValue() ? slot.memoryBytes() : 0;
    bytes += now - slot.residence.countedBytes;
    slot.residence.countedBytes = now;
  }

  private void remove(HostedSlot slot) {
    table.remove(slot.type, slot.key);
    slot.successor = null; // Or one that has left could keep a chain of others in memory.
  }

  /** A string keeps this hash, which its owner is found by in any case. */
  private int askedPlaceOf(HostedSlot slot) {
    return slot.key.hashCode() & (askedCounts.length - 1);
  }
}
