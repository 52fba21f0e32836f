package baton.engine.scheduler.host;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.RunAhead;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.Need;
import baton.steps.Facts;
import baton.steps.Outcome;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the keys that a cohort will use. It runs the members at their own positions, each on the
 * writes of those before. All of that happens to private copies, so it cannot change a result.
 */
final class DryRun implements StepExecutor.Scope<HostedSlot> {
  /** It holds the host's thread for as many turns as this many requests may. */
  private static final int MAX_BUDGETS = 64;

  private final ActorContext context;
  private final StepExecutor hostExecutor;
  private final StepExecutor executor;
  private final Residents residents;
  private final RunAhead<HostedSlot> placeholders;
  private final SchedulerCounters counters;

  /** By class, null or the first missing key that the last dry run looked for. */
  private final Need[] probes;

  /** By class, whether that one was absent. The next are then taken to be so too. */
  private final boolean[] seemsAbsent;

  // Of the dry run in progress.
  private SlotTable<HostedSlot> copies;
  private long copiedBytes;
  private long largestBytes;

  // Of the member that is running.
  private final List<HostedSlot> lacked = new ArrayList<>();
  private Parcel parcel;
  private boolean mayGuess;
  private boolean isGuessing;

  DryRun(
      ActorContext context,
      int self,
      CrashMarker marker,
      StepExecutor hostExecutor,
      Residents residents,
      RunAhead<HostedSlot> placeholders,
      SchedulerCounters counters) {
    this.context = context;
    this.hostExecutor = hostExecutor;
    this.residents = residents;
    this.placeholders = placeholders;
    this.counters = counters;
    executor = new StepExecutor(context.program(), self);
    executor.noteVisitsIn(marker);
    probes = new Need[context.types().count()];
    seemsAbsent = new boolean[context.types().count()];
  }

  /**
   * Names what the first {@code count} members lack.
   *
   * @param first the facts of the first member. The others have the positions after it
   * @param guesses whether to name keys that follow a placeholder for an existing object
   */
  void findKeys(
      Iterable<Parcel> members, int count, Facts first, boolean guesses, Consumer<Need> found) {
    mayGuess = guesses;
    copies = new SlotTable<>();
    copiedBytes = 0;
    largestBytes = 0;
    long turnsLeft = MAX_BUDGETS * first.limits().loopTurns();
    Iterator<Parcel> each = members.iterator();
    for (int i = 0; i < count && each.hasNext() && turnsLeft > 0 && hasRoom(); i++) {
      parcel = each.next();
      if (parcel.firstKey instanceof Need record
          && residents.find(record.type(), record.key()) == null) {
        found.accept(record); // A chain that was barred has let go of its ID's record too.
      }
      if (parcel.join.submission() instanceof Submission.Call call) {
        run(
            call,
            new Facts(
                first.position() + i,
                first.timeMillis(),
                first.seedHigh(),
                first.seedLow(),
                first.limits()));
        turnsLeft -= executor.usage().turns();
        lacked.forEach(
            slot ->
                found.accept(new Need(slot.type, slot.key, slot.isChanged() && !call.isRead())));
        lacked.clear();
      }
    }
    copies = null;
    parcel = null;
  }

  /** Call it once the keys that it named have been fetched, and before they are used. */
  void learn() {
    for (int type = 0; type < probes.length; type++) {
      if (probes[type] instanceof Need probe
          && residents.find(probe.type(), probe.key()) instanceof HostedSlot slot) {
        seemsAbsent[type] = slot.isKnownAbsent();
      }
      probes[type] = null;
    }
  }

  private void run(Submission.Call call, Facts facts) {
    counters.increment(SchedulerCounter.DRY_RUNS);
    isGuessing = false;
    Outcome outcome = executor.runOnce(this, facts, call);
    placeholders.finish((_, _, _) -> {});
    // A run that fails in a placeholder would mostly have committed.
    if (call.isRead() || !(outcome instanceof Outcome.Committed || isGuessing)) {
      executor.undo().revert(0, executor.undo().savepoint());
    }
    executor.undo().clear();
    count(executor.takeDecodedBytes());
    copiedBytes += executor.usage().allocatedBytes();
  }

  private void count(long bytes) {
    copiedBytes += bytes;
    largestBytes = Math.max(largestBytes, bytes);
  }

  /** The busy object may be larger than a room, both as bytes and decoded. */
  private boolean hasRoom() {
    return copiedBytes - 2 * largestBytes <= context.roomBytes() / 2;
  }

  @Override
  public HostedSlot enter(EntityType type, String key, boolean creates) {
    if (copies.find(type, key) instanceof HostedSlot copy) {
      return copy;
    } else if (!hasRoom()) {
      return null;
    }
    count(ActorContext.BYTES_FOR_A_KEY + executor.takeDecodedBytes());
    HostedSlot slot = parcel.luggage.find(type, key);
    slot = slot != null ? slot : residents.find(type, key);
    return slot != null
        ? copy(type, key, hostExecutor.encode(slot))
        : placeholder(type, key, creates);
  }

  private HostedSlot copy(EntityType type, String key, byte[] stored) {
    HostedSlot copy = copies.findOrAdd(type, key, HostedSlot::new);
    copy.load(stored);
    count(stored.length);
    return copy;
  }

  private HostedSlot placeholder(EntityType type, String key, boolean creates) {
    boolean isUnknown = isGuessing && RunAhead.isDerivedFromUnknown(key);
    boolean isAbsent = !isUnknown && (creates || seemsAbsent[type.number()]);
    HostedSlot slot =
        isAbsent
            ? copy(type, key, ValueSlot.ABSENT)
            : placeholders.placeholder(type, key, creates, 0, executor);
    if (!isUnknown && (mayGuess || !isGuessing)) {
      lacked.add(slot);
    }
    if (!creates && !isGuessing && probes[type.number()] == null) {
      probes[type.number()] = new Need(type, key, false);
    }
    isGuessing |= !isAbsent;
    return slot;
  }

  @Override
  public void wrote(HostedSlot copy, int fromSavepoint, int toSavepoint) {
    copy.setChanged(true);
  }

  @Override
  public boolean isUnderBudget() {
    return true;
  }

  @Override
  public boolean allowsHeavy() {
    return false;
  }
}
