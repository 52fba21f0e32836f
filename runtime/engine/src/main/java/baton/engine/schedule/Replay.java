package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ReplayInput;
import baton.engine.batch.Submission;
import baton.engine.grid.RoundCounts;
import baton.engine.grid.RoundDelivery;
import baton.engine.grid.RoundExchange;
import baton.engine.replay.ReplayHost;
import baton.engine.replay.ReplaySlot;
import baton.engine.replay.ReplayedCalls;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.state.StateKey;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs logged batches again during recovery, within each worker's memory budget. The log has the
 * calls that took effect, in groups that are independent of each other, with the keys that each
 * group touched. So it usually takes three rounds: ask for the objects, lend them, and write back.
 * Hosts and owners take turns, and a host that lacks an object asks for it in two more rounds.
 *
 * <p>If some host's groups do not fit its budget, all hosts drop what they have done, and the
 * worker with the most memory runs every call in order. It does so in slices, each of which it
 * writes back and forgets. The owners then have the state at one position, so a snapshot can be cut
 * there.
 *
 * <p>The calls themselves must fit too. A worker that cannot hold or send all those that it has
 * read tells everybody where it has stopped, and the replay ends early at the first such position.
 *
 * <p>Application code runs on another thread, in a {@link ReplayHost}, so that this one goes on
 * answering its peers however long a request takes.
 */
final class Replay {
  private enum Kind {
    CALL,
    STRIKE,
    /** The sender has left out the calls from some position on. */
    STOP,
    /** An object that a host is waiting for. */
    NEED,
    /** An object that a host is likely to want. */
    HINT,
    LOAN,
    WRITE_BACK,
    RECORD,
    /** For worker zero, which compares each batch with the log. */
    REPLAYED
  }

  private record Need(int host, int typeNumber, String key) {}

  private record Change(EntityType type, String key, byte[] stored) {}

  private static final List<Kind> KINDS = List.of(Kind.values());

  // The flags of a round's counts.
  private static final int TOO_LARGE = 1;
  private static final int HAS_WITHHELD = 2;
  private static final int NEEDS_SNAPSHOT = 4;
  private static final int IS_FULL = 8;

  /** A hint is answered while its host has had less than this share of its budget in the round. */
  private static final int FIRST_LOANS_IN_A_BUDGET = 2;

  private static final int LATER_LOANS_IN_A_BUDGET = 4;

  /** All the calls that a sole host is sent may take this many budgets. */
  private static final int BUDGETS_OF_CALLS = 2;

  /** A round's messages leave in pieces of about this size, so that no buffer holds them all. */
  private static final int SENDING_BYTES = 512 << 10;

  private static final int WORKER_BITS = 20;
  private static final int WORKER_MASK = (1 << WORKER_BITS) - 1;

  private final Workspace space;
  private final RoundOutbox outbox;
  private final RoundExchange exchange;
  private final StepExecutor executor;
  private final Program program;
  private final BatchScheduler.Callbacks callbacks;
  private final Consumer<Supplier<Runnable>> background;
  private final long budgetBytes;
  private final List<Batch> batches;
  private final long lastEndPosition;

  /** The end of the last batch, unless some worker has left out calls. */
  private long endPosition;

  /** The owners have the effects of all calls before this position, and of no others. */
  private long position;

  private long digest;
  private ReplayInput input;

  /** The worker that runs every call, or NOBODY while each group has its own host. */
  private int soleHost;

  private int roomiestWorker;
  private long smallestBudgetBytes;
  private int roundCount;
  private long unsentBytes;

  /** Whether the hosts have been sent every object that the log names. */
  private boolean hasAllLoggedKeys = true;

  // As an owner. Changes wait for the end of the slice, since a slower host may need the old value.
  private final List<Need> needs = new ArrayList<>();
  private final List<Need> hints = new ArrayList<>();
  private final Queue<Change> changes = new ArrayDeque<>();
  private final Queue<ReplayHost.Recorded> records = new ArrayDeque<>();
  private long sliceDigest;
  private final List<ReplayedCalls> replayed = new ArrayList<>();

  // As a host.
  private List<BatchPart.LoggedCall> calls = new ArrayList<>();
  private final LongSet struckPositions = new LongOpenHashSet();
  private List<ReplaySlot> loans = new ArrayList<>();
  private ReplayHost host;
  private long peakBytes;

  /** The batches follow each other. Only their calls from the first position on are run. */
  Replay(
      Workspace space,
      Program program,
      BatchScheduler.Callbacks callbacks,
      Consumer<Supplier<Runnable>> background,
      long budgetBytes,
      List<Batch> batches,
      long firstPosition,
      long endPosition) {
    this.space = space;
    outbox = space.outbox();
    exchange = space.exchange();
    executor = space.executor();
    this.program = program;
    this.callbacks = callbacks;
    this.background = background;
    this.budgetBytes = budgetBytes;
    this.batches = batches;
    position = firstPosition;
    this.endPosition = endPosition;
    lastEndPosition = endPosition;
    // Groups of different batches may depend on each other, so joined batches run in one place.
    soleHost = batches.size() > 1 || outbox.workerCount() == 1 ? 0 : ObjectSlot.NOBODY;
  }

  /**
   * Takes the parts of the log that this worker has read. Each part must be read by some worker.
   */
  void start(ReplayInput read) {
    input = read;
    sendCalls();
    for (BatchPart.LoggedKey logged : input.keys()) {
      ask(Kind.HINT, hostOf(logged.group()), logged.typeNumber(), logged.key());
    }
    // The greatest of these gives the smallest budget.
    long peak = Long.MAX_VALUE - budgetBytes;
    finishRound(new RoundCounts(1, 0, input.hasAllKeys() ? 0 : HAS_WITHHELD, peak, 0));
  }

  /**
   * Takes one round's messages, and returns null until the replay has ended. It ends early, with a
   * result that says where, if a snapshot must be cut or more calls read before it can go on.
   */
  BatchResult advance(RoundDelivery delivery) {
    for (ByteReader in : delivery.messages()) {
      while (in.hasMore()) {
        receive(in);
      }
    }
    return ++roundCount % 2 == 0
        ? actAsHost(delivery.roundCounts())
        : actAsOwner(delivery.roundCounts());
  }

  /** Whether this worker has held too much as a host, by {@link ReplayHost#peakBytes}. */
  boolean hasExceededBudget() {
    return peakBytes > budgetBytes;
  }

  void discard() {
    if (host instanceof ReplayHost unwanted) {
      host = null;
      unwanted.close(background);
    }
  }

  private int hostOf(int group) {
    return soleHost == ObjectSlot.NOBODY ? group % outbox.workerCount() : soleHost;
  }

  private void sendCalls() {
    List<BatchPart.LoggedCall> unsent = new ArrayList<>(input.calls());
    unsent.removeIf(logged -> logged.position() < position);
    long stop = input.endPosition();
    if (soleHost != ObjectSlot.NOBODY) {
      stop = Math.min(stop, endOfShare(unsent));
    }
    if (stop < endPosition) {
      endPosition = stop;
      for (int worker = 0; worker < outbox.workerCount(); worker++) {
        to(worker, Kind.STOP, 0).writeUnsigned(stop);
      }
    }
    unsent.removeIf(logged -> logged.position() >= endPosition);
    unsent.forEach(this::send);
    for (BatchPart.StruckCall struck : input.strikes()) {
      to(hostOf(struck.group()), Kind.STRIKE, 0).writeUnsigned(struck.position());
    }
  }

  /** The position of the first call that is beyond this worker's share of a sole host's memory. */
  private long endOfShare(List<BatchPart.LoggedCall> unsent) {
    unsent.sort(Comparator.comparingLong(BatchPart.LoggedCall::position));
    long roomBytes = BUDGETS_OF_CALLS * budgetBytes / outbox.workerCount();
    for (BatchPart.LoggedCall logged : unsent) {
      roomBytes -= ReplayInput.bytesOf(logged);
      if (roomBytes < 0 && logged.position() > position) {
        return logged.position();
      }
    }
    return endPosition;
  }

  private void send(BatchPart.LoggedCall logged) {
    int worker = hostOf(logged.group());
    if (worker == outbox.self()) {
      calls.add(logged);
    } else {
      Submission.Call call = logged.call();
      ByteWriter out = to(worker, Kind.CALL, call.call().length).writeUnsigned(logged.position());
      BatchPart.writeCall(out, call.requestId(), call.call(), logged.imposedError());
    }
  }

  private void ask(Kind kind, int asker, int typeNumber, String key) {
    to(outbox.ownerOf(key), kind, key.length())
        .writeUnsigned(asker)
        .writeUnsigned(typeNumber)
        .writeString(key);
  }

  /** Begins a message of about that size. */
  private ByteWriter to(int worker, Kind kind, int bytes) {
    if (unsentBytes >= SENDING_BYTES) {
      unsentBytes = 0;
      exchange.sendEarly();
    }
    unsentBytes += bytes;
    return exchange.to(worker).writeByte(kind.ordinal());
  }

  private void finishRound(RoundCounts roundCounts) {
    unsentBytes = 0;
    exchange.finishRound(roundCounts);
  }

  private void receive(ByteReader in) {
    switch (KINDS.get(in.readByte())) {
      case CALL -> calls.add(BatchPart.readCall(in, 0, in.readUnsigned()));
      case STRIKE -> struckPositions.add(in.readUnsigned());
      case STOP -> endPosition = Math.min(endPosition, in.readUnsigned());
      case NEED -> needs.add(readNeed(in));
      case HINT -> hints.add(readNeed(in));
      case LOAN ->
          loans.add(
              new ReplaySlot(executor.readType(in), in.readString(), ValueSlot.readStored(in)));
      case WRITE_BACK ->
          changes.add(new Change(executor.readType(in), in.readString(), ValueSlot.readStored(in)));
      case RECORD -> records.add(new ReplayHost.Recorded(in.readString(), in.readBytes()));
      case REPLAYED ->
          replayed.add(
              new ReplayedCalls(
                  in.readUnsigned(),
                  in.readLong(),
                  (int) in.readUnsigned(),
                  in.readUnsigned(),
                  in.readString()));
    }
  }

  private static Need readNeed(ByteReader in) {
    return new Need((int) in.readUnsigned(), (int) in.readUnsigned(), in.readString());
  }

  /**
   * In the hosts' counts, {@code count} is how many are waiting for objects, and {@code subcount}
   * the position that a sole host has reached.
   */
  private BatchResult actAsOwner(RoundCounts fromHosts) {
    sliceDigest += fromHosts.digest();
    int flags = 0;
    if (roundCount == 1) {
      smallestBudgetBytes = Long.MAX_VALUE - fromHosts.peak();
      hasAllLoggedKeys = !fromHosts.has(HAS_WITHHELD);
    }
    if (fromHosts.has(TOO_LARGE)) {
      startAgainOnOneHost();
    } else if (fromHosts.count() > 0) {
      flags = lend() ? 0 : HAS_WITHHELD;
    } else {
      commit();
      position = soleHost == ObjectSlot.NOBODY ? endPosition : fromHosts.subcount();
      if (position == endPosition) {
        return result(fromHosts.has(NEEDS_SNAPSHOT));
      }
      hasAllLoggedKeys = false;
      flags = callbacks.isFullOfChanges() ? IS_FULL : 0;
    }
    // The greatest of these gives the first worker among those with the largest budget.
    long offer = (budgetBytes >> 10) << WORKER_BITS | (WORKER_MASK - outbox.self());
    finishRound(new RoundCounts(0, 0, flags, offer, 0));
    return null;
  }

  private void startAgainOnOneHost() {
    discard();
    needs.clear();
    hints.clear();
    changes.clear();
    records.clear();
    replayed.clear();
    sliceDigest = 0;
    hasAllLoggedKeys = false;
    soleHost = roomiestWorker;
    sendCalls();
  }

  /** Returns whether every hint was answered. */
  private boolean lend() {
    Set<Need> lent = new HashSet<>(needs);
    needs.forEach(this::lend);
    long shareBytes =
        smallestBudgetBytes
            / (roundCount == 1 ? FIRST_LOANS_IN_A_BUDGET : LATER_LOANS_IN_A_BUDGET)
            / outbox.workerCount();
    long[] sentBytes = new long[outbox.workerCount()];
    boolean hasAnsweredAll = true;
    for (Need hint : hints) {
      if (sentBytes[hint.host] > shareBytes) {
        hasAnsweredAll = false;
      } else if (lent.add(hint)) { // Several groups on one host may name it.
        byte[] stored = read(hint);
        sentBytes[hint.host] += ValueSlot.memoryBytesOf(stored);
        if (sentBytes[hint.host] <= shareBytes) {
          lend(hint, stored);
        } else {
          hasAnsweredAll = false;
        }
      }
    }
    needs.clear();
    hints.clear();
    return hasAnsweredAll;
  }

  private void lend(Need need) {
    lend(need, read(need));
  }

  private byte[] read(Need need) {
    return space.owned().peek(executor.type(need.typeNumber), need.key);
  }

  private void lend(Need need, byte[] stored) {
    ByteWriter out = to(need.host, Kind.LOAN, stored.length).writeUnsigned(need.typeNumber);
    ValueSlot.writeStored(out.writeString(need.key), stored);
  }

  private void commit() {
    Map<ObjectSlot, byte[]> values = new LinkedHashMap<>();
    while (changes.poll() instanceof Change change) {
      ObjectSlot slot = space.owned().slot(change.type, change.key);
      values.merge(slot, change.stored, (first, second) -> realChange(slot, first, second));
    }
    values.forEach(
        (slot, stored) -> {
          slot.load(stored);
          slot.setChanged(true);
        });
    values.clear();
    space.owned().commit(space.counters());
    space.counters().add(SchedulerCounter.TRANSACTIONS, records.size());
    while (records.poll() instanceof ReplayHost.Recorded recorded) {
      space.overlay().write(StateKey.ofRequest(recorded.requestId()), recorded.record());
    }
    digest += sliceDigest;
    sliceDigest = 0;
  }

  /**
   * Only one group can have changed an entity. Another may have encoded it unchanged, which gives
   * other bytes if an earlier version of Baton stored it.
   */
  private byte[] realChange(ObjectSlot slot, byte[] first, byte[] second) {
    byte[] before = space.owned().readBeforeBatch(slot.type, slot.key);
    byte[] unchanged = executor.encodeAgain(ObjectSlot.of(slot.type, slot.key, before));
    if (ValueSlot.isSameValue(first, unchanged)) {
      return second;
    } else if (ValueSlot.isSameValue(second, unchanged)) {
      return first;
    }
    throw new IllegalStateException("two groups of one logged batch have changed " + slot);
  }

  private BatchResult result(boolean needsSnapshot) {
    Batch last =
        batches.reversed().stream()
            .filter(batch -> batch.firstPosition() < position)
            .findFirst()
            .orElseThrow();
    return BatchResult.ofReplay(last, position, digest, roundCount, needsSnapshot, replayed);
  }

  private BatchResult actAsHost(RoundCounts fromOwners) {
    if (fromOwners.has(IS_FULL)) {
      return result(true);
    }
    roomiestWorker = WORKER_MASK - (int) (fromOwners.peak() & WORKER_MASK);
    hasAllLoggedKeys &= !fromOwners.has(HAS_WITHHELD);
    calls.removeIf(call -> call.position() >= endPosition);
    if (!calls.isEmpty()) {
      dropStruckCalls();
      calls.sort(Comparator.comparingLong(BatchPart.LoggedCall::position));
      host =
          new ReplayHost(
              program,
              batches,
              calls,
              endPosition,
              space.fingerprintKey(),
              budgetBytes,
              soleHost != ObjectSlot.NOBODY);
      calls = new ArrayList<>();
    }
    List<ReplaySlot> arrived = loans;
    loans = new ArrayList<>();
    if (host instanceof ReplayHost running) {
      background.accept(
          () -> {
            ReplayHost.Step step = running.advance(arrived);
            return () -> report(running, step);
          });
    } else {
      finishHostsRound(0, soleHost == outbox.self() ? endPosition : 0, 0, 0);
    }
    return null;
  }

  private void dropStruckCalls() {
    calls.removeIf(call -> struckPositions.contains(call.position()));
  }

  private void report(ReplayHost from, ReplayHost.Step step) {
    if (from != host) {
      return; // It has been discarded.
    }
    peakBytes = Math.max(peakBytes, host.peakBytes());
    space.counters().add(SchedulerCounter.ENTITY_CALLS, host.takeCallCount());
    switch (step) {
      case ReplayHost.Waiting(List<ReplaySlot> wanted) -> {
        space.counters().add(SchedulerCounter.REPLAY_MISSES, hasAllLoggedKeys ? 1 : 0);
        for (ReplaySlot name : wanted) {
          Kind kind = name == wanted.getFirst() ? Kind.NEED : Kind.HINT;
          ask(kind, outbox.self(), name.type.number(), name.key);
        }
        finishHostsRound(1, 0, 0, 0);
      }
      case ReplayHost.TooLarge() -> finishHostsRound(0, 0, TOO_LARGE, 0);
      case ReplayHost.Slice slice -> {
        writeBack(slice);
        if (slice.endPosition() == endPosition) {
          host = null;
        } else {
          space.counters().increment(SchedulerCounter.REPLAY_SLICES);
        }
        long ownDigest = slice.replayed().stream().mapToLong(ReplayedCalls::digest).sum();
        finishHostsRound(0, soleHost == outbox.self() ? slice.endPosition() : 0, 0, ownDigest);
      }
    }
  }

  private void writeBack(ReplayHost.Slice slice) {
    while (slice.changed().poll() instanceof ReplaySlot copy) {
      byte[] stored = copy.storedOrNull();
      ByteWriter out = to(outbox.ownerOf(copy.key), Kind.WRITE_BACK, stored.length);
      ValueSlot.writeStored(out.writeUnsigned(copy.type.number()).writeString(copy.key), stored);
    }
    while (slice.records().poll() instanceof ReplayHost.Recorded(String id, byte[] record)) {
      to(outbox.ownerOf(id), Kind.RECORD, record.length).writeString(id).writeBytes(record);
    }
    for (ReplayedCalls each : slice.replayed()) {
      ByteWriter out = to(0, Kind.REPLAYED, 0).writeUnsigned(each.batchPosition());
      out.writeLong(each.digest()).writeUnsigned(each.callCount());
      out.writeUnsigned(each.firstPosition()).writeString(each.firstRequestId());
    }
  }

  private void finishHostsRound(int waitingCount, long reached, int flags, long ownDigest) {
    boolean needsSnapshot =
        endPosition == lastEndPosition ? callbacks.needsSnapshot() : callbacks.isFullOfChanges();
    int allFlags = flags | (needsSnapshot ? NEEDS_SNAPSHOT : 0);
    finishRound(new RoundCounts(waitingCount, reached, allFlags, 0, ownDigest));
  }
}
