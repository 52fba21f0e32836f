package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.replay.LaneInput.Copy;
import baton.engine.replay.LaneInput.Step;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Runs one worker's batches of a stretch that is replayed side by side, in the order of their
 * positions. A batch waits only for the versions that earlier batches of other lanes pass to it, so
 * the lowest batch of the cluster can always run.
 *
 * <p>It does not trust the log's keys, and never fetches. It gives up if a call uses an object in a
 * way that its batch has not claimed, or if its objects do not fit even as stored. It also leaves
 * to the coordinator a batch that may differ. No owner then keeps anything of the stretch, which is
 * run again in order.
 */
final class ReplayLane implements StepExecutor.Scope<Copy> {
  /** A message from or to that worker. */
  record Mail(int worker, byte[] message) {}

  /** Messages leave only between turns, and other lanes may be waiting for them. */
  private static final int CALLS_IN_A_TURN = 1_000;

  /**
   * An owner's results leave once they have its share of this, so that the network works while the
   * lane does.
   */
  private static final int MAX_UNSENT_BYTES = 512 << 10;

  /** Beyond this share of its memory it drops decoded objects, so that the next call has room. */
  private static final int CROWDED_PERCENT = 80;

  /** An object that is used again within this many calls stays decoded even so, for as many. */
  private static final int HOT_CALLS = 4;

  private final List<EntityType> types;
  private final LaneInput input;
  private final long budgetBytes;

  /** As much as a host may have, which first ran these batches. No host runs during a replay. */
  private final long maxHeldBytes;

  private final AllocationCap cap;
  private final StepExecutor executor;
  private final ReplayedOutcomes outcomes;
  private final ReplayedWrites writes;
  private Batch batch;

  /** What the running batch has claimed. It is small enough to stay in the processor's cache. */
  private final SlotTable<Copy> reachable = new SlotTable<>();

  private final List<Copy> written = new ArrayList<>();

  /** What was entered while memory was short, and is still decoded. */
  private final SequencedSet<Copy> entered = new LinkedHashSet<>();

  // By owner: what has not been sent yet, and what it will have to hold.
  private final ByteWriter[] results;
  private final long[] resultBytes;

  private List<Mail> outbox = new ArrayList<>();
  private int awaitedPlans;
  private int callNumber;
  private long heldBytes;

  /** The part of that which is versions in the outbox. */
  private long passedBytes;

  private boolean hasEnded;
  private volatile boolean hasGivenUp;

  ReplayLane(
      Program program, LaneInput input, long fingerprintKey, long budgetBytes, long heapBytes) {
    cap = new AllocationCap(heapBytes);
    this.input = input;
    this.budgetBytes = budgetBytes;
    maxHeldBytes = budgetBytes + budgetBytes / 2;
    types = program.entityTypes();
    executor = new StepExecutor(program, 0);
    outcomes = new ReplayedOutcomes(fingerprintKey);
    writes = new ReplayedWrites(executor, input.undigested);
    awaitedPlans = input.claimed.size();
    results = new ByteWriter[awaitedPlans];
    resultBytes = new long[awaitedPlans];
  }

  /** Any thread may call it. The call in progress is the last. */
  void giveUp() {
    hasGivenUp = true;
  }

  /** Takes those plans and versions, runs some batches, and returns what must be sent. */
  List<Mail> takeTurn(List<Mail> received) {
    received.forEach(this::receive);
    for (int callCount = 0; mayRun() && (callCount < CALLS_IN_A_TURN || outbox.isEmpty()); ) {
      Step step = input.steps.removeFirst();
      run(step);
      callCount += step.calls.size();
    }
    // It waits for every plan even so, since none may be on its way when the next stretch begins.
    if (!hasEnded && awaitedPlans == 0 && (hasGivenUp || input.steps.isEmpty())) {
      end();
    }
    heldBytes -= passedBytes;
    passedBytes = 0;
    List<Mail> sent = outbox;
    outbox = new ArrayList<>();
    return sent;
  }

  /** Whether it could use a turn in which nothing has arrived. */
  boolean mayRun() {
    return awaitedPlans == 0
        && !hasGivenUp
        && !input.steps.isEmpty()
        && input.steps.get(input.steps.firstIntKey()) instanceof Step next
        && next.arrived.size() == next.awaitedCount;
  }

  @Override
  public Copy enter(EntityType type, String key, boolean creates) {
    hold(executor.takeDecodedBytes());
    Copy copy = reachable.find(type, key);
    if (copy == null) {
      giveUp();
    } else {
      if (isCrowded()) {
        entered.add(copy);
      }
      if (copy.hotUntilCall != callNumber + HOT_CALLS) { // A call may enter it several times.
        copy.wasHot = callNumber < copy.hotUntilCall;
        copy.hotUntilCall = callNumber + HOT_CALLS;
      }
      int before = copy.memoryBytes();
      writes.entering(batch, copy);
      hold(copy.memoryBytes() - before);
    }
    return hasGivenUp ? null : copy;
  }

  @Override
  public void wrote(Copy copy, int fromSavepoint, int toSavepoint) {
    if (!copy.isChanged()) {
      copy.setChanged(true);
      written.add(copy);
    }
  }

  private void receive(Mail mail) {
    ByteReader in = new ByteReader(mail.message);
    if (in.readByte() == ReplayMessages.PLAN) {
      awaitedPlans--;
      while (in.hasMore() && !hasGivenUp) {
        follow(in, input.claimed.get(mail.worker));
      }
    }
    while (in.hasMore() && !hasGivenUp) {
      Step step = input.steps.get(in.readBelow(Integer.MAX_VALUE));
      step.arrived.add(ReplayMessages.readValue(in, types));
      hold(step.arrived.getLast().memoryBytes());
    }
  }

  private void follow(ByteReader in, List<Copy> claimed) {
    int kind = in.readByte();
    if (kind == ReplayMessages.NO_ROOM) {
      giveUp();
      return;
    }
    Copy copy = claimed.get(in.readBelow(claimed.size()));
    switch (kind) {
      case ReplayMessages.LOAD -> {
        copy.original = ValueSlot.readStored(in);
        copy.load(copy.original);
        hold(copy.memoryBytes());
      }
      case ReplayMessages.AWAIT -> input.steps.get(in.readBelow(Integer.MAX_VALUE)).awaitedCount++;
      case ReplayMessages.SUPPLY -> {
        Step step = input.steps.get(in.readBelow(Integer.MAX_VALUE));
        step.awaitedCount++;
        step.arrived.add(new ReplaySlot(copy.type, copy.key, ValueSlot.readStored(in)));
        hold(step.arrived.getLast().memoryBytes());
      }
      case ReplayMessages.PASS -> {
        Step step = input.steps.get(in.readBelow(Integer.MAX_VALUE));
        step.passes.add(
            new LaneInput.Pass(
                copy, in.readBelow(results.length), in.readBelow(Integer.MAX_VALUE)));
      }
      case ReplayMessages.RETURN -> copy.isReturned = true;
      default -> throw new IllegalStateException("not a step of a plan: " + kind);
    }
  }

  private void run(Step step) {
    for (ReplaySlot version : step.arrived) {
      Copy copy = input.copies.find(version.type, version.key);
      drop(copy);
      copy.load(version.storedOrNull());
    }
    batch = step.batch;
    reachable.clear();
    step.reads.forEach(reachable::add);
    step.writes.forEach(copy -> copy.mayWrite = true);
    for (int i = 0; i < step.calls.size() && !hasGivenUp; i++) {
      callNumber++;
      run(step.calls.get(i));
      dropDecoded();
    }
    if (!hasGivenUp) {
      outcomes.takeFrom(writes);
      if (outcomes.mayLastBatchDiffer()) {
        giveUp();
      }
      dropDecoded();
    }
    pass(step.passes);
    for (Copy copy : step.reads) {
      copy.mayWrite = false;
      if (copy.uses.topInt() / 2 == step.index && !hasGivenUp) {
        retire(copy);
      }
    }
  }

  private void run(BatchPart.LoggedCall logged) {
    Outcome outcome =
        logged.imposedError() == null
            ? executor.runOnce(this, cap.factsOf(batch, logged.position()), logged.call())
            : new Outcome.Aborted(logged.imposedError());
    hold(executor.takeDecodedBytes());
    if (logged.imposedError() == null && cap.hasStopped(executor, batch)) {
      giveUp();
    }
    if (outcome instanceof Outcome.Committed) {
      written.forEach(this::keepWrites);
    } else {
      executor.undo().revert(0, executor.undo().savepoint());
    }
    executor.undo().clear();
    written.forEach(each -> each.setChanged(false));
    written.clear();
    if (!hasGivenUp && outcomes.add(batch, logged, outcome) instanceof byte[] record) {
      String id = logged.call().requestId();
      sendHome(input.owners.ownerOf(id), ReplayMessages.RECORD, id, record);
    }
  }

  private void keepWrites(Copy copy) {
    if (!copy.mayWrite) {
      giveUp();
    }
    int before = copy.memoryBytes();
    writes.keep(batch, copy);
    executor.measureGrowth(copy);
    hold(copy.memoryBytes() - before);
  }

  private void pass(List<LaneInput.Pass> passes) {
    Map<Integer, ByteWriter> messages = new TreeMap<>();
    for (int i = 0; i < passes.size() && !hasGivenUp; i++) {
      LaneInput.Pass pass = passes.get(i);
      ByteWriter out =
          messages.computeIfAbsent(
              pass.worker(), _ -> ReplayMessages.begin(ReplayMessages.VERSIONS));
      byte[] stored = encode(pass.copy());
      ReplayMessages.writeValue(
          out.writeUnsigned(pass.batch()), pass.copy().type.number(), pass.copy().key, stored);
      passedBytes += stored.length;
      hold(stored.length);
    }
    messages.forEach((worker, out) -> outbox.add(new Mail(worker, out.toByteArray())));
  }

  private boolean isCrowded() {
    return heldBytes > maxHeldBytes / 100 * CROWDED_PERCENT;
  }

  /**
   * Keeps the latest objects only as stored. Calls that take turns over more than fit then still
   * find most of them decoded, where a replay in order would decode one for every call.
   */
  private void dropDecoded() {
    for (Iterator<Copy> each = entered.iterator(); each.hasNext() && !hasGivenUp; ) {
      Copy copy = each.next();
      if (!copy.hasOpenChange() && !(copy.wasHot && callNumber + 1 < copy.hotUntilCall)) {
        each.remove();
        if (isCrowded()) {
          byte[] stored = encode(copy);
          heldBytes -= copy.memoryBytes();
          copy.load(stored);
          heldBytes += copy.memoryBytes();
        }
      }
    }
  }

  /** No later batch of this lane uses it. */
  private void retire(Copy copy) {
    if (copy.isReturned) {
      byte[] stored = encode(copy);
      if (copy.original == null || !ValueSlot.isSameValue(stored, copy.original)) {
        sendHome(copy.owner, copy.type.number(), copy.key, stored);
      }
    }
    drop(copy);
  }

  private byte[] encode(Copy copy) {
    int before = copy.memoryBytes();
    byte[] stored = executor.encode(copy);
    hold(copy.memoryBytes() - before);
    return stored;
  }

  private void drop(Copy copy) {
    heldBytes -= copy.hasValue() ? copy.memoryBytes() : 0;
    copy.unload();
    if (!entered.isEmpty()) {
      entered.remove(copy);
    }
    copy.original = null;
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    if (heldBytes > maxHeldBytes) {
      giveUp();
    }
  }

  /**
   * An owner holds the results of all lanes until they have ended, and has two budgets for that.
   */
  private void sendHome(int owner, int typeNumber, String key, byte[] stored) {
    if (results[owner] == null) {
      results[owner] = ReplayMessages.begin(ReplayMessages.RESULTS);
    }
    ReplayMessages.writeValue(results[owner], typeNumber, key, stored);
    resultBytes[owner] += stored.length;
    if (resultBytes[owner] / 2 > budgetBytes / input.laneCount) {
      giveUp();
    } else if (results[owner].size() >= MAX_UNSENT_BYTES / results.length) {
      flushResults(owner);
    }
  }

  private void flushResults(int owner) {
    outbox.add(new Mail(owner, results[owner].toByteArray()));
    results[owner] = null;
  }

  /** Every worker must hear the same verdict, although another thread may give up meanwhile. */
  private void end() {
    hasEnded = true;
    boolean isComplete = !hasGivenUp;
    ByteWriter digests = ReplayMessages.begin(ReplayMessages.DIGESTS);
    outcomes.take().forEach(calls -> calls.writeTo(digests));
    outbox.add(new Mail(ReplayMember.COORDINATOR, digests.toByteArray()));
    for (int owner = 0; owner < results.length; owner++) {
      if (isComplete && results[owner] != null) {
        flushResults(owner);
      }
      outbox.add(
          new Mail(
              owner,
              ReplayMessages.begin(ReplayMessages.END_OF_LANE)
                  .writeBoolean(isComplete)
                  .toByteArray()));
    }
  }
}
