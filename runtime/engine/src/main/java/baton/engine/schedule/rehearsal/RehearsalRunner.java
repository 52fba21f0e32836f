package baton.engine.schedule.rehearsal;

import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.RunAhead;
import baton.engine.schedule.objects.ObjectSlot;
import baton.steps.program.Program;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs this worker's rehearsals on a background thread, and fetches the objects that they lack in
 * between. To bound memory, many small ones may be under way at once, but only one large one.
 */
public final class RehearsalRunner {
  /** The way to a lane's thread. */
  public interface Background {
    /** Runs the work on that thread, and then what it returns on the scheduler's. */
    void run(RehearsalLane lane, Supplier<Runnable> work);
  }

  private static final int MAX_AT_ONCE = 256;

  private final class Entry {
    final List<Submission.Call> calls;
    final Batch batch;
    final boolean isFirstSure;
    final Consumer<List<RehearsalResult>> ended;
    Rehearsal rehearsal;
    int id;
    int awaitedReplies;

    Entry(
        List<Submission.Call> calls,
        Batch batch,
        boolean isFirstSure,
        Consumer<List<RehearsalResult>> ended) {
      this.calls = calls;
      this.batch = batch;
      this.isFirstSure = isFirstSure;
      this.ended = ended;
    }

    /**
     * The memory that it may still take. If the large rehearsal runs out, its request is refused,
     * so it is not charged for what the limits allow every request.
     */
    long spareBytes() {
      return this == large
          ? roomBytes - rehearsal.unlimitedBytes()
          : roomBytes / MAX_AT_ONCE - rehearsal.sizeBytes();
    }
  }

  private final RehearsalLane lane;
  private final Program program;
  private final CrashMarker marker;
  private final ObjectFetcher fetcher;
  private final Background background;
  private final long roomBytes;

  /** After this many loop turns, the results so far are given before more calls are begun. */
  private final long maxTurns;

  /** Only the lane's thread uses it. */
  private final RunAhead<ObjectSlot> runAhead;

  // The number of requests that a worker holds bounds these queues.
  private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
  private final ArrayDeque<Entry> waitingForRoom = new ArrayDeque<>();

  private final Int2ObjectMap<Entry> active = new Int2ObjectOpenHashMap<>();
  private List<Entry> ready = new ArrayList<>();
  private List<Rehearsal> abandoned = new ArrayList<>();
  private Entry large;
  private int nextId;
  private boolean isThreadBusy;
  private boolean isPaused;
  private boolean isOutOfTime;
  private long fetchCount;
  private boolean allowsHeavy = true;

  /** The lane's thread reads it, since that outlives generations and may have jobs of many. */
  private volatile boolean isDiscarded;

  public RehearsalRunner(
      RehearsalLane lane,
      Program program,
      CrashMarker marker,
      ObjectFetcher fetcher,
      Background background,
      long roomBytes,
      long maxTurns) {
    this.maxTurns = maxTurns;
    this.marker = marker;
    this.lane = lane;
    this.program = program;
    this.fetcher = fetcher;
    this.background = background;
    this.roomBytes = roomBytes;
    runAhead = new RunAhead<>(program.entityTypes().size(), ObjectSlot::new);
  }

  /**
   * Rehearses the calls in order, each on what the last has left, and calls back with the results
   * of the first few. If the first call's objects do not fit in memory, the only result says so.
   * There are none if it is heavy, and that is not allowed.
   *
   * @param isFirstSure whether the first call may use only objects that it has asked for, which in
   *     the reserving lane are reserved
   */
  public void rehearse(
      List<Submission.Call> calls,
      Batch batch,
      boolean isFirstSure,
      Consumer<List<RehearsalResult>> ended) {
    isOutOfTime = false;
    (lane == RehearsalLane.RESERVING ? waitingForRoom : waiting)
        .add(new Entry(calls, batch, isFirstSure, ended));
    proceed();
  }

  /**
   * While paused it advances no rehearsal, so that results do not pile up ahead of the batches.
   * Even one that holds little so far may end with a large result.
   */
  public void setPaused(boolean paused) {
    isPaused = paused;
    proceed();
  }

  /** The rehearsals under way start no further call, and give the results that they have. */
  public void finishSoon() {
    isOutOfTime = true;
  }

  public boolean isFinishing() {
    return isOutOfTime;
  }

  /** How often its rehearsals have asked for objects. */
  public long fetchCount() {
    return fetchCount;
  }

  /** Whether any rehearsal has begun and not ended. */
  public boolean isBusy() {
    return !active.isEmpty();
  }

  /** While not allowed, a call that could fill the heap ends as if it did not fit in memory. */
  public void allowHeavy(boolean allowed) {
    allowsHeavy = allowed;
  }

  /** Frees what unfinished rehearsals have parked. It cannot be used afterwards. */
  public void discard() {
    isDiscarded = true;
    List<Rehearsal> unwanted = new ArrayList<>(abandoned);
    active.values().forEach(entry -> unwanted.add(entry.rehearsal));
    if (!unwanted.isEmpty()) {
      background.run(
          lane,
          () -> {
            unwanted.forEach(Rehearsal::discard);
            return () -> {};
          });
    }
  }

  /** An owner's answer to a fetch. */
  public void receive(int id, List<ObjectSlot> copies) {
    Entry entry = active.get(id);
    copies.forEach(entry.rehearsal::supply);
    if (--entry.awaitedReplies == 0) {
      ready.add(entry);
      proceed();
    }
  }

  private void proceed() {
    if (!isPaused && large == null && !waitingForRoom.isEmpty()) {
      large = waitingForRoom.remove();
      activate(large);
    }
    while (!isPaused && active.size() < MAX_AT_ONCE && !waiting.isEmpty()) {
      activate(waiting.remove());
    }
    if (!isPaused && !isThreadBusy && !(ready.isEmpty() && abandoned.isEmpty())) {
      startJob();
    }
  }

  private void activate(Entry entry) {
    entry.rehearsal = new Rehearsal(program, marker, entry.batch, entry.calls, maxTurns);
    entry.id = nextId++;
    active.put(entry.id, entry);
    ready.add(entry);
  }

  private void startJob() {
    List<Entry> entries = ready;
    List<Rehearsal> unwanted = abandoned;
    ready = new ArrayList<>();
    abandoned = new ArrayList<>();
    long smallBytes = roomBytes / MAX_AT_ONCE;
    boolean jobAllowsHeavy = allowsHeavy;
    boolean jobIsOutOfTime = isOutOfTime;
    isThreadBusy = true;
    background.run(
        lane,
        () -> {
          unwanted.forEach(Rehearsal::discard);
          List<List<ObjectSlot>> wanted = new ArrayList<>();
          // Stop once much has been allocated, so that oversized rehearsals are dealt with before
          // others grow too.
          for (long grown = 0, turns = 0;
              wanted.size() < entries.size()
                  && !isDiscarded
                  && grown <= roomBytes / 2
                  && turns < maxTurns; ) {
            Rehearsal rehearsal = entries.get(wanted.size()).rehearsal;
            long turnsBefore = rehearsal.spentTurns();
            wanted.add(rehearsal.advance(runAhead, roomBytes, jobAllowsHeavy, jobIsOutOfTime));
            turns += rehearsal.spentTurns() - turnsBefore;
            grown += Math.max(0, rehearsal.sizeBytes() - smallBytes);
          }
          return isDiscarded ? () -> {} : () -> jobEnded(entries, wanted);
        });
  }

  private void jobEnded(List<Entry> entries, List<List<ObjectSlot>> wanted) {
    ready.addAll(0, entries.subList(wanted.size(), entries.size()));
    for (int i = 0; i < wanted.size(); i++) {
      advanced(entries.get(i), wanted.get(i));
    }
    isThreadBusy = false;
    proceed();
  }

  private void advanced(Entry entry, List<ObjectSlot> wanted) {
    Rehearsal rehearsal = entry.rehearsal;
    boolean hasEnded = wanted.isEmpty() && !rehearsal.lacksWhatItAskedFor();
    boolean fits = !rehearsal.lacksWhatItAskedFor() && entry.spareBytes() >= 0;
    if (hasEnded || (!fits && entry == large)) {
      deactivate(entry);
      boolean isOversized = !hasEnded && rehearsal.results().isEmpty();
      entry.ended.accept(isOversized ? List.of(rehearsal.givenUp()) : rehearsal.results());
    } else if (fits) {
      fetch(entry, wanted);
    } else if (large == null
        && waitingForRoom.isEmpty()
        && !wanted.isEmpty()
        && rehearsal.sizeBytes() < roomBytes) {
      large = entry;
      fetch(entry, wanted);
    } else {
      deactivate(entry);
      waitingForRoom.add(entry);
    }
  }

  private void fetch(Entry entry, List<ObjectSlot> wanted) {
    fetchCount++;
    boolean wantsBusy =
        entry.rehearsal.followsAChain()
            && !(entry.isFirstSure && entry.rehearsal.results().isEmpty());
    entry.awaitedReplies =
        fetcher.ask(lane, entry.id, wanted, entry.spareBytes(), entry == large, wantsBusy);
  }

  private void deactivate(Entry entry) {
    active.remove(entry.id);
    if (entry.rehearsal.isInACall()) {
      abandoned.add(entry.rehearsal);
    }
    entry.rehearsal = null;
    large = entry == large ? null : large;
  }
}
