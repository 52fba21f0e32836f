package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ReplayInput;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.Ordering.CutPoint;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the batches after a snapshot again on one worker, in the order of their positions. It works
 * for the log of any scheduler, since the order alone decides the results.
 *
 * <p>It reads a stretch of calls, fetches the objects that the log names for them, and has a {@link
 * ReplayHost} run them. That writes back and forgets whenever its budget is spent. Every owner then
 * has the state at one position, so one that is full of changes can have a snapshot cut there.
 *
 * <p>The calls, their keys and the objects each take at most one budget, beyond what a single
 * request needs. It has no threads and no clock.
 */
public final class SerialReplay {
  /** None of these may call back before it has returned. */
  public interface Ports {
    /** To that owner's {@link ReplayOwner}, in order. Its answers come to {@link #receive}. */
    void send(int owner, byte[] message);

    /** Does work that blocks on the log, again until it succeeds. */
    void read(Function<Log, ReplayInput> work, Consumer<ReplayInput> done);

    /** Runs application code, always on one other thread, and then its result on this one. */
    void run(Supplier<Runnable> work);

    /** Adds to one of the worker's counters. */
    void count(String counter, long amount);

    /** Every owner has just that state. Have them all cut a snapshot, and then {@link #resume}. */
    void paused(CutPoint at);

    /** Every owner has that state, and each batch has given the results that it first did. */
    void ended(CutPoint at);
  }

  private enum Stage {
    NEW,
    READING,
    FETCHING,
    RUNNING,
    WRITING,
    PAUSED,
    ENDED
  }

  /** The objects of one fetch may take this share of the budget. Batches are joined to fill it. */
  private static final int FETCHES_IN_A_BUDGET = 4;

  /** A guess for a batch that does not say what it took. A wrong one costs only round trips. */
  private static final int OBJECT_BYTES_FOR_AN_INPUT_BYTE = 16;

  /** Changes leave in pieces of about this size, so that no buffer holds them all. */
  private static final int PIECE_BYTES = 512 << 10;

  private final Program program;
  private final Placement owners;
  private final List<LoggedBatch> batches;
  private final long fingerprintKey;
  private final long budgetBytes;
  private final Ports ports;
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

  /** The batches are those after the snapshot, in order. It may hold the start of the first. */
  public SerialReplay(
      Program program,
      Placement owners,
      Snapshot snapshot,
      List<LoggedBatch> batches,
      long budgetBytes,
      Ports ports) {
    this.program = program;
    this.owners = owners;
    this.batches = List.copyOf(batches);
    this.budgetBytes = budgetBytes;
    this.ports = ports;
    fingerprintKey = snapshot.fingerprintKey();
    digests = new DigestCheck(snapshot, this.batches);
    reached =
        new CutPoint(
            snapshot.position(),
            snapshot.timeMillis(),
            snapshot.horizonMillis(),
            snapshot.digest());
  }

  /** Call it once every owner has the snapshot. With nothing to replay, it ends at once. */
  public void start() {
    require(Stage.NEW);
    goOn();
  }

  public void receive(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    if (in.readByte() == ReplayMessages.VALUES) {
      require(Stage.FETCHING);
      while (in.hasMore()) {
        loans.add(ReplayMessages.readValue(in, program.entityTypes()));
      }
      if (--awaitedAnswers == 0) {
        run();
      }
    } else {
      require(Stage.WRITING);
      needsCut |= in.readBoolean();
      if (--awaitedAnswers == 0) {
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
      ports.ended(reached);
    } else if (needsCut) {
      stage = Stage.PAUSED;
      ports.paused(reached);
    } else if (host != null) {
      run();
    } else {
      read(nextStretch());
    }
  }

  /** It never spans the positions that a restore has skipped. */
  private List<LoggedBatch> nextStretch() {
    int end = nextBatch + 1;
    for (long bytes = bytesOf(batches.get(nextBatch)); end < batches.size(); end++) {
      bytes += bytesOf(batches.get(end));
      if (bytes > budgetBytes / FETCHES_IN_A_BUDGET
          || batches.get(end).batch().firstPosition() != batches.get(end - 1).endPosition()) {
        break;
      }
    }
    return batches.subList(nextBatch, end);
  }

  private static long bytesOf(LoggedBatch logged) {
    long inputBytes = 0;
    for (Payload part : logged.parts()) {
      inputBytes +=
          part instanceof Payload.InlinePayload(byte[] bytes)
              ? bytes.length
              : InputReader.bytesInTheLog(part);
    }
    return Math.max(logged.memoryBytes(), OBJECT_BYTES_FOR_AN_INPUT_BYTE * inputBytes);
  }

  private void read(List<LoggedBatch> stretch) {
    stage = Stage.READING;
    List<Payload> parts = stretch.stream().flatMap(logged -> logged.parts().stream()).toList();
    long first = reached.position();
    long end = stretch.getLast().endPosition();
    ports.read(
        log -> InputReader.read(log, parts, first, end, budgetBytes),
        input -> begin(stretch.stream().map(LoggedBatch::batch).toList(), input));
  }

  private void begin(List<Batch> stretch, ReplayInput input) {
    require(Stage.READING);
    stretchEnd = input.endPosition();
    List<BatchPart.LoggedCall> calls =
        BatchPart.effectiveCalls(List.of(new BatchPart(input.calls(), List.of(), input.strikes())));
    host = new ReplayHost(program, stretch, calls, stretchEnd, fingerprintKey, budgetBytes, true);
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
    long roomBytes = budgetBytes / FETCHES_IN_A_BUDGET / owners.workerCount();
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
    ports.count("entity_calls", host.takeCallCount());
    switch (step) {
      case ReplayHost.Waiting(List<ReplaySlot> wanted) -> {
        ports.count("replay_misses", 1);
        fetch(
            wanted.stream().map(slot -> new Name(slot.type.number(), slot.key)).toList(),
            /* needsFirst= */ true);
      }
      case ReplayHost.Slice slice -> {
        digests.check(slice.replayed(), slice.endPosition());
        ports.count("replays_over_budget", host.peakBytes() > budgetBytes ? 1 : 0);
        moveTo(slice);
        ports.count("replay_slices", nextBatch < batches.size() ? 1 : 0);
        writeBack(slice);
      }
      case ReplayHost.TooLarge() -> throw new IllegalStateException("a sole host slices instead");
    }
  }

  private void moveTo(ReplayHost.Slice slice) {
    long position = slice.endPosition();
    long timeMillis = reached.timeMillis();
    long horizonMillis = reached.horizonMillis();
    for (; nextBatch < batches.size(); nextBatch++) {
      LoggedBatch logged = batches.get(nextBatch);
      if (logged.batch().firstPosition() < position) {
        timeMillis = logged.batch().timeMillis();
        horizonMillis = Math.max(horizonMillis, logged.batch().idRules().horizonMillis());
      }
      if (logged.endPosition() > position) {
        break;
      }
    }
    long digest =
        reached.digest() + slice.replayed().stream().mapToLong(ReplayedCalls::digest).sum();
    reached = new CutPoint(position, timeMillis, horizonMillis, digest);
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
