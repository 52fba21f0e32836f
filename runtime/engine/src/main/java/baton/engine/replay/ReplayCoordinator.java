package baton.engine.replay;

import baton.engine.batch.BatchPart;
import baton.engine.batch.ReplayInput;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs the batches after a snapshot again, a stretch at a time. It works for the log of any
 * scheduler, since the order alone decides the results. It has no threads and no clock.
 *
 * <p>A stretch that several workers first ran is dealt out to the {@link ReplayMember}s, which run
 * it side by side. Any other, and one that they give up, runs here in order: it reads the calls,
 * fetches the objects that the log names for them, and has a {@link ReplayHost} run them. That
 * writes back and forgets whenever its budget is spent, so the calls, their keys and the objects
 * each take at most one budget, beyond what a single request needs.
 *
 * <p>The first try leaves out the {@link KeptBatches}, if the rest is then one stretch.
 *
 * <p>After each stretch or slice every owner has the state at one position, so one that is full of
 * changes can have a snapshot cut there.
 */
public final class ReplayCoordinator {
  /** It may not call back before it has returned. */
  public interface Listener {
    /** Adds to one of the worker's counters. */
    void count(String counter, long amount);

    /** Every owner has just that state. Have them all cut a snapshot, and then {@link #resume}. */
    void paused(CutPoint at);

    /**
     * Like {@link #paused}, but a call after that point does not fit this worker's heap. Only a
     * larger worker can get further.
     */
    default void outgrown(CutPoint at) {
      throw new IllegalStateException("a call after position " + at.position() + " does not fit");
    }

    /** It has gone past a batch that differs from its first run, as that sentence tells. */
    default void differed(String how) {
      throw new IllegalStateException("a replay differs " + how);
    }

    /** Every owner has that state, and each batch has given the results that it first did. */
    void ended(CutPoint at);
  }

  private enum Stage {
    NEW,
    SIDE_BY_SIDE,
    READING,
    FETCHING,
    RUNNING,
    WRITING,
    PAUSED,
    ENDED
  }

  /** The objects of one fetch may take this share of the budget. Batches are joined to fill it. */
  private static final int FETCHES_IN_A_BUDGET = 4;

  /** Changes leave in pieces of about this size, so that no buffer holds them all. */
  private static final int PIECE_BYTES = 512 << 10;

  private final Program program;
  private final Placement owners;
  private final List<LoggedBatch> batches;
  private final long fingerprintKey;
  private final long budgetBytes;
  private final long laneBudgetBytes;
  private final ReplayEnvironment environment;
  private final ReplayMember.Ports ports;
  private final Listener listener;
  private final UnparsedAnswers unparsed;
  private final DigestCheck digests;
  private Stage stage = Stage.NEW;

  /** What the owners have, once they have answered the last slice. */
  private CutPoint reached;

  /** The first batch that has a position from there on. */
  private int nextBatch;

  private int awaitedAnswers;
  private boolean needsCut;
  private List<ReplaySlot> loans = new ArrayList<>();

  /** Null between two stretches. */
  private ReplayHost host;

  private long stretchEnd;

  /** What the lanes have run of the present stretch. */
  private final List<ReplayedCalls> replayedInLanes = new ArrayList<>();

  /** Empty except during a first stretch that has all batches. */
  private KeptBatches kept = KeptBatches.NONE;

  /** In the order in which they get lanes. */
  private List<Integer> laneWorkers = List.of();

  /** The end of the last stretch that the lanes have given up. */
  private long abandonedEnd;

  /**
   * The batches are those after the start, in order. That may lie within the first.
   *
   * @param budgetBytes that of this worker
   * @param laneBudgetBytes that of the smallest worker
   */
  public ReplayCoordinator(
      Program program,
      Placement owners,
      CutPoint start,
      long fingerprintKey,
      List<LoggedBatch> batches,
      long budgetBytes,
      long laneBudgetBytes,
      ReplayEnvironment environment,
      ReplayMember.Ports ports,
      Listener listener) {
    this.listener = listener;
    this.program = program;
    this.owners = owners;
    this.batches = List.copyOf(batches);
    this.budgetBytes = budgetBytes;
    this.laneBudgetBytes = laneBudgetBytes;
    this.environment = environment;
    this.ports = ports;
    this.fingerprintKey = fingerprintKey;
    unparsed = new UnparsedAnswers(program, this.batches);
    digests =
        new DigestCheck(
            start,
            this.batches,
            environment,
            logged -> kept.contains(logged) || unparsed.hasAnyIn(logged),
            listener::differed);
    reached = start;
  }

  /**
   * Call it once every owner has the state at the start. With nothing to replay, it ends at once.
   */
  public void start(Map<Integer, KeptBatches.Offer> offersByWorker) {
    require(Stage.NEW);
    laneWorkers = LaneAssignment.preferredWorkers(owners.workerCount(), offersByWorker, batches);
    kept = new KeptBatches(offersByWorker, batches, reached.position());
    assignTheRest().ifPresentOrElse(this::deal, this::goOnWithoutKeptWork);
  }

  public void receive(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    int kind = in.readByte();
    if (kind == ReplayMessages.VALUES) {
      require(Stage.FETCHING);
      while (in.hasMore()) {
        loans.add(ReplayMessages.readValue(in, program.entityTypes()));
      }
      if (--awaitedAnswers == 0) {
        run();
      }
    } else if (kind == ReplayMessages.DIGESTS) {
      require(Stage.SIDE_BY_SIDE);
      while (in.hasMore()) {
        replayedInLanes.add(ReplayedCalls.readFrom(in));
      }
    } else {
      boolean isApplied = kind == ReplayMessages.APPLIED;
      require(isApplied && stage == Stage.WRITING ? Stage.WRITING : Stage.SIDE_BY_SIDE);
      needsCut |= isApplied && in.readBoolean();
      if (--awaitedAnswers == 0) {
        if (stage == Stage.SIDE_BY_SIDE) {
          lanesEnded(isApplied); // Every owner has heard the same verdicts.
        }
        goOn();
      }
    }
  }

  /** Each owner must get the word to cut before it gets anything that is sent from now on. */
  public void resume() {
    require(Stage.PAUSED);
    needsCut = false;
    digests.noteCut(reached.position());
    goOn();
  }

  /** Stops after the call that is running. The ports must deliver nothing more. */
  public void close() {
    stage = Stage.ENDED;
    if (host != null) {
      host.close(ports::run);
      host = null;
    }
  }

  private void goOn() {
    if (nextBatch == batches.size()) {
      stage = Stage.ENDED;
      listener.ended(reached);
    } else if (needsCut) {
      stage = Stage.PAUSED;
      listener.paused(reached);
    } else if (host != null) {
      run();
    } else {
      assignLanes().ifPresentOrElse(this::deal, () -> read(nextStretch()));
    }
  }

  /** A host has no versions from the middle of its work, so a stretch cannot end there. */
  private Optional<LaneAssignment> assignTheRest() {
    if (kept.isEmpty() || batches.getFirst().batch().firstPosition() < reached.position()) {
      return Optional.empty();
    }
    return Optional.of(
            LaneAssignment.longestOf(
                kept.emptiedIn(batches), laneWorkers, environment, laneBudgetBytes))
        .filter(assignment -> assignment.batchCount() == batches.size());
  }

  private void goOnWithoutKeptWork() {
    kept = KeptBatches.NONE;
    goOn();
  }

  /** A lane runs only whole batches. */
  private Optional<LaneAssignment> assignLanes() {
    long first = batches.get(nextBatch).batch().firstPosition();
    return first < reached.position() || first < abandonedEnd
        ? Optional.empty()
        : LaneAssignment.of(
            batches.subList(nextBatch, batches.size()), laneWorkers, environment, laneBudgetBytes);
  }

  private void deal(LaneAssignment assignment) {
    stage = Stage.SIDE_BY_SIDE;
    List<LoggedBatch> stretch = batches.subList(nextBatch, nextBatch + assignment.batchCount());
    stretchEnd = stretch.getLast().endPosition();
    awaitedAnswers = owners.workerCount();
    replayedInLanes.clear();
    int laneCount = assignment.laneCount();
    for (int worker = owners.workerCount() - 1; worker >= 0; worker--) { // The largest goes first.
      if (!kept.indexesOf(worker).isEmpty()) {
        ports.send(worker, KeptVersions.order(reached.position(), stretch, kept.indexesOf(worker)));
      }
      ports.send(worker, LaneInput.share(laneCount, stretch, assignment.lanes().get(worker)));
    }
  }

  private void lanesEnded(boolean areComplete) {
    listener.count(areComplete ? "stretches_replayed_side_by_side" : "stretches_replayed_again", 1);
    if (areComplete) {
      moveTo(stretchEnd, replayedInLanes);
      listener.count("positions_kept", kept.positionCount());
    } else if (kept.isEmpty()) {
      abandonedEnd = stretchEnd;
    }
    kept = KeptBatches.NONE;
  }

  /** It never spans the positions that a restore has skipped. */
  private List<LoggedBatch> nextStretch() {
    int end = nextBatch + 1;
    for (long bytes = InputReader.memoryBytesOf(batches.get(nextBatch));
        end < batches.size();
        end++) {
      bytes += InputReader.memoryBytesOf(batches.get(end));
      if (bytes > budgetBytes / FETCHES_IN_A_BUDGET
          || batches.get(end).batch().firstPosition() != batches.get(end - 1).endPosition()) {
        break;
      }
    }
    return batches.subList(nextBatch, end);
  }

  private void read(List<LoggedBatch> stretch) {
    stage = Stage.READING;
    List<Payload> parts = stretch.stream().flatMap(logged -> logged.parts().stream()).toList();
    long first = reached.position();
    long end = stretch.getLast().endPosition();
    ports.read(
        log -> InputReader.read(log, parts, first, end, budgetBytes, unparsed::findIn),
        input -> begin(stretch, input));
  }

  private void begin(List<LoggedBatch> stretch, ReplayInput input) {
    require(Stage.READING);
    environment.requireCheckable(stretch, input.undigested());
    stretchEnd = input.endPosition();
    List<BatchPart.LoggedCall> calls =
        BatchPart.effectiveCalls(
            List.of(new BatchPart(input.calls(), List.of(), input.strikes(), List.of())));
    host =
        new ReplayHost(
            program,
            stretch.stream().map(LoggedBatch::batch).toList(),
            calls,
            input.undigested(),
            unparsed,
            stretchEnd,
            fingerprintKey,
            budgetBytes,
            ports.heapBytes(),
            true);
    fetch(
        input.keys().stream()
            .map(logged -> new Name(logged.typeNumber(), logged.key()))
            .distinct()
            .toList(),
        /* needsFirst= */ false);
  }

  private record Name(int typeNumber, String key) {}

  /** An owner leaves out what does not fit its share, unless a call is waiting for it. */
  private void fetch(List<Name> names, boolean needsFirst) {
    stage = Stage.FETCHING;
    ByteWriter[] messages = new ByteWriter[owners.workerCount()];
    long roomBytes =
        Math.min(budgetBytes / owners.workerCount(), laneBudgetBytes) / FETCHES_IN_A_BUDGET;
    for (Name name : names) {
      int owner = owners.ownerOf(name.key);
      if (messages[owner] == null) {
        messages[owner] = ReplayMessages.begin(ReplayMessages.FETCH).writeUnsigned(roomBytes);
        messages[owner].writeBoolean(needsFirst && awaitedAnswers == 0);
        awaitedAnswers++;
      }
      ReplayMessages.writeName(messages[owner], name.typeNumber, name.key);
    }
    sendAll(messages);
    if (names.isEmpty()) {
      run();
    }
  }

  private void run() {
    stage = Stage.RUNNING;
    ReplayHost running = host;
    List<ReplaySlot> arrived = loans;
    loans = new ArrayList<>();
    ports.run(
        () -> {
          ReplayHost.Step step = running.advance(arrived);
          return () -> ran(step);
        });
  }

  private void ran(ReplayHost.Step step) {
    require(Stage.RUNNING);
    listener.count("entity_calls", host.takeCallCount());
    switch (step) {
      case ReplayHost.Waiting(List<ReplaySlot> wanted) -> {
        listener.count("replay_misses", 1);
        fetch(
            wanted.stream().map(slot -> new Name(slot.type.number(), slot.key)).toList(),
            /* needsFirst= */ true);
      }
      case ReplayHost.Slice slice -> {
        listener.count("replays_over_budget", host.peakBytes() > budgetBytes ? 1 : 0);
        moveTo(slice.endPosition(), slice.replayed());
        writeBack(slice);
      }
      case ReplayHost.TooLarge() -> {
        host.close(ports::run);
        host = null;
        stage = Stage.PAUSED;
        listener.outgrown(reached);
      }
    }
  }

  private void moveTo(long position, List<ReplayedCalls> replayed) {
    long digest = reached.digest() + digests.check(replayed, position);
    long timeMillis = reached.timeMillis();
    long horizonMillis = reached.horizonMillis();
    for (; nextBatch < batches.size(); nextBatch++) {
      LoggedBatch logged = batches.get(nextBatch);
      if (logged.batch().firstPosition() < position) {
        timeMillis = logged.batch().timeMillis();
        horizonMillis = Math.max(horizonMillis, logged.batch().idRules().horizonMillis());
      }
      if (logged.endPosition() > position) {
        listener.count(
            "replay_slices_within_batches", logged.batch().firstPosition() < position ? 1 : 0);
        break;
      }
    }
    reached = new CutPoint(position, timeMillis, horizonMillis, digest);
    listener.count("replay_slices", nextBatch < batches.size() ? 1 : 0);
    host = position == stretchEnd ? null : host;
  }

  private void writeBack(ReplayHost.Slice slice) {
    stage = Stage.WRITING;
    ByteWriter[] pieces = new ByteWriter[owners.workerCount()];
    while (slice.changed().poll() instanceof ReplaySlot copy) {
      write(pieces, copy.type.number(), copy.key, copy.storedOrNull());
    }
    while (slice.records().poll() instanceof ReplayHost.Recorded(String id, byte[] record)) {
      write(pieces, ReplayMessages.RECORD, id, record);
    }
    sendAll(pieces);
    awaitedAnswers = owners.workerCount();
    for (int owner = 0; owner < owners.workerCount(); owner++) {
      ports.send(owner, new byte[] {ReplayMessages.END_OF_SLICE});
    }
  }

  private void write(ByteWriter[] pieces, int typeNumber, String key, byte[] stored) {
    int owner = owners.ownerOf(key);
    if (pieces[owner] == null) {
      pieces[owner] = ReplayMessages.begin(ReplayMessages.WRITE_BACK);
    }
    ReplayMessages.writeValue(pieces[owner], typeNumber, key, stored);
    if (pieces[owner].size() >= PIECE_BYTES) {
      ports.send(owner, pieces[owner].toByteArray());
      pieces[owner] = null;
    }
  }

  private void sendAll(ByteWriter[] messages) {
    for (int owner = 0; owner < messages.length; owner++) {
      if (messages[owner] != null) {
        ports.send(owner, messages[owner].toByteArray());
      }
    }
  }

  private void require(Stage expected) {
    if (stage != expected) {
      throw new IllegalStateException("the replay is " + stage + ", not " + expected);
    }
  }
}
