package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.run.RunAhead;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.ParallelEncoder;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.Strike;
import baton.engine.schedule.rehearsal.RehearsalResult;
import baton.engine.settings.Tuning;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Runs, on one worker (the host), the conflicting transactions that the plan has assigned to it.
 * They run one after another in the batch's order, each from start to end, on objects that the host
 * owns or has borrowed. No step waits for the network, which is what lets a hot object take
 * thousands of transactions in one batch.
 *
 * <p>A transaction that needs an object which is not here continues with stand-ins, to find the
 * rest of its keys. It is then undone and deferred to a later batch, and the others go on.
 *
 * <p>The key of a new entity may depend on a contended counter, and so cannot always be claimed in
 * advance. A constructor may therefore assume that a key which was not lent is absent. The key's
 * owner checks that afterwards, in {@link WriteBacks}.
 */
final class Huddle implements StepExecutor.Scope<ObjectSlot> {
  private record Call(int transaction, Submission.Call call, RehearsalResult rehearsed) {}

  /**
   * A transaction that has run, with what is needed to undo it: its range of the undo log, and the
   * length of {@code writes} before it.
   */
  private record Finished(
      int transaction, long digest, int journalMark, int journalEnd, int writeCount) {}

  /** A rehearsed value has been put in place of the whole object. */
  private record Replacement(int transaction, ObjectSlot slot, ValueSlot.Value replaced) {}

  private record Assumption(int transaction, ObjectSlot slot) {}

  private final RoundOutbox outbox;
  private final BatchOrder order;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final LoanCache kept;
  private final RunAhead<ObjectSlot> runAhead;
  private final Predicate<ObjectSlot> isReserved;
  private final Budget budget;
  private final SchedulerCounters counters;
  private final BatchPart.Writer log;
  private final Outcomes outcomes;

  private final Loans loans;

  private final List<Call> rehearsedCalls = new ArrayList<>();
  private final Inbox otherCalls = new Inbox();
  private final SlotTable<ObjectSlot> assumed = new SlotTable<>();
  private final List<Finished> finished = new ArrayList<>();

  /** The slots that committed transactions wrote, in order, with repeats. */
  private final List<ObjectSlot> writes = new ArrayList<>();

  private final List<Replacement> replacements = new ArrayList<>();

  /** The slots that are marked as changed, each once. */
  private final List<ObjectSlot> changed = new ArrayList<>();

  private final List<Assumption> assumptions = new ArrayList<>();

  // The transaction in progress.
  private final List<ObjectSlot> touched = new ArrayList<>();
  private int transaction;
  private boolean isRead;
  private boolean hasMissed;
  private boolean isUnderBudget;

  // Of the first few that it has touched. An object's size is known once it has been decoded.
  private int measuredCount;
  private long measuredBytes;
  private long largestBytes;

  Huddle(
      RoundOutbox outbox,
      BatchOrder order,
      StepExecutor executor,
      OwnedObjects owned,
      LoanCache kept,
      Loans loans,
      RunAhead<ObjectSlot> runAhead,
      Predicate<ObjectSlot> isReserved,
      Budget budget,
      SchedulerCounters counters,
      BatchPart.Writer log,
      Outcomes outcomes) {
    this.outcomes = outcomes;
    this.outbox = outbox;
    this.order = order;
    this.executor = executor;
    this.owned = owned;
    this.kept = kept;
    this.loans = loans;
    this.runAhead = runAhead;
    this.isReserved = isReserved;
    this.budget = budget;
    this.counters = counters;
    this.log = log;
  }

  /** {@code rehearsed} may be null. */
  static void sendCall(
      RoundOutbox outbox,
      int host,
      int transaction,
      Submission.Call call,
      RehearsalResult rehearsed) {
    ByteWriter out = outbox.to(host, MessageKind.CALL).writeUnsigned(transaction);
    out.writeBoolean(rehearsed != null).writeString(call.requestId()).writeBytes(call.call());
    if (rehearsed != null) {
      rehearsed.writeTo(out);
    }
  }

  void receiveCall(ByteReader in) {
    int number = (int) in.readUnsigned();
    if (in.readBoolean()) {
      rehearsedCalls.add(new Call(number, readCall(in), RehearsalResult.readFrom(in, executor)));
    } else {
      otherCalls.add(number, in);
      in.skipString();
      in.skip(in.readUnsigned());
    }
  }

  private static Submission.Call readCall(ByteReader in) {
    return new Submission.Call(in.readString(), in.readBytes());
  }

  /**
   * Logs the keys of the cached loans that the last batch used, as a guess at those that this one
   * will. That is done before the huddle runs, because whatever is logged after it delays the
   * replies.
   */
  void logLikelyKeys() {
    if (!otherCalls.isEmpty()) {
      kept.logThoseOfLastBatch(copy -> log.addKey(outbox.self(), copy.type.number(), copy.key));
    }
  }

  /** Runs all of this host's transactions in order. Rehearsed ones are first in every batch. */
  void run(Batch batch, Tuning tuning) {
    loans.sort(order.size());
    rehearsedCalls.sort(Comparator.comparingInt(Call::transaction));
    long turnsLeft = tuning.maxRepeatedTurns();
    for (Call call : rehearsedCalls) {
      loans.begin(call.transaction);
      turnsLeft -= runRehearsed(call, batch, turnsLeft, tuning.maxRepeatedTurns());
    }
    rehearsedCalls.clear();
    Limits limits = tuning.budgetWithin(batch.limits());
    budget.startClock(tuning.budgetMillis() * 1_000_000L);
    otherCalls.sort(order.size());
    for (int i = 0; i < otherCalls.size(); i++) {
      int next = otherCalls.transactionOf(i);
      if (order.isExemptFromBudgets(next)
          || (!budget.isSpent() && budget.canSendTo(order.originOf(next)))) {
        loans.begin(next);
        execute(new Call(next, readCall(otherCalls.openInTurn(i)), null), batch, limits);
      } else {
        strike(next, Strike.NO_ROOM, Footprint.EMPTY);
      }
    }
    budget.stopClock();
  }

  boolean hasAssumed() {
    return !assumptions.isEmpty();
  }

  /** Sends the changed objects that have not gone back yet. */
  void writeBack(ParallelEncoder encoder) {
    List<ObjectSlot> copies = changed.stream().filter(ObjectSlot::isBorrowed).toList();
    encoder.encodeAll(copies);
    for (Assumption assumption : assumptions) {
      ObjectSlot slot = assumption.slot;
      WriteBacks.sendAssumption(
          outbox,
          assumption.transaction,
          slot,
          slot.isChanged() ? executor.encode(slot) : ValueSlot.ABSENT);
      slot.setChanged(false);
    }
    for (ObjectSlot slot : copies) {
      if (slot.isChanged()) {
        sendBack(slot);
        outbox.sendEarlyIfDue();
      }
    }
  }

  private void sendBack(ObjectSlot copy) {
    WriteBacks.sendWriteBack(outbox, copy, executor.encode(copy));
    copy.setChanged(false);
    copy.setReturn(ObjectSlot.Return.AGAIN);
  }

  /**
   * Marks the objects that the last transaction wrote as changed, and at once sends back those that
   * no other transaction has claimed.
   */
  private void keepWritesFrom(int writeCount) {
    int changedCount = changed.size();
    for (int i = writeCount; i < writes.size(); i++) {
      markAsChanged(writes.get(i));
    }
    for (int i = changed.size() - 1; i >= changedCount; i--) {
      if (changed.get(i).whenReturned() == ObjectSlot.Return.AT_FIRST_WRITE) {
        sendBack(changed.get(i));
        changed.set(i, changed.getLast());
        changed.removeLast();
      }
    }
  }

  private void markAsChanged(ObjectSlot slot) {
    if (!slot.isChanged()) {
      slot.setChanged(true);
      changed.add(slot);
    }
  }

  /**
   * Undoes the first transaction that wrongly assumed a key to be absent, and all after it, which
   * may have seen it. The owners forget all that this host has sent, so {@link #writeBack} must
   * follow.
   */
  void strikeFromFirstOf(IntSet wrong) {
    int first = 0;
    while (first < finished.size() && !wrong.contains(finished.get(first).transaction)) {
      first++;
    }
    while (finished.size() > first) {
      Finished last = finished.removeLast();
      executor.undo().revert(last.journalMark, last.journalEnd);
      while (!replacements.isEmpty() && replacements.getLast().transaction == last.transaction) {
        Replacement replacement = replacements.removeLast();
        replacement.slot.restore(replacement.replaced);
      }
      List<ObjectSlot> undone = writes.subList(last.writeCount, writes.size());
      undone.forEach(ObjectSlot::keepWrites);
      undone.clear();
      outcomes.takeBack(last.transaction, last.digest);
      ByteWriter keys = new ByteWriter(0);
      while (!assumptions.isEmpty() && assumptions.getLast().transaction == last.transaction) {
        ObjectSlot slot = assumptions.removeLast().slot;
        Footprint.add(keys, slot.type.number(), slot.key, true);
      }
      strike(
          last.transaction,
          wrong.contains(last.transaction) ? Strike.WRONG_ASSUMPTION : Strike.COLLATERAL,
          keys.toByteArray());
    }
    changed.forEach(slot -> slot.setChanged(false));
    changed.clear();
    for (ObjectSlot slot : writes) {
      slot.setReturn(ObjectSlot.Return.AFTER_THE_HUDDLE);
      markAsChanged(slot);
    }
  }

  @Override
  public ObjectSlot enter(EntityType type, String key, boolean creates) {
    if (isOversized()) {
      return null;
    }
    ObjectSlot slot =
        hasMissed && RunAhead.isUnknown(key) ? null : reach(type, key, creates && !hasMissed);
    if (slot == null) {
      hasMissed = true;
      return runAhead.standIn(type, key, creates, touched.size(), executor);
    }
    return slot;
  }

  @Override
  public void wrote(ObjectSlot slot, int fromMark, int toMark) {
    if (slot.hasAccessRule()) {
      hasMissed |= !slot.isWritableBy(transaction);
      writes.add(slot);
    } else {
      slot.setChanged(true); // It is a stand-in.
    }
  }

  @Override
  public boolean isUnderBudget() {
    return isUnderBudget;
  }

  /**
   * Whether the running transaction has used more objects than a replay could hold at once. Those
   * that were cached count too, since a replay has no cache.
   */
  private boolean isOversized() {
    while (measuredCount < touched.size()) {
      int bytes = touched.get(measuredCount++).memoryBytes();
      measuredBytes += bytes;
      largestBytes = Math.max(largestBytes, bytes);
    }
    return measuredBytes - largestBytes > budget.maxRequestBytes();
  }

  /** Returns null unless the running transaction may read that object here. */
  private ObjectSlot reach(EntityType type, String key, boolean mayAssume) {
    ObjectSlot slot = loans.findOwn(type, key);
    if (slot == null) {
      slot = findShared(type, key, mayAssume);
    }
    if (slot == null || !slot.isReadableBy(transaction)) {
      return null;
    } else if (slot.lastUser() != transaction) {
      if (!isRead && !slot.isNeededInReplay()) {
        slot.noteNeededInReplay();
        if (!slot.isLogged()) {
          log.addKey(outbox.self(), type.number(), key);
        }
      }
      slot.use(transaction);
      touched.add(slot);
    }
    return slot;
  }

  private ObjectSlot findShared(EntityType type, String key, boolean mayAssume) {
    int hash = SlotTable.hashOf(type, key);
    if (kept.find(type, key, hash) instanceof ObjectSlot copy) {
      return copy;
    } else if (outbox.ownerOf(key) == outbox.self()) {
      return reachOwn(type, key, hash);
    } else if (loans.find(type, key, hash) instanceof ObjectSlot copy) {
      return copy;
    }
    ObjectSlot slot = assumed.find(type, key, hash);
    if (mayAssume && (slot == null || !slot.hasAccessRule())) {
      return assumeAbsent(
          slot == null ? assumed.add(ObjectSlot.borrowed(type, key, ValueSlot.ABSENT)) : slot);
    }
    return slot;
  }

  /**
   * An object that nobody has claimed, and that no other host keeps, is free for its owner to use.
   */
  private ObjectSlot reachOwn(EntityType type, String key, int hash) {
    ObjectSlot slot = owned.slot(type, key, hash);
    if (!slot.hasAccessRule() && slot.keeper() == ObjectSlot.NOBODY) {
      slot.allow(ObjectSlot.NEVER, isReserved.test(slot) ? ObjectSlot.NEVER : 0);
    }
    return slot.isReadableBy(transaction) ? owned.loaded(slot) : null;
  }

  private ObjectSlot assumeAbsent(ObjectSlot slot) {
    slot.allow(ObjectSlot.NEVER, 0);
    assumptions.add(new Assumption(transaction, slot));
    counters.increment(SchedulerCounter.ASSUMED_ABSENCES);
    return slot;
  }

  private void begin(Call call) {
    transaction = call.transaction;
    isRead = call.call.isRead();
    hasMissed = false;
    touched.clear();
    measuredCount = 0;
    measuredBytes = 0;
    largestBytes = 0;
  }

  private void execute(Call call, Batch batch, Limits limits) {
    begin(call);
    isUnderBudget = !limits.equals(batch.limits());
    counters.increment(SchedulerCounter.HUDDLE_RUNS);
    counters.increment(SchedulerCounter.VISITS);
    Undo undo = executor.undo();
    int journalMark = undo.mark();
    int writeCount = writes.size();
    Outcome outcome =
        executor.runOnce(
            this, batch.factsAt(batch.firstPosition() + transaction, limits), call.call);
    Runner.Usage usage = executor.usage();
    budget.hold(OwnedObjects.withRoomToStore(usage.allocatedBytes()) + owned.takeLoadedBytes());
    boolean isOverBudget = (usage.exceededLimit() && isUnderBudget) || isOversized();
    if (hasMissed || isOverBudget) {
      byte[] found = footprint(writes.subList(writeCount, writes.size()));
      // With stand-ins, a rehearsed request's work says nothing about its real run.
      boolean isTooLong = isOverBudget && !(hasMissed && call.rehearsed != null);
      strike(
          transaction,
          isTooLong ? Strike.OVER_BUDGET : Strike.MISS,
          isTooLong ? Footprint.EMPTY : found);
      undoRunning(journalMark, writeCount);
      while (!assumptions.isEmpty() && assumptions.getLast().transaction == transaction) {
        assumptions.removeLast().slot.forgetAccessRule();
      }
      return;
    }
    boolean isUndone = isRead || outcome instanceof Outcome.Aborted;
    if (isUndone) {
      undoRunning(journalMark, writeCount);
    }
    for (int i = writeCount; i < writes.size(); i++) {
      writes.get(i).keepWrites();
    }
    finish(call, outcome, journalMark, isUndone ? journalMark : undo.mark(), writeCount);
  }

  private void undoRunning(int journalMark, int writeCount) {
    executor.undo().revert(journalMark, executor.undo().mark());
    writes.subList(writeCount, writes.size()).clear();
  }

  private void finish(Call call, Outcome outcome, int journalMark, int journalEnd, int writeCount) {
    String requestId = call.call.requestId();
    keepWritesFrom(writeCount);
    budget.send(order.originOf(transaction), OutcomeDigest.bodyOf(outcome).length);
    long digest =
        outcomes.send(
            transaction, isRead ? RequestDeduplicator.NONE : outbox.ownerOf(requestId), outcome);
    finished.add(new Finished(transaction, digest, journalMark, journalEnd, writeCount));
    outbox.sendEarlyIfDue();
  }

  /**
   * Uses the result of the call's rehearsal if all that it read is unchanged, and otherwise runs
   * the call again or strikes it. Returns the turns spent, counting one for each byte of state that
   * was traversed.
   */
  private long runRehearsed(Call call, Batch batch, long turnsLeft, long maxTurns) {
    begin(call);
    RehearsalResult result = call.rehearsed;
    if (isStillRight(result, batch)) {
      int writeCount = writes.size();
      for (RehearsalResult.Access access : result.accesses()) {
        if (access.after() != null) {
          ObjectSlot slot = reach(access.type(), access.key(), false);
          replacements.add(new Replacement(transaction, slot, slot.replace(access.after())));
          writes.add(slot);
        }
      }
      counters.increment(SchedulerCounter.REHEARSED_RESULTS_USED);
      budget.hold(result.sizeBytes());
      int journalMark = executor.undo().mark();
      finish(call, result.outcome(), journalMark, journalMark, writeCount);
      return 0;
    } else if (result.isOversized() || result.turns() > maxTurns) {
      strike(transaction, Strike.OVER_BUDGET, Footprint.EMPTY);
      return 0;
    } else if (result.turns() > turnsLeft || (transaction > 0 && !budget.hasMemory())) {
      strike(transaction, Strike.NO_ROOM, Footprint.EMPTY);
      return 0;
    }
    touched.forEach(slot -> slot.use(ObjectSlot.NEVER)); // So that the run notes them again.
    execute(
        call, batch, batch.limits().withLoopTurns(Math.min(batch.limits().loopTurns(), maxTurns)));
    return executor.usage().turns() + executor.usage().walkedBytes();
  }

  private boolean isStillRight(RehearsalResult result, Batch batch) {
    if (!result.assumed(batch.factsAt(batch.firstPosition() + transaction))) {
      return false;
    }
    for (RehearsalResult.Access access : result.accesses()) {
      ObjectSlot slot = reach(access.type(), access.key(), false);
      if (slot == null
          || (access.after() != null && !slot.isWritableBy(transaction))
          || !ValueSlot.isSameValue(executor.encode(slot), access.before())) {
        return false;
      }
    }
    return true;
  }

  /** Encodes the keys that the running transaction used or lacked, and drops its stand-ins. */
  private byte[] footprint(List<ObjectSlot> written) {
    Set<ObjectSlot> writtenSet = new HashSet<>(written);
    ByteWriter out = new ByteWriter();
    if (runAhead.hasMetChain()) {
      Footprint.markAsChain(out);
    }
    touched.forEach(
        slot -> Footprint.add(out, slot.type.number(), slot.key, writtenSet.contains(slot)));
    counters.add(SchedulerCounter.RUN_AHEADS, runAhead.isUsed() ? 1 : 0);
    runAhead.finish((type, key, isWrite) -> Footprint.add(out, type.number(), key, isWrite));
    budget.send(order.originOf(transaction), out.size());
    return out.toByteArray();
  }

  private void strike(int struck, Strike strike, byte[] found) {
    SubBatch.sendStrike(outbox, order, struck, strike, found);
  }
}
