package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.WriteDigest;
import baton.engine.run.Growth;
import baton.engine.run.ImposedAborts;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.Stamps;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one request at its position, from start to end. It goes on among placeholders if it lacks an
 * object, to find its other keys at once. Only afterwards is it known what it wrote, so the rules
 * are checked then, and a run that breaks one is undone.
 */
final class HostRun {
  /** How a run ended. Only a finished one has any effect. */
  enum Verdict {
    FINISHED,
    /** An older, overdue request has pinned what it used. */
    BARRED,
    /** It met an object that a later position has used. */
    LATE,
    /** It lacked an object, or had only a copy of one that it wrote. */
    MISSING,
    /** It exceeded the budget, and belongs on a slow host. */
    HEAVY
  }

  private static final int MAX_WRITE_SCORE = 16;

  /** A smaller budget is no limit that an application could be held to, so it aborts nothing. */
  private static final long MIN_BINDING_BYTES = 1 << 20;

  private final ActorContext context;
  private final boolean isSlow;
  private final Limits limits;
  private final boolean isUnderBudget;
  private final long roomBytes;
  private final StepExecutor executor;
  private final Residents residents;
  private final ResidentPolicy policy;
  private final UnsavedWrites unsaved;
  private final SchedulerCounters counters;
  private final RunAhead<HostedSlot> placeholders;
  private final Contention contention;
  private final DigestBudget digestBudget;
  private final Scope scope = new Scope();
  private final ByteWriter scratch = new ByteWriter();

  /**
   * By class, above zero if its residents are mostly written. A run may end in a placeholder before
   * it writes, and a copy would then cost another strike.
   */
  private final int[] writeScores;

  private long settledPosition;
  private boolean allowsHeavy = true;

  /** What runs have decoded and allocated since it was last taken. */
  private long addedBytes;

  /** Null unless the last run was a rehearsal whose writes wait for a position. */
  private Outcome rehearsed;

  // The run in progress, or else the last.
  private final List<HostedSlot> touched = new ArrayList<>();
  private final List<Need> lacked = new ArrayList<>();
  private long runCount;
  private Parcel parcel;
  private HostedSlot lastResident;
  private Facts facts;
  private int epoch;
  private boolean hasReadPosition;
  private Growth growth;
  private boolean hasMissed;
  private boolean keepsWrites;
  private boolean isRefused;
  private boolean isOversized;
  private long touchedBytes;
  private long largestBytes;

  /** Of the touched objects that were fetched, and that no request has used yet. */
  private long fetchedBytes;

  HostRun(
      ActorContext context,
      boolean isSlow,
      StepExecutor executor,
      Residents residents,
      ResidentPolicy policy,
      UnsavedWrites unsaved,
      SchedulerCounters counters) {
    this.context = context;
    this.isSlow = isSlow;
    this.executor = executor;
    this.residents = residents;
    this.policy = policy;
    this.unsaved = unsaved;
    this.counters = counters;
    limits = isSlow ? context.first().limits() : context.budget();
    isUnderBudget = !limits.equals(context.first().limits());
    contention = new Contention(context.program());
    digestBudget = new DigestBudget(context.tuning());
    roomBytes = context.budgets().budgetBytes();
    writeScores = new int[context.types().count()];
    placeholders = new RunAhead<>(context.types().count(), HostedSlot::new);
  }

  Contention contention() {
    return contention;
  }

  void settled(long position) {
    settledPosition = position;
  }

  void allowHeavy(boolean allowed) {
    allowsHeavy = allowed;
  }

  boolean allowsHeavy() {
    return allowsHeavy;
  }

  void offerSample(Loan loan) {
    placeholders.offerSample(loan.type(), loan.stored());
  }

  long takeAddedBytes() {
    long taken = addedBytes;
    addedBytes = 0;
    return taken;
  }

  /**
   * Runs a request before it has a position, so that a long run holds up no snapshot. If that
   * finishes, the next call must be {@link #run} for the same request, and its objects must stay
   * until then. That takes the outcome over, unless it depended on the time or the position.
   */
  Verdict rehearse(Parcel next, long timeMillis) {
    begin(next, context.provisionalFacts(next.join.age(), timeMillis, limits));
    Need first = parcel.firstKey;
    HostedSlot record = first == null ? null : reach(first.type(), first.key());
    if (first != null && record == null) {
      lacked.add(first);
      return Verdict.MISSING;
    } else if (record != null && !record.isKnownAbsent()) {
      return Verdict.FINISHED;
    }
    Outcome outcome = execute((Submission.Call) parcel.join.submission(), record);
    parcel.needsPosition = dependsOnItsPlace();
    Verdict verdict = judge(outcome, false);
    if (verdict == Verdict.FINISHED && !parcel.needsPosition) {
      rehearsed = outcome;
    } else {
      undo();
      countMemory(false);
      executor.undo().clear();
    }
    return verdict;
  }

  boolean awaitsPosition() {
    return rehearsed != null;
  }

  Verdict run(Parcel next, HostBatch batch, long position) {
    epoch = batch.epoch;
    if (rehearsed == null) {
      begin(next, batch.batch.factsAt(position, limits));
    } else {
      require(next == parcel, "nothing runs between a rehearsal and its position", next);
      facts = batch.batch.factsAt(position, limits);
    }
    Submission submission = parcel.join.submission();
    HostedSlot first = null;
    SubmissionReply reply = null;
    if (parcel.firstKey != null) {
      first = reach(parcel.firstKey.type(), parcel.firstKey.key());
      if (first == null) {
        lacked.add(parcel.firstKey);
        return Verdict.MISSING;
      }
      reply =
          RequestRules.replyWithoutRun(
              submission,
              parcel.join.fingerprint(),
              context.fingerprintKey(),
              executor.encode(first),
              batch.batch,
              position);
    }
    Outcome outcome = null;
    if (reply == null) {
      outcome = rehearsed != null ? rehearsed : execute((Submission.Call) submission, first);
    } else if (rehearsed != null) { // Its ID has expired meanwhile.
      keepsWrites = false;
      first.setChanged(false);
    }
    rehearsed = null;
    Verdict verdict = judge(outcome, true);
    if (verdict != Verdict.FINISHED || !keepsWrites) {
      undo();
    }
    countMemory(verdict == Verdict.FINISHED);
    if (verdict == Verdict.FINISHED && outcome == null) {
      counters.incrementIf(reply.position() != position, SchedulerCounter.DUPLICATE_REQUESTS);
      parcel.reply = reply;
      stampAll(batch, null);
    } else if (verdict == Verdict.FINISHED) {
      finish((Submission.Call) submission, outcome, batch, first);
    }
    executor.undo().clear();
    return verdict;
  }

  /** Call it when the batch closes or pauses. */
  void endChanges(HostBatch batch) {
    batch.writes.endResidentChanges(executor);
  }

  /** How many objects the last run used or lacked. */
  int findingCount() {
    return touched.size() + lacked.size();
  }

  /** What the last run lacked, in order. All but the first are guesses. */
  List<Need> lacked() {
    return lacked;
  }

  /** Others may use them between its runs. */
  RunAhead<HostedSlot> placeholders() {
    return placeholders;
  }

  Facts facts() {
    return facts;
  }

  boolean hasUsed(HostedSlot slot) {
    return slot.lastRun == runCount;
  }

  /** Of the largest object that the last run used. */
  long largestBytes() {
    return Math.max(largestBytes, touched.isEmpty() ? 0 : touched.getLast().memoryBytes());
  }

  /** Forgets what the last run found after the first object that it lacked. */
  void forgetGuesses() {
    if (!lacked.isEmpty()) {
      lacked.subList(1, lacked.size()).clear();
    }
  }

  /** Pins what the last run used and lacked, but for the luggage that the request still has. */
  void pinFindings() {
    boolean mayWrite = !parcel.join.submission().isRead();
    parcel.lastRun = runCount;
    for (HostedSlot slot : touched) {
      if (slot.residence != null) {
        ObjectPin.of(parcel, slot, mayWrite && slot.isChanged()).sureInRun = runCount;
        if (slot.residence.isBusy && (parcel.anchor == null || !parcel.anchor.allows(false))) {
          parcel.anchorAt(slot);
        }
      }
    }
    for (int i = 0; i < lacked.size(); i++) {
      Need need = lacked.get(i);
      HostedSlot slot = residents.open(need.type(), need.key());
      if (slot.residence.pins.isEmpty()) {
        policy.missed(slot);
      }
      ObjectPin pin = ObjectPin.of(parcel, slot, mayWrite && need.writes());
      pin.sureInRun = i == 0 ? runCount : pin.sureInRun;
      pin.lackedInRun = runCount;
    }
  }

  /**
   * Whether an older request also waits for the first object that the last run lacked. Call it once
   * the findings are pinned.
   */
  boolean isBehindAnother() {
    return firstLacked() instanceof HostedSlot slot && slot.residence.isPinnedByOlderThan(parcel);
  }

  /** Returns null if the last run lacked nothing. Call it once the findings are pinned. */
  HostedSlot firstLacked() {
    return lacked.isEmpty()
        ? null
        : residents.findEvenIfMissing(lacked.getFirst().type(), lacked.getFirst().key());
  }

  private void begin(Parcel next, Facts given) {
    parcel = next;
    facts = given;
    runCount++;
    lastResident = null;
    touched.clear();
    lacked.clear();
    growth = isSlow ? new Growth(executor, ImposedAborts.maxGrownBytes(facts, roomBytes)) : null;
    hasMissed = false;
    hasReadPosition = false;
    keepsWrites = false;
    isRefused = false;
    isOversized = false;
    touchedBytes = 0;
    fetchedBytes = 0;
    largestBytes = 0;
  }

  private Outcome execute(Submission.Call call, HostedSlot record) {
    if (record != null) {
      record.setChanged(true);
    }
    counters.increment(SchedulerCounter.VISITS);
    Outcome outcome = executor.runOnce(scope, facts, call);
    if (hasMissed) {
      placeholders.finish(
          (type, key, writes) -> {
            if (lacked.isEmpty() || !RunAhead.isDerivedFromUnknown(key)) {
              lacked.add(new Need(type, key, writes || writeScores[type.number()] > 0));
            }
          });
    } else if (isSlow && !isRefused && imposedAbort() instanceof Outcome imposed) {
      boolean mayAbort = roomBytes >= MIN_BINDING_BYTES && !context.peers().lacksLargestWorker();
      isRefused = !mayAbort && context.peers().largerHost().isEmpty();
      parcel.isImposed = !isRefused;
      counters.incrementIf(isOversized, SchedulerCounter.OVERSIZED_REQUESTS);
      return imposed;
    }
    // If others had filled the heap, the request may well fit another time.
    isRefused |= isSlow && executor.foundHeapFull();
    parcel.isImposed = false;
    keepsWrites = outcome instanceof Outcome.Committed && !call.isRead();
    if (keepsWrites && !hasMissed && firstUnstorable() instanceof HostedSlot unstorable) {
      keepsWrites = false;
      parcel.isImposed = true;
      return ImposedAborts.unstorable(unstorable);
    }
    if (isSlow
        && keepsWrites
        && !hasMissed
        && OwnerLoads.isAnyTooLarge(context, executor, touched)) {
      // It gets no abort, since it may fit once a worker that is away owns its share again.
      counters.increment(SchedulerCounter.OVERSIZED_REQUESTS);
      isRefused = true;
      keepsWrites = false;
    }
    return outcome;
  }

  /** Returns null if the run has left every entity of a suspect class fit to be stored. */
  private HostedSlot firstUnstorable() {
    for (int i = 0; i < touched.size() && !context.suspectTypes().isEmpty(); i++) {
      HostedSlot slot = touched.get(i);
      if (slot.isChanged() && context.isSuspect(slot.type) && !executor.isStorable(slot)) {
        return slot;
      }
    }
    return null;
  }

  boolean dependsOnItsPlace() {
    return hasReadPosition || executor.usage().readTime();
  }

  /** Counts the memory that the run has added. A request that will wait keeps little of that. */
  private void countMemory(boolean hasFinished) {
    long decodedBytes = executor.takeDecodedBytes();
    addedBytes += decodedBytes + executor.usage().allocatedBytes();
    for (int i = 0; i < touched.size(); i++) {
      HostedSlot slot = touched.get(i);
      if (slot.residence != null) {
        if (hasFinished && !isSlow) { // A slow host saves at once, which gives the exact size.
          executor.measureGrowth(slot);
        }
        residents.recount(slot);
      } else if (!hasFinished && decodedBytes > 0) {
        slot.dropDecoded();
      }
    }
  }

  private Outcome imposedAbort() {
    long maxWalkedBytes = scope.maxWalkedBytes(facts);
    if (isOversized) {
      return ImposedAborts.oversized(roomBytes);
    } else if (executor.foundHeapFull()) {
      undo();
      executor.undo().clear();
      return executor.hadFilledHeap() ? ImposedAborts.filledHeap() : null;
    }
    return executor.usage().walkedBytes() > maxWalkedBytes
        ? ImposedAborts.searchedTooMuch(maxWalkedBytes)
        : null;
  }

  /** The outcome is null if the request did not need to run. */
  private Verdict judge(Outcome outcome, boolean hasPosition) {
    boolean isLate = false;
    boolean needsUpgrade = false;
    for (int i = 0; i < touched.size(); i++) {
      HostedSlot slot = touched.get(i);
      require(slot.allows(false), "an object stays until its run is judged", slot);
      boolean writes = isWritten(slot);
      if (slot.residence != null && isBarred(slot, writes)) {
        return Verdict.BARRED;
      }
      // Luggage was taken before the seal, but it may have been used at a reserved position.
      isLate |= !mayRead(slot) || (writes && !mayWrite(slot));
      needsUpgrade |= writes && isCopy(slot);
    }
    counters.incrementIf(needsUpgrade, SchedulerCounter.COPY_UPGRADES);
    if (isLate && hasPosition) {
      return Verdict.LATE;
    } else if (hasMissed || needsUpgrade) {
      return Verdict.MISSING;
    }
    boolean isHeavy =
        isSlow ? parcel.isImposed && context.peers().largerHost().isPresent() : isOverBudget();
    return outcome != null && isHeavy ? Verdict.HEAVY : Verdict.FINISHED;
  }

  /** An abort still writes its ID's record. */
  private boolean isWritten(HostedSlot slot) {
    return slot.isChanged() && (keepsWrites || context.types().isRecord(slot.type));
  }

  private boolean isBarred(HostedSlot slot, boolean writes) {
    return slot.residence.barrierTo(parcel, writes) != null;
  }

  private boolean mayRead(HostedSlot slot) {
    return Stamps.allowRead(slot.written, facts.position());
  }

  private boolean mayWrite(HostedSlot slot) {
    return Stamps.allowWrite(slot.used, facts.position());
  }

  private static boolean isCopy(HostedSlot slot) {
    return slot.access == HostedSlot.Access.COPY;
  }

  private boolean isOverBudget() {
    return isOversized || (isUnderBudget && executor.usage().exceededLimit());
  }

  private void undo() {
    executor.undo().revert(0, executor.undo().savepoint());
  }

  /** {@code record} is that of its ID, or null for a read. */
  private void finish(Submission.Call call, Outcome outcome, HostBatch batch, HostedSlot record) {
    if (!isRefused) {
      require(
          outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted,
          "a run on a host ends there",
          parcel);
      counters.incrementIf(parcel.isImposed, SchedulerCounter.IMPOSED_ABORTS);
      parcel.reply = RequestRules.replyOf(call, outcome, batch.batch, facts.position());
      parcel.log = outcome.log();
      parcel.isLogged = !call.isRead();
    }
    boolean leavesRecord = !isRefused && RequestRules.leavesRecord(call, parcel.reply);
    if (record != null) {
      record.setChanged(leavesRecord);
    }
    if (leavesRecord && record.residence != null) { // The encoder writes one that is luggage.
      record.load(
          RequestRules.recordOf(
              call, parcel.join.fingerprint(), context.fingerprintKey(), parcel.reply, scratch));
    }
    stampAll(batch, record);
  }

  private void stampAll(HostBatch batch, HostedSlot record) {
    for (int i = 0; i < touched.size(); i++) {
      HostedSlot slot = touched.get(i);
      noteSource(batch, slot);
      stamp(slot);
      if (slot.residence != null) {
        useResident(slot, batch);
      } else if (isCopy(slot) && parcel.isLogged) {
        batch.keys.add(slot); // It is a remote read.
      }
      boolean isDigested =
          parcel.isLogged && batch.batch.digestsWrites() && !context.types().isRecord(slot.type);
      if (isDigested) {
        addToDigest(slot, batch);
      }
      if (isWritten(slot)) {
        require(parcel.isLogged, "only a logged call writes", slot);
        slot.keepWrites();
        slot.noteWrite(facts.position(), batch.epoch);
      }
    }
    if (parcel.join.moves() > 0) {
      policy.wasSentHere(facts.position());
    }
    require(record == null || record.used >= facts.position(), "a call stamps its ID", record);
  }

  /**
   * Once a write has been left out, so is each batch that uses the entity before its next encoding.
   * Otherwise a replay would have to hash it for each batch that only reads it.
   */
  private void addToDigest(HostedSlot slot, HostBatch batch) {
    WriteDigest kind = batch.batch.writeDigest();
    boolean isKnown = slot.canBeginChange(kind);
    if (slot.hasOpenChange() || (isKnown && !isWritten(slot))) {
      return;
    }
    boolean isLuggage = slot.access == HostedSlot.Access.LUGGAGE;
    if (isKnown && (isLuggage || digestBudget.admits(slot, batch.placedNanos))) {
      batch.writes.beginChange(slot, kind);
    } else {
      counters.incrementIf(isWritten(slot), SchedulerCounter.UNDIGESTED_WRITES);
      batch.writes.leaveOut(slot);
    }
  }

  private void noteSource(HostBatch batch, HostedSlot slot) {
    batch.sources.add(slot.written, settledPosition);
  }

  private void stamp(HostedSlot slot) {
    slot.stamp(facts.position());
  }

  /**
   * Its owner fires timers and effects, so it must hear of those at once. A request that has kept
   * its position may also belong to an epoch that this host has left.
   */
  private void useResident(HostedSlot slot, HostBatch batch) {
    policy.used(slot, facts.position(), isWritten(slot));
    contention.used(slot);
    parcel.usefulClasses |=
        parcel.awaitedClasses & (slot.residence.useCount == 1 ? KeyTypes.bitOf(slot.type) : 0);
    int type = slot.type.number();
    writeScores[type] =
        Math.clamp(
            writeScores[type] + (isWritten(slot) ? 1 : -1), -MAX_WRITE_SCORE, MAX_WRITE_SCORE);
    // A cohort may ask for an object again before the encoder has returned it.
    if (isWritten(slot) && !batch.isCohort && policy.isDoneWith(slot)) {
      residents.sendHomeWith(parcel, slot);
      batch.returnsResidents = true;
      return;
    } else if (isWritten(slot)) {
      unsaved.writing(slot, batch.epoch, slot.type.hasPending() || mayBeOfAnEarlierEpoch(batch));
    }
    if (parcel.isLogged && slot.loggedInBatch != batch.batch.firstPosition()) {
      slot.loggedInBatch = batch.batch.firstPosition();
      batch.keys.add(slot);
    }
  }

  private static boolean mayBeOfAnEarlierEpoch(HostBatch batch) {
    return batch.isAlone;
  }

  /**
   * A first run guesses no further than a key that others wait for, since they have done so
   * already.
   */
  private boolean followsAnotherTo(EntityType type, String key) {
    return !isSlow
        && parcel.lastRun == 0
        && residents.findEvenIfMissing(type, key) instanceof HostedSlot wanted
        && !wanted.residence.pins.isEmpty();
  }

  private HostedSlot reach(EntityType type, String key) {
    HostedSlot slot = parcel.luggage.find(type, key);
    if (slot == null && parcel.remote != null) {
      slot = parcel.remote.values.find(type, key);
    }
    if (slot == null) {
      slot = findResident(type, key);
    }
    if (slot != null && slot.lastRun != runCount) {
      slot.lastRun = runCount;
      slot.setChanged(false);
      unsaved.entering(slot, epoch);
      measureLastTouched();
      touched.add(slot);
    }
    return slot;
  }

  /** Requests of one kind mostly meet their residents in the same order, from their anchor on. */
  private HostedSlot findResident(EntityType type, String key) {
    HostedSlot guess = lastResident == null ? parcel.anchor : lastResident.successor;
    HostedSlot slot = residents.find(type, key, guess);
    if (slot != null && slot.lastRun != runCount) {
      if (lastResident != null && slot != guess) {
        lastResident.successor = slot;
      }
      lastResident = slot;
    }
    return slot;
  }

  /**
   * A replay must hold all of a request's objects at once, the largest apart. A size is known once
   * its object is decoded.
   */
  private void measureLastTouched() {
    if (!touched.isEmpty()) {
      int bytes = touched.getLast().memoryBytes();
      touchedBytes += bytes;
      largestBytes = Math.max(largestBytes, bytes);
      isOversized |=
          touchedBytes - largestBytes > roomBytes && (isSlow || roomBytes >= MIN_BINDING_BYTES);
      // Their decoding counts against the budget, even if it was spread over several struck runs.
      Residence residence = touched.getLast().residence;
      fetchedBytes +=
          residence != null && residence.useCount == 0 ? touched.getLast().sizeBytes() : 0;
      isOversized |= isUnderBudget && fetchedBytes - largestBytes > limits.allocatedBytes();
    }
  }

  private final class Scope implements StepExecutor.Scope<HostedSlot> {
    @Override
    public HostedSlot enter(EntityType type, String key, boolean creates) {
      if (isOversized) {
        return null;
      }
      HostedSlot slot = hasMissed && RunAhead.isUnknown(key) ? null : reach(type, key);
      if (slot == null && !hasMissed && followsAnotherTo(type, key)) {
        hasMissed = true;
        lacked.add(new Need(type, key, creates || writeScores[type.number()] > 0));
        return null;
      } else if (slot == null) {
        hasMissed = true;
        return placeholders.placeholder(type, key, creates, touched.size(), executor);
      }
      returnedTo(slot);
      return slot;
    }

    @Override
    public void returnedTo(HostedSlot slot) {
      if (growth != null && !hasMissed) {
        growth.entered(slot);
      }
    }

    @Override
    public void wrote(HostedSlot slot, int fromSavepoint, int toSavepoint) {
      slot.setChanged(true);
    }

    @Override
    public long position(Facts given) {
      hasReadPosition = true;
      return Math.max(0, given.position());
    }

    @Override
    public boolean isUnderBudget() {
      return isUnderBudget;
    }

    @Override
    public long maxWalkedBytes(Facts given) {
      return isSlow
          ? ImposedAborts.maxWalkedBytes(given, roomBytes)
          : StepExecutor.Scope.super.maxWalkedBytes(given);
    }

    @Override
    public boolean guardsHeap() {
      return isSlow;
    }

    @Override
    public boolean ignoresGrowth() {
      return growth == null;
    }

    @Override
    public boolean isOutgrown() {
      boolean isOutgrown = growth != null && growth.isOverLimit();
      isOversized |= isOutgrown;
      return isOutgrown;
    }

    @Override
    public boolean allowsHeavy() {
      isRefused |= !allowsHeavy;
      return allowsHeavy;
    }
  }
}
