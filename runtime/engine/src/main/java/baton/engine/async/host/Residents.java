package baton.engine.async.host;

import static baton.engine.async.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.AsyncOutbox;
import baton.engine.async.wire.Loan;
import baton.engine.async.wire.Need;
import baton.engine.async.wire.WrittenVersion;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The objects that a host has or wants, and the requests that have pinned them. A pinned object is
 * given up only for an older request, and every missing one has been asked for at the age of its
 * oldest pin. So the oldest request in the cluster gets all that it needs, and nobody deadlocks.
 */
final class Residents {
  /** What is read ahead is meant for the next few periods, so it may stay unused for longer. */
  private static final int SWEEPS_FOR_A_GUESS = 6;

  private final AsyncContext context;
  private final StepExecutor executor;
  private final AsyncOutbox outbox;
  private final AsyncCounters counters;
  private final Consumer<Parcel> completed;
  private final SlotTable<HostedSlot> table = new SlotTable<>();
  private final List<HostedSlot> recalled = new ArrayList<>();

  /** May also have those that have been saved or returned since. */
  private final List<HostedSlot> unsaved = new ArrayList<>();

  private final List<HostedSlot> toSaveSoon = new ArrayList<>();
  private final ReadAhead readAhead = new ReadAhead();
  private final Keeping keeping;
  private long bytes;
  private long bytesAfterSweep;
  private long nextSweepNanos = AsyncContext.NEVER;

  /** {@code completed} is told of each waiting request that has got its last object. */
  Residents(
      AsyncContext context,
      StepExecutor executor,
      AsyncOutbox outbox,
      AsyncCounters counters,
      Consumer<Parcel> completed) {
    this.context = context;
    this.executor = executor;
    this.outbox = outbox;
    this.counters = counters;
    this.completed = completed;
    keeping = new Keeping(context.types().count());
  }

  boolean isEmpty() {
    return table.size() == 0;
  }

  /** Returns null unless it is here, at least as a copy. */
  HostedSlot find(EntityType type, String key) {
    return table.find(type, key) instanceof HostedSlot slot && slot.allows(false) ? slot : null;
  }

  boolean has(Need need) {
    return find(need.type(), need.key()) instanceof HostedSlot slot && slot.allows(need.writes());
  }

  /**
   * Luggage cannot be recalled, so a request that may have to wait first puts its own into the
   * table, and tells the owners where it is.
   */
  void unpack(Parcel parcel) {
    if (parcel.pins != null) {
      return;
    }
    parcel.pins = new ArrayList<>();
    parcel.luggage.clear();
    for (Loan loan : parcel.join.luggage()) {
      counters.increment(AsyncCounter.UNPACKED_LUGGAGE);
      announceMove(loan);
      arrive(loan, HostedSlot.Access.EXCLUSIVE);
      pin(parcel, loan.type(), loan.key(), true);
    }
    parcel.join.needs().forEach(need -> pin(parcel, need.type(), need.key(), need.writes()));
  }

  void pin(Parcel parcel, EntityType type, String key, boolean writes) {
    HostedSlot slot = open(type, key);
    Boolean wrote = slot.residence.pins.get(parcel);
    if (wrote == null) {
      parcel.pins.add(slot);
      if (parcel.isOverdue) {
        slot.residence.bars.add(parcel);
      }
    } else if (wrote || !writes) {
      return;
    } else if (!slot.allows(false)) {
      parcel.missingCount--;
    }
    slot.residence.pins.put(parcel, writes);
    if (!slot.allows(writes)) {
      parcel.missingCount++;
      if (slot.residence.pins.size() == 1) {
        keeping.missed(slot);
      }
      ask(slot, writes, parcel.rank);
    }
  }

  /** A request that used the resident has finished. */
  void used(HostedSlot slot) {
    Residence residence = slot.residence;
    residence.useCount++;
    if (residence.useCount == 1 && residence.wasFetched && !context.types().isRecord(slot.type)) {
      readAhead.note(
          slot.type, slot.key, !residence.pins.isEmpty(), key -> prefetch(slot.type, key));
    } else if (residence.useCount == 2 && residence.isKept) {
      keeping.spared(slot);
    }
  }

  /**
   * Keeps those of a finished request's objects that it is likely to miss soon. The rest go home.
   */
  void keepSomeLuggage(Parcel parcel) {
    List<HostedSlot> luggage = parcel.luggage.inOrder();
    for (int i = 0; i < luggage.size(); i++) {
      HostedSlot slot = luggage.get(i);
      if (slot.lastRun != 0
          && !context.types().isRecord(slot.type)
          && keeping.keeps(slot)
          && table.find(slot.type, slot.key) == null) {
        counters.increment(AsyncCounter.KEPT_LUGGAGE);
        outbox.sendToOwner(slot.key, new AsyncMessage.Moved(slot.handle));
        slot.access = HostedSlot.Access.EXCLUSIVE;
        slot.residence = new Residence();
        slot.residence.useCount = 1;
        slot.residence.isKept = true;
        recount(table.add(slot));
        if (slot.unsavedEpoch != HostedSlot.SAVED) {
          (slot.type.hasPending() ? toSaveSoon : unsaved).add(slot);
        }
      }
    }
  }

  /** From now on no younger request may change what it has pinned, or use what it will write. */
  void bar(Parcel overdue) {
    overdue.pins.forEach(slot -> slot.residence.bars.add(overdue));
  }

  /** Returns an older, overdue request that keeps this one from that use of the object, or null. */
  static Parcel barrierTo(Parcel parcel, HostedSlot slot, boolean writes) {
    List<Parcel> bars = slot.residence.bars;
    for (int i = 0; i < bars.size(); i++) {
      Parcel other = bars.get(i);
      if (other.rank < parcel.rank && (writes || slot.residence.pins.get(other))) {
        return other;
      }
    }
    return null;
  }

  /** Likewise for anything that it has pinned. */
  static Parcel barrierTo(Parcel parcel) {
    for (HostedSlot slot : parcel.pins) {
      if (barrierTo(parcel, slot, slot.residence.pins.get(parcel)) instanceof Parcel other) {
        return other;
      }
    }
    return null;
  }

  /** The request must have pinned that object itself. */
  boolean isPinnedByOlder(Parcel parcel, Need need) {
    for (Parcel other : table.find(need.type(), need.key()).residence.pins.keySet()) {
      if (other.rank < parcel.rank) {
        return true;
      }
    }
    return false;
  }

  /** Asks again for what it lacks, since its rank has risen. */
  void hasten(Parcel parcel) {
    for (HostedSlot slot : parcel.pins) {
      boolean writes = slot.residence.pins.get(parcel);
      if (!slot.allows(writes)) {
        ask(slot, writes, parcel.rank);
      }
    }
  }

  /** Returns what it needs, for another host. */
  List<Need> needsOf(Parcel parcel) {
    return parcel.pins.stream()
        .map(slot -> new Need(slot.type, slot.key, slot.residence.pins.get(parcel)))
        .toList();
  }

  void unpin(Parcel parcel) {
    for (HostedSlot slot : parcel.pins) {
      Residence residence = slot.residence;
      residence.pins.remove(parcel);
      if (parcel.isOverdue) {
        residence.bars.remove(parcel);
      }
      if (residence.pins.isEmpty() && !slot.allows(false)) {
        table.remove(slot.type, slot.key);
      } else if (residence.pins.isEmpty() && !isWorthKeeping(slot)) {
        giveBack(slot);
      }
    }
    parcel.pins = List.of();
  }

  void granted(AsyncMessage.Granted granted) {
    HostedSlot.Access access =
        granted.isCopy() ? HostedSlot.Access.COPY : HostedSlot.Access.EXCLUSIVE;
    Residence residence = arrive(granted.loan(), access).residence;
    residence.isBusy = granted.isBusy();
    residence.wasFetched = true;
  }

  /**
   * A recall may cross the object's return, and then means nothing.
   *
   * @param queuedCount of all requests that have been queued here so far. They have counted on
   *     finding the object, so they run first
   */
  void recall(AsyncMessage.Recall recall, long queuedCount) {
    if (find(recall.type(), recall.key()) instanceof HostedSlot slot) {
      if (slot.residence.recallAge == Residence.NOBODY) {
        slot.residence.recallAfterTurns = queuedCount;
        recalled.add(slot);
      }
      slot.residence.recallAge = Math.min(slot.residence.recallAge, recall.age());
      counters.incrementIf(isPinnedAgainstRecall(slot), AsyncCounter.PINNED_RECALLS);
    }
  }

  /** {@code turnCount} is how many queued requests have had their turns. */
  void obeyRecalls(long turnCount) {
    for (HostedSlot slot : recalled) {
      Residence residence = slot.residence;
      if (residence.recallAge != Residence.NOBODY
          && turnCount >= residence.recallAfterTurns
          && !isPinnedAgainstRecall(slot)) {
        giveBack(slot);
      }
    }
    recalled.removeIf(slot -> slot.residence.recallAge == Residence.NOBODY);
  }

  /**
   * Call it before a write is noted in the slot.
   *
   * @param isUrgent whether its owner must have the write before the next batch runs
   */
  void writing(HostedSlot slot, int epoch, boolean isUrgent) {
    require(slot.access == HostedSlot.Access.EXCLUSIVE, "only its holder writes an object", slot);
    if (slot.unsavedEpoch == HostedSlot.SAVED) {
      unsaved.add(slot);
    } else {
      require(
          slot.unsavedEpoch == epoch,
          "a version is saved before a later epoch overwrites it",
          slot);
    }
    if (isUrgent) {
      toSaveSoon.add(slot);
    }
  }

  void saveUrgent() {
    toSaveSoon.forEach(this::save);
    toSaveSoon.clear();
  }

  void saveAll() {
    unsaved.forEach(this::save);
    unsaved.clear();
  }

  /** Gives back what no request has used since the last sweep, and returns when to sweep again. */
  long sweepIfDue(long nowNanos) {
    boolean isFull = bytes > bytesAfterSweep + context.budgets().cacheBytes();
    if (nowNanos >= nextSweepNanos || isFull) {
      for (HostedSlot slot : List.copyOf(table.inOrder())) {
        Residence residence = slot.residence;
        residence.idleSweeps =
            residence.useCount == residence.useCountAtSweep ? residence.idleSweeps + 1 : 0;
        boolean mayWait =
            residence.useCount == 0 && !isFull && residence.idleSweeps < SWEEPS_FOR_A_GUESS;
        if (residence.idleSweeps > 0 && !mayWait && residence.pins.isEmpty()) {
          giveBack(slot);
        }
        residence.useCountAtSweep = residence.useCount;
      }
      unsaved.removeIf(slot -> slot.unsavedEpoch == HostedSlot.SAVED);
      readAhead.endPeriod();
      keeping.endPeriod();
      bytesAfterSweep = bytes;
      nextSweepNanos = AsyncContext.NEVER;
    }
    if (nextSweepNanos == AsyncContext.NEVER && !isEmpty()) {
      nextSweepNanos = nowNanos + 1_000_000L * context.tuning().idleMillis();
    }
    return nextSweepNanos;
  }

  /**
   * An object that came for one request goes home with it, so that the next may take it as luggage.
   */
  private boolean isWorthKeeping(HostedSlot slot) {
    Residence residence = slot.residence;
    if (context.types().isRecord(slot.type)) {
      return false;
    } else if (residence.isBusy || residence.useCount > 1 || residence.isKept) {
      return true;
    }
    residence.isKept = keeping.keeps(slot);
    return residence.isKept;
  }

  private void prefetch(EntityType type, String key) {
    if (table.find(type, key) == null) {
      counters.increment(AsyncCounter.KEYS_READ_AHEAD);
      outbox.sendToOwner(key, new AsyncMessage.Ask(AsyncMessage.Ask.IF_FREE, type, key, true));
    }
  }

  private void announceMove(Loan loan) {
    outbox.sendToOwner(loan.key(), new AsyncMessage.Moved(loan.handle()));
  }

  private HostedSlot open(EntityType type, String key) {
    HostedSlot slot = table.findOrAdd(type, key, HostedSlot::new);
    if (slot.residence == null) {
      slot.residence = new Residence();
    }
    return slot;
  }

  private HostedSlot arrive(Loan loan, HostedSlot.Access access) {
    HostedSlot slot = open(loan.type(), loan.key());
    require(!slot.allows(false), "an object is given back before it comes again", slot);
    slot.fill(loan, access);
    Residence residence = slot.residence;
    residence.askedToReadAge = Residence.NOBODY;
    residence.askedToWriteAge = slot.allows(true) ? Residence.NOBODY : residence.askedToWriteAge;
    residence.isBusy = false;
    residence.wasFetched = false;
    residence.isKept = false;
    residence.useCount = 0;
    residence.useCountAtSweep = -1;
    recount(slot);
    residence.pins.forEach(
        (parcel, writes) -> {
          if (slot.allows(writes)
              && --parcel.missingCount == 0
              && parcel.state == Parcel.State.WAITING) {
            completed.accept(parcel);
          }
        });
    return slot;
  }

  private void ask(HostedSlot slot, boolean writes, long age) {
    Residence residence = slot.residence;
    if (isWorthAsking(writes ? residence.askedToWriteAge : residence.askedToReadAge, age)) {
      if (writes) {
        residence.askedToWriteAge = age;
      } else {
        residence.askedToReadAge = age;
      }
      outbox.sendToOwner(slot.key, new AsyncMessage.Ask(age, slot.type, slot.key, writes));
    }
  }

  /** Its owner recalls it at the oldest age that it has heard, so an older request asks again. */
  private static boolean isWorthAsking(long askedAge, long age) {
    return age < askedAge;
  }

  private static boolean isPinnedAgainstRecall(HostedSlot slot) {
    for (Map.Entry<Parcel, Boolean> pin : slot.residence.pins.entrySet()) {
      if (outranksRecall(pin.getKey(), slot) && isServedBy(slot, pin.getValue())) {
        return true;
      }
    }
    return false;
  }

  private static boolean outranksRecall(Parcel parcel, HostedSlot slot) {
    return parcel.rank <= slot.residence.recallAge;
  }

  /** A request that wants to write does not pin a copy, since that very copy is in its way. */
  private static boolean isServedBy(HostedSlot slot, boolean writes) {
    return slot.allows(writes);
  }

  private void giveBack(HostedSlot slot) {
    require(slot.allows(false), "only what is here is given back", slot);
    boolean isCopy = slot.access == HostedSlot.Access.COPY;
    outbox.sendToOwner(
        slot.key,
        new AsyncMessage.Returned(slot.handle, isCopy, slot.used, slot.takeUnsaved(executor)));
    slot.access = HostedSlot.Access.NONE;
    slot.unload();
    recount(slot);
    Residence residence = slot.residence;
    residence.recallAge = Residence.NOBODY;
    residence.pins.forEach(
        (parcel, writes) -> {
          parcel.missingCount += writes && isCopy ? 0 : 1;
          ask(slot, writes, parcel.rank);
        });
    if (residence.pins.isEmpty()) {
      table.remove(slot.type, slot.key);
    }
  }

  private void save(HostedSlot slot) {
    if (slot.takeUnsaved(executor) instanceof WrittenVersion version) {
      counters.increment(AsyncCounter.SAVES);
      outbox.sendToOwner(slot.key, new AsyncMessage.Saved(slot.handle, version));
      recount(slot);
    }
  }

  private void recount(HostedSlot slot) {
    int now = slot.hasValue() ? slot.memoryBytes() : 0;
    bytes += now - slot.residence.countedBytes;
    slot.residence.countedBytes = now;
  }
}
