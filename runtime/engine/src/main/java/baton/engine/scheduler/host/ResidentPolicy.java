package baton.engine.scheduler.host;

import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.KeyTypes;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides which objects a host has beyond those that are pinned, as a cache's policy does. It keeps
 * what is used again, reads ahead, and gives back what is idle or takes needed room. It cannot
 * change a result.
 */
final class ResidentPolicy {

  /** An idle object stays one sweep longer for each of these, since it costs more to fetch. */
  private static final int BYTES_FOR_A_SWEEP = 256 << 10;

  /**
   * A copy stays idle this long, since it is in no reader's way. So does an object of a class that
   * is often missed, or else a slow cluster would lose it between two uses, and stay slow.
   */
  private static final int SWEEPS_FOR_A_LONG_STAY = 8;

  private static final int STEPS_IN_A_SWEEP = 32;

  /**
   * From here on an owner hears of each doubling, so that it knows a new object's weight in time.
   */
  private static final long MIN_WEIGHT_IN_HOT_USES = 4;

  private final ActorContext context;
  private final boolean isSlow;
  private final Residents residents;
  private final Fetcher fetcher;
  private final UnsavedWrites unsaved;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final ReadAhead readAhead = new ReadAhead();
  private final Keeping keeping;
  private final Parting parting;
  private final int hotUses;
  private long nextStepNanos = ActorContext.NEVER;
  private int stepsLeft;

  /** The sweep has yet to visit the residents below this index. */
  private int unsweptCount;

  ResidentPolicy(
      ActorContext context,
      Residents residents,
      Fetcher fetcher,
      UnsavedWrites unsaved,
      ActorOutbox outbox,
      SchedulerCounters counters) {
    this.context = context;
    this.residents = residents;
    this.fetcher = fetcher;
    this.unsaved = unsaved;
    this.outbox = outbox;
    this.counters = counters;
    isSlow = context.topology().isSlowHost(outbox.self());
    keeping = new Keeping(context.types().count());
    parting = new Parting(context, residents, outbox, counters);
    hotUses = context.tuning().hotUses();
  }

  /** A request that used the resident has finished. */
  void used(HostedSlot slot, long position, boolean hasWritten) {
    Residence residence = slot.residence;
    residence.useCount++;
    residence.wasWritten |= hasWritten;
    residence.untoldUses++;
    residence.untoldWrites += hasWritten ? 1 : 0;
    residents.touch(slot);
    boolean turnsHot = residence.untoldUses == hotUses && !residence.isBusy;
    if (turnsHot) {
      residence.expectedSweeps = 0;
      tellOwner(slot);
    } else if (residence.useCount > MIN_WEIGHT_IN_HOT_USES * hotUses
        && Long.bitCount(residence.useCount) == 1) {
      outbox.sendToOwner(slot.key, new ActorMessage.Used(slot.handle, 0, 0, residence.weight()));
    }
    if (isSlow || context.types().isRecord(slot.type)) {
      return;
    }
    if (residence.isBusy && residence.wasWritten) { // Groups can share what they only read.

      parting.used(slot, position);
    } else if (residence.isForCohort && residence.useCount > 1 && hasWritten) {
      parting.holdBack(position); // Two hosts' cohorts would dispute such objects.
    }
    boolean isFirstUse = residence.useCount == 1 && residence.wasFetched && !residence.wasNamed;
    if ((isFirstUse || turnsHot) && slot.sizeBytes() < context.tuning().largeBytes()) {
      readAhead.note(slot.type, slot.key, turnsHot, key -> fetcher.guess(slot.type, key));
    } else if (residence.useCount == 2 && residence.isKept) {
      keeping.spared(slot);
    }
  }

  /**
   * Whether the request has just made the object, and no other is likely to use it soon. The
   * encoder then takes the slot over, so nothing on this thread may still act on it. It must not
   * have been luggage, since the return would overtake the word that it has moved.
   */
  boolean isDoneWith(HostedSlot slot) {
    Residence residence = slot.residence;
    return slot.storedOrNull() == ValueSlot.ABSENT
        && residence.wasFetched
        && !residence.hasLeft
        && residence.useCount == 1
        && !residence.isBusy
        && residence.pins.isEmpty()
        && residence.recallAge == Residence.NOBODY
        && !keeping.keeps(slot);
  }

  void useHosts(List<Integer> workers) {
    parting.useHostsOf(context.topology().using(workers));
  }

  void wasSentHere(long position) {
    parting.holdBack(position);
  }

  /** A run has lacked it, and is the first to. */
  void missed(HostedSlot slot) {
    keeping.missed(slot);
  }

  /**
   * Unpacks what a request has just brought and others are likely to need, so that they find it
   * here.
   */
  void keepSomeLuggage(Parcel parcel) {
    if (!keeping.keepsAny()) {
      return;
    }
    parcel.openLuggage();
    List<HostedSlot> luggage = parcel.luggage.inOrder();
    boolean hasKept = false;
    for (int i = 0; i < luggage.size(); i++) {
      HostedSlot slot = luggage.get(i);
      if (!context.types().isRecord(slot.type) && keeping.keeps(slot) && fetcher.hasAmpleRoom()) {
        counters.increment(SchedulerCounter.KEPT_LUGGAGE);
        outbox.sendToOwner(slot.key, new ActorMessage.Moved(slot.handle));
        Residence residence = residents.adopt(slot).residence;
        residence.isKept = true;
        residence.expectedSweeps = Math.max(residence.expectedSweeps, 1);
        parcel.awaitedClasses |= KeyTypes.bitOf(slot.type);
        keeping.decided(slot);
        hasKept = true;
      }
    }
    if (hasKept) {
      parcel.forgetKeptLuggage();
    }
  }

  /**
   * Keeps what a finished request has brought and this host has asked for meanwhile, which spares
   * it the way through its owner.
   */
  void keepAskedLuggage(Parcel parcel, HostBatch batch) {
    boolean hasKept = false;
    List<HostedSlot> luggage = parcel.luggage.inOrder();
    for (int i = 0; i < luggage.size(); i++) {
      HostedSlot slot = luggage.get(i);
      if (slot.residence != null || context.types().isRecord(slot.type)) {
        continue;
      }
      keeping.decided(slot);
      if (residents.hasAskedFor(slot)) {
        counters.increment(SchedulerCounter.KEPT_LUGGAGE);
        outbox.sendToOwner(slot.key, new ActorMessage.Moved(slot.handle));
        unsaved.save(slot);
        residents.adopt(slot);
        keeping.awaited(slot);
        if (parcel.noteUseOf(slot)) {
          batch.keys.add(slot);
        }
        hasKept = true;
      }
    }
    if (hasKept) {
      parcel.dropKeptSlots();
    }
  }

  void unpinAll(Parcel parcel) {
    parcel.pins.forEach(this::unpin);
    parcel.pins = List.of();
  }

  void unpinMissing(Parcel parcel) {
    unpinIf(parcel, pin -> !pin.isServed());
  }

  /**
   * For a request that waits for a cohort, whose keys will have changed by then. Its cold objects
   * stay, but any other host may take them. Otherwise a long queue would pin so many that other
   * hosts' chains kept meeting one.
   */
  void unpinCold(Parcel parcel) {
    Predicate<ObjectPin> isCold =
        pin ->
            pin != parcel.pins.getFirst()
                && !pin.slot.residence.isBusy
                && !context.types().isRecord(pin.slot.type);
    parcel.pins.stream().filter(isCold).forEach(pin -> pin.slot.residence.isForCohort = true);
    unpinIf(parcel, isCold);
  }

  void unpinIf(Parcel parcel, Predicate<ObjectPin> isUnwanted) {
    List<ObjectPin> unwanted = parcel.pins.stream().filter(isUnwanted).toList();
    parcel.pins.removeIf(isUnwanted);
    unwanted.forEach(this::unpin);
  }

  /** One request's guesses take one room at most. What it surely needs is bounded by its runs. */
  void trimGuesses(Parcel parcel) {
    long guessedBytes = 0;
    int keptCount = 0;
    for (int i = 0; i < parcel.pins.size(); i++) {
      ObjectPin pin = parcel.pins.get(i);
      int bytes = pin.sureInRun == parcel.lastRun ? 0 : fetcher.bytesOf(pin.slot);
      if (guessedBytes + bytes <= context.roomBytes()) {
        guessedBytes += bytes;
        parcel.pins.set(keptCount++, pin);
      } else {
        unpin(pin);
      }
    }
    while (parcel.pins.size() > keptCount) {
      parcel.pins.removeLast();
    }
  }

  /** Visits each resident once in a period, a few at a time. Returns when to go on. */
  long sweep(long nowNanos) {
    if (nowNanos >= nextStepNanos) {
      if (stepsLeft == 0) {
        stepsLeft = STEPS_IN_A_SWEEP;
        parting.endPeriod();
        unsweptCount = residents.count();
        readAhead.endPeriod();
        keeping.endPeriod();
      }
      unsweptCount = Math.min(unsweptCount, residents.count());
      for (int left = Math.ceilDiv(unsweptCount, stepsLeft--); left > 0; left--) {
        visit(residents.get(--unsweptCount));
      }
      nextStepNanos = ActorContext.NEVER;
    }
    if (nextStepNanos == ActorContext.NEVER && residents.count() > 0) {
      nextStepNanos = nowNanos + 1_000_000L * context.tuning().idleMillis() / STEPS_IN_A_SWEEP;
    }
    return nextStepNanos;
  }

  private void visit(HostedSlot slot) {
    Residence residence = slot.residence;
    if (!slot.allows(false)) {
      return;
    }
    residence.idleSweeps =
        residence.useCount == residence.useCountAtSweep ? residence.idleSweeps + 1 : 0;
    residence.usesBeforeSweep = residence.useCount - residence.useCountAtSweep;
    residence.useCountAtSweep = residence.useCount;
    tellOwner(slot);

    residence.expectedSweeps = Math.max(0, residence.expectedSweeps - 1);
    boolean staysLong = !slot.allows(true) || keeping.keeps(slot) || residence.isForCohort;
    int patience = (staysLong ? SWEEPS_FOR_A_LONG_STAY : 1) + slot.sizeBytes() / BYTES_FOR_A_SWEEP;
    if (residence.idleSweeps >= patience
        && residence.expectedSweeps == 0
        && residence.pins.isEmpty()) {
      residents.giveBack(slot);
    }
  }

  /** Scouts never name some objects, so only the host can say that those are hot. */
  private void tellOwner(HostedSlot slot) {
    Residence residence = slot.residence;
    boolean isHot = residence.untoldUses >= (residence.isBusy ? Math.ceilDiv(hotUses, 2) : hotUses);
    residence.isBusy = isHot || slot.sizeBytes() >= context.tuning().largeBytes();
    if (isHot) {
      outbox.sendToOwner(
          slot.key,
          new ActorMessage.Used(
              slot.handle, residence.untoldUses, residence.untoldWrites, residence.weight()));
    }
    residence.untoldUses = 0;
    residence.untoldWrites = 0;
  }

  private void unpin(ObjectPin pin) {
    HostedSlot slot = pin.slot;
    pin.remove();
    if (!slot.allows(false)) {
      residents.forgetIfUnwanted(slot);
    } else if (slot.residence.pins.isEmpty() && !isWorthKeeping(slot)) {
      residents.giveBack(slot);
    }
  }

  /**
   * An object that came for one request goes home with it, so that the next may take it as luggage.
   * A slow host answers no recall during a run, so it keeps nothing.
   */
  private boolean isWorthKeeping(HostedSlot slot) {
    Residence residence = slot.residence;
    if (isSlow || context.types().isRecord(slot.type)) {
      return false;
    } else if (residence.isBusy
        || !slot.allows(true)
        || residence.useCount > 1
        || residence.isKept
        || residence.isForCohort
        || residence.expectedSweeps > 0) {
      return true;
    }
    keeping.decided(slot);
    residence.isKept = keeping.keeps(slot);
    return residence.isKept;
  }
}
