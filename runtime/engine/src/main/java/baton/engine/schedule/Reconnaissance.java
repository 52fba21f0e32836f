package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.grid.RoundCounts;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.RequestKeyedClasses;
import baton.engine.schedule.objects.SlotRequests;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.ConflictReport;
import baton.engine.schedule.plan.Plan;
import baton.engine.schedule.plan.Strike;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;

/**
 * The first, speculative run of a batch's transactions. Each runs as a continuation: when it calls
 * an entity on another worker, it is sent to that entity's owner in the next round (a hop). Owners
 * record which transactions read and wrote each object.
 *
 * <p>If a transaction ends without any conflict, this run is kept as its real one, and it is said
 * to stand. For all others this run only finds their keys, and is undone. Transactions see each
 * other's uncommitted writes, so that keys which depend on a contended counter are still claimed by
 * one of them, and so are lent to their huddle.
 *
 * <p>Frames wait between two writes of compiled code, and undo copes with whatever others do
 * meanwhile. A fiber may wait inside a collection's method, whose undo holds only if the method
 * runs undisturbed. So an object in which a fiber waits is {@linkplain ObjectSlot#isClosed closed}
 * once it is both written and shared. Whoever comes to it stops, and is left to the huddle, where
 * that conflict would have sent it anyway.
 */
final class Reconnaissance implements StepExecutor.Scope<ObjectSlot> {
  /** What to do on coming to an object that is elsewhere. */
  enum Mode {
    HOP,
    /** Go on with a stand-in. An answer to a frame that is parked elsewhere still hops. */
    RUN_AHEAD,
    /** Likewise, but nothing hops any more. */
    LAST_RUN_AHEAD
  }

  /**
   * A continuation on this worker. Its target is null if it goes to a frame that is parked here.
   */
  private record Hop(
      int transaction,
      int tag,
      int deduplicator,
      boolean cannotStand,
      boolean isChain,
      int usedShares,
      ObjectSlot target) {}

  private record Ending(int tag, int deduplicator, Outcome outcome) {
    /** A read is undone like an abort, so that nothing unlogged can stay. */
    boolean keepsWrites() {
      return outcome instanceof Outcome.Committed && deduplicator != RequestDeduplicator.NONE;
    }
  }

  /** What a transaction has left on this worker, and the objects that it may be inside. */
  private record Parked(Runner.Parking parking, Set<ObjectSlot> entered) {}

  private record Dropout(int tag, Strike strike) {}

  private record Write(int transaction, ObjectSlot slot, int fromMark, int toMark) {}

  /**
   * In the decision to hop again, a transaction that follows a chain of references counts as this
   * many others. Stopping it early means another failed attempt, whereas others just go to a
   * huddle.
   */
  private static final int CHAIN_WEIGHT = 12;

  // The flags of a hop.
  private static final int CANNOT_STAND = 1;
  private static final int IS_CHAIN = 2;
  private static final int FLAG_BITS = 2;

  /** The rest of a hop's byte of flags says how much of a budget its objects have taken so far. */
  private static final int SHARES_IN_A_BUDGET = 1 << Byte.SIZE - FLAG_BITS;

  private final RoundOutbox outbox;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final RunAhead<ObjectSlot> runAhead;
  private final RequestKeyedClasses requestKeyedClasses;
  private final Budget budget;
  private final SchedulerCounters counters;
  private final Batch batch;
  private final Limits limits;
  private final boolean isUnderBudget;

  private Inbox arrivals = new Inbox();

  /** For each arrival, in the order that they came. Null for one that goes to a parked frame. */
  private final List<ObjectSlot> targets = new ArrayList<>();

  private final SlotRequests targetRequests;
  private final Int2ObjectMap<Parked> parkedByTag = new Int2ObjectOpenHashMap<>();
  private final List<Ending> endings = new ArrayList<>();
  private final List<Dropout> dropouts = new ArrayList<>();
  private List<Write> writes = new ArrayList<>();
  private Runner.Parking spareParking;
  private int sentCount;
  private int hopefulCount;
  private int chainCount;

  // The visit in progress. The hop is null during a start, which reaches no object.
  private Hop hop;
  private Mode mode = Mode.HOP;
  private boolean cannotStand;
  private int usedShares;
  private boolean hasMetClosed;
  private final List<ObjectSlot> entered = new ArrayList<>();

  /** {@code limits} are those of the budget for one request. */
  Reconnaissance(
      RoundOutbox outbox,
      StepExecutor executor,
      OwnedObjects owned,
      RunAhead<ObjectSlot> runAhead,
      RequestKeyedClasses requestKeyedClasses,
      Budget budget,
      SchedulerCounters counters,
      Batch batch,
      Limits limits) {
    this.outbox = outbox;
    this.executor = executor;
    this.owned = owned;
    this.runAhead = runAhead;
    this.requestKeyedClasses = requestKeyedClasses;
    this.budget = budget;
    this.counters = counters;
    this.batch = batch;
    this.limits = limits;
    isUnderBudget = !limits.equals(batch.limits());
    spareParking = executor.newParking();
    targetRequests = new SlotRequests(owned, this::foundTarget);
  }

  /**
   * Runs a workflow up to its first call to an entity. With only one worker every object is local,
   * so this is skipped and the transaction runs in the huddle.
   */
  void start(int tag, int deduplicator, Submission.Call call, boolean isChain) {
    if (outbox.workerCount() == 1) {
      return;
    } else if (tag >= outbox.workerCount() && budget.isSpent()) {
      dropouts.add(new Dropout(tag, Strike.NO_ROOM));
      return;
    }
    cannotStand = false;
    hasMetClosed = false;
    usedShares = 0;
    Outcome outcome = executor.start(this, spareParking, factsOf(tag), call);
    follow(tag, deduplicator, spareParking, outcome, isChain);
  }

  void receiveHop(ByteReader in, BatchOrder order) {
    int transaction = order.numberOf((int) in.readUnsigned());
    int arrival = targets.size();
    targets.add(null);
    boolean hasTarget = in.readBoolean();
    EntityType type = hasTarget ? executor.readType(in) : null;
    String key = hasTarget ? in.readString() : null;
    arrivals.add(transaction, in);
    in.readUnsigned();
    in.readByte();
    in.skip(in.readUnsigned());
    if (hasTarget) {
      targetRequests.add(type, key, arrival);
    } else {
      counters.increment(SchedulerCounter.RETURNS_RECEIVED);
    }
  }

  private void foundTarget(ObjectSlot target, int arrival) {
    targets.set(arrival, target);
    target.expect(arrivals.transactionOfArrival(arrival));
  }

  /** Runs the continuations that have arrived, the earliest first. */
  void runArrivals(Mode how, BatchOrder order) {
    mode = how;
    targetRequests.flush();
    arrivals.sort(order.size());
    List<ObjectSlot> wanted = new ArrayList<>(OwnedObjects.KEYS_IN_A_READ);
    for (int from = 0; from < arrivals.size(); from += OwnedObjects.KEYS_IN_A_READ) {
      int to = Math.min(arrivals.size(), from + OwnedObjects.KEYS_IN_A_READ);
      if (!budget.isSpent()) {
        wanted.clear();
        for (int number = from; number < to; number++) {
          if (targets.get(arrivals.arrivalOf(number)) instanceof ObjectSlot target) {
            wanted.add(target);
          }
        }
        owned.loadAll(wanted);
      }
      for (int number = from; number < to; number++) {
        int transaction = arrivals.transactionOf(number);
        ByteReader in = arrivals.openInTurn(number);
        int deduplicator = (int) in.readUnsigned();
        int flags = in.readByte();
        Hop next =
            new Hop(
                transaction,
                order.tagOf(transaction),
                deduplicator,
                (flags & CANNOT_STAND) != 0,
                (flags & IS_CHAIN) != 0,
                flags >> FLAG_BITS,
                targets.get(arrivals.arrivalOf(number)));
        visit(next, in.readBytes(), order);
      }
    }
    arrivals = new Inbox();
    targets.clear();
  }

  /**
   * How many continuations it has sent since the last call, and how many of those gain from further
   * hops: they may yet stand, or are known to follow a chain that running ahead cannot.
   */
  RoundCounts takeRoundCounts(int flags) {
    RoundCounts roundCounts =
        new RoundCounts(sentCount, hopefulCount + CHAIN_WEIGHT * chainCount, flags, 0, 0);
    counters.setContinuationsInFlight(sentCount);
    sentCount = 0;
    hopefulCount = 0;
    chainCount = 0;
    return roundCounts;
  }

  /**
   * Stops voting for more hops on behalf of conflict-free transactions, which can run ahead
   * instead. Those that follow chains still vote.
   */
  void hopOnlyForChains() {
    hopefulCount = 0;
  }

  void report(ConflictReport report, BatchOrder order) {
    endings.forEach(ending -> report.ended(order.numberOf(ending.tag), ending.keepsWrites()));
    dropouts.forEach(dropout -> report.struck(order.numberOf(dropout.tag), dropout.strike));
    discard();
  }

  /** Undoes every write but those of the transactions that stand. It may be called again. */
  void undoAllThatDoNotStand(Plan plan) {
    List<Write> kept = new ArrayList<>();
    for (Write write : writes.reversed()) {
      if (plan.keepsWrites(write.transaction)) {
        kept.add(write);
      } else {
        executor.undo().revert(write.fromMark, write.toMark);
      }
    }
    Collections.reverse(kept);
    writes = kept;
  }

  void sendOutcomes(Outcomes outcomes, BatchOrder order, Plan plan) {
    for (Ending ending : endings) {
      int transaction = order.numberOf(ending.tag);
      if (plan.stands(transaction)) {
        outcomes.send(transaction, ending.deduplicator, ending.outcome);
      }
    }
  }

  /**
   * Withdraws the outcomes of transactions that stood, and were then struck because a huddle
   * created a key that they had found absent.
   */
  void takeBackOutcomes(Outcomes outcomes, BatchOrder order, IntSet overruled) {
    for (Ending ending : endings) {
      int transaction = order.numberOf(ending.tag);
      if (overruled.contains(transaction)) {
        outcomes.takeBack(
            transaction,
            ending.deduplicator == RequestDeduplicator.NONE
                ? 0
                : OutcomeDigest.of(batch.firstPosition() + transaction, ending.outcome));
      }
    }
  }

  void commit(BatchOrder order, Plan plan) {
    for (Write write : writes) {
      if (write.slot.isInAHuddle()) {
        throw new IllegalStateException(
            write.slot + " was both changed by a transaction that stands, and lent");
      }
      write.slot.keepWrites();
      write.slot.setChanged(true);
    }
    for (Ending ending : endings) {
      counters.add(
          SchedulerCounter.UNCONTENDED_TRANSACTIONS,
          plan.stands(order.numberOf(ending.tag)) ? 1 : 0);
    }
  }

  /** Frees the frames that unfinished transactions have parked. */
  void discard() {
    parkedByTag.values().forEach(parked -> parked.parking.clear());
    parkedByTag.clear();
  }

  @Override
  public ObjectSlot enter(EntityType type, String key, boolean creates) {
    if (hop == null) {
      return null; // Transactions have no order yet.
    }
    if (creates) {
      requestKeyedClasses.creating(type, key, executor);
    }
    ObjectSlot slot = hop.target;
    if (slot == null || slot.type.number() != type.number() || !slot.key.equals(key)) {
      if (outbox.ownerOf(key) != outbox.self()
          || (cannotStand && mode != Mode.HOP && RunAhead.isUnknown(key))) {
        cannotStand |= mode != Mode.HOP;
        return mode == Mode.HOP ? null : runAhead.standIn(type, key, creates, 0, executor);
      }
      slot = owned.slot(type, key);
    }
    claim(slot, false);
    if (slot.isClosed()) {
      stopAt(slot);
      return null;
    }
    entered.add(slot);
    return owned.loaded(slot);
  }

  @Override
  public void wrote(ObjectSlot slot, int fromMark, int toMark) {
    if (slot.ownerIndex() == ObjectSlot.NOBODY) {
      slot.setChanged(true); // It is a stand-in.
    } else {
      claim(slot, true);
      slot.noteWritten();
      writes.add(new Write(hop.transaction, slot, fromMark, toMark));
    }
  }

  @Override
  public void returnedTo(ObjectSlot slot) {
    cannotStand |= hop != null && hop.deduplicator == RequestDeduplicator.NONE && slot.wasWritten();
  }

  @Override
  public boolean isUnderBudget() {
    return isUnderBudget;
  }

  @Override
  public long position(Facts facts) {
    cannotStand |= hop == null; // Transactions have no order yet.
    return batch.firstPosition() + (hop == null ? 0 : hop.transaction);
  }

  private void claim(ObjectSlot slot, boolean isWrite) {
    slot.claim(hop.transaction, isWrite);
    // Writers come after a read, so it matters only whether one of them has been here already.
    cannotStand |=
        hop.deduplicator == RequestDeduplicator.NONE && !isWrite
            ? slot.wasWritten()
            : slot.isContended();
  }

  /** It is not known what the transaction would have done there, so it claims all that it might. */
  private void stopAt(ObjectSlot closed) {
    claim(closed, hop.deduplicator != RequestDeduplicator.NONE);
    hasMetClosed = true;
  }

  /** A visit cannot be turned away from its target, nor from an object that it returns to. */
  private boolean mayResume(Parked parked) {
    if (hop.target != null) {
      claim(hop.target, false);
      if (hop.target.isClosed()) {
        stopAt(hop.target);
        return false;
      }
    }
    return parked == null || parked.entered.stream().noneMatch(ObjectSlot::isClosed);
  }

  private void visit(Hop next, byte[] message, BatchOrder order) {
    if (!order.isExemptFromBudgets(next.transaction)
        && (budget.isSpent() || !budget.canSendTo(order.originOf(next.transaction)))) {
      dropouts.add(new Dropout(next.tag, Strike.NO_ROOM));
      return;
    }
    Parked parked = parkedByTag.isEmpty() ? null : parkedByTag.get(next.tag);
    Runner.Parking parking = parked == null ? spareParking : parked.parking;
    hop = next;
    cannotStand = next.cannotStand;
    hasMetClosed = false;
    usedShares = next.usedShares;
    if (!mayResume(parked)) {
      hop = null;
      return;
    }
    Outcome outcome = executor.resume(this, parking, factsOf(next.tag), message);
    hop = null;
    cannotStand |= executor.needsOneStack(outcome);
    countEntered(next);
    budget.hold(owned.takeLoadedBytes());
    boolean hasGuessed = runAhead.isUsed();
    if (hasGuessed) {
      counters.increment(SchedulerCounter.RUN_AHEADS);
      runAhead.finish(
          (type, key, isWrite) -> Lender.sendClaim(outbox, next.tag, type.number(), key, isWrite));
    }
    boolean hasEnded = outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted;
    boolean willHuddle = hasEnded && cannotStand && next.deduplicator != RequestDeduplicator.NONE;
    if (requestKeyedClasses.endVisit(executor, willHuddle) instanceof EntityType type) {
      Lender.sendClaim(outbox, next.tag, type.number(), executor.lastRequestId(), true);
    }
    follow(next.tag, next.deduplicator, parking, outcome, next.isChain);
  }

  /**
   * A replay runs a transaction on one worker, so none may stand whose objects would not fit there.
   * The largest object of a visit counts as half a budget at most, since one of any size is free.
   */
  private void countEntered(Hop visited) {
    long bytes = 0;
    for (ObjectSlot slot : entered) {
      bytes += slot.memoryBytes();
    }
    if (visited.deduplicator == RequestDeduplicator.NONE) {
      return; // A read is never replayed.
    } else if (SHARES_IN_A_BUDGET * bytes >= budget.maxBytes()) {
      IntSummaryStatistics sizes =
          entered.stream().distinct().mapToInt(ObjectSlot::memoryBytes).summaryStatistics();
      bytes = sizes.getSum() - Math.max(0, sizes.getMax() - budget.maxBytes() / 2);
    }
    long shares = SHARES_IN_A_BUDGET * bytes / budget.maxBytes();
    cannotStand |= usedShares + shares >= SHARES_IN_A_BUDGET;
    usedShares = (int) Math.min(usedShares + shares, SHARES_IN_A_BUDGET - 1);
  }

  /** Sends the transaction on its way, or notes how it ended. */
  private void follow(
      int tag, int deduplicator, Runner.Parking parking, Outcome outcome, boolean isChain) {
    counters.increment(SchedulerCounter.VISITS);
    outbox.sendEarlyIfDue();
    keepParked(tag, parking);
    Runner.Usage usage = executor.usage();
    budget.hold(OwnedObjects.withRoomToStore(usage.allocatedBytes()));
    if (usage.exceededLimit() && isUnderBudget) {
      dropouts.add(new Dropout(tag, Strike.OVER_BUDGET));
      return;
    } else if (hasMetClosed) {
      return;
    }
    switch (outcome) {
      case Outcome.Call(EntityType type, String key, byte[] message) -> {
        ByteWriter out = outbox.to(outbox.ownerOf(key), MessageKind.HOP).writeUnsigned(tag);
        out.writeBoolean(true).writeUnsigned(type.number()).writeString(key);
        finishHop(out, deduplicator, message, isChain);
      }
      case Outcome.Return(int worker, byte[] message) -> {
        if (mode != Mode.LAST_RUN_AHEAD) {
          ByteWriter out =
              outbox.to(worker, MessageKind.HOP).writeUnsigned(tag).writeBoolean(false);
          finishHop(out, deduplicator, message, isChain);
        }
      }
      case Outcome.Committed _, Outcome.Aborted _ -> {
        if (!cannotStand) {
          budget.send(tag % outbox.workerCount(), OutcomeDigest.bodyOf(outcome).length);
          endings.add(new Ending(tag, deduplicator, outcome));
        }
      }
      case Outcome.Stranded _ ->
          throw new IllegalStateException("an answer came for a frame that is not parked here");
    }
  }

  private void keepParked(int tag, Runner.Parking parking) {
    if (!parking.isEmpty()) {
      if (parking == spareParking) {
        parkedByTag.put(tag, new Parked(parking, new HashSet<>()));
        spareParking = executor.newParking();
      }
      Set<ObjectSlot> inside = parkedByTag.get(tag).entered;
      inside.addAll(entered);
      if (parking.hasFiber()) {
        inside.forEach(ObjectSlot::noteFiber);
      }
    }
    entered.clear();
  }

  private void finishHop(ByteWriter out, int deduplicator, byte[] message, boolean isChain) {
    sentCount++;
    chainCount += isChain ? 1 : 0;
    hopefulCount += isChain || cannotStand ? 0 : 1;
    budget.hold(message.length);
    counters.increment(SchedulerCounter.CONTINUATIONS_SENT);
    counters.add(SchedulerCounter.CONTINUATION_BYTES_SENT, message.length);
    out.writeUnsigned(deduplicator)
        .writeByte(
            (cannotStand ? CANNOT_STAND : 0) | (isChain ? IS_CHAIN : 0) | usedShares << FLAG_BITS)
        .writeBytes(message);
  }

  /**
   * A transaction starts before its position is known, so it gets a negative one, which only has to
   * differ from those of the others.
   */
  private Facts factsOf(int tag) {
    return batch.factsAt(-1L - tag, limits);
  }
}
