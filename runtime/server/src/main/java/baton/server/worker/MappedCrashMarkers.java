package baton.server.worker;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Crash.Evidence;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.run.CrashMarker;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Keeps the crash markers in a memory-mapped file. Each write reaches the page cache at once, with
 * no system call, so it survives any end of the process. Nothing is synced, since no request can
 * cause a loss of power.
 */
public final class MappedCrashMarkers implements CrashMarkers {
  private static final int MAX_CHARS = 255;

  /** Any text of that length fits, in UTF-8 and with its closing zero. */
  private static final int TEXT_BYTES = 3 * (MAX_CHARS + 1);

  // The offsets within one thread's marker.
  private static final int IS_SET = 0;
  private static final int IS_HEAVY = 1;
  private static final int IS_HEAP_FULL = 2;
  private static final int GENERATION = 8;
  private static final int REQUEST_ID = 16;
  private static final int WORKFLOW = REQUEST_ID + TEXT_BYTES;
  private static final int THREAD_ID = WORKFLOW + TEXT_BYTES;
  private static final int VISIT = THREAD_ID + Long.BYTES;
  private static final int STUCK_VISIT = VISIT + Long.BYTES;
  private static final int HEAVY_VISIT = STUCK_VISIT + Long.BYTES;
  private static final int NOTE_BYTES = 2_048;

  public static final int FILE_BYTES = THREAD_COUNT * NOTE_BYTES;

  /** One run of a request's code on a thread. Each has a higher number than the thread's last. */
  record Visit(long threadId, long number) {}

  private final Path file;
  private final MemorySegment notes;
  private final AtomicLong loopTurns = new AtomicLong();
  private volatile Optional<Crash> lastCrash;

  /** Takes over what the last process left in that file, or makes it. */
  public MappedCrashMarkers(Path file) throws IOException {
    this.file = file;
    if (!Files.exists(file) || Files.size(file) != FILE_BYTES) {
      Files.write(file, new byte[FILE_BYTES]); // A sparse file could fail later, on a full disk.
    }
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      notes = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
    }
    // Whatever ran beside a stuck request did not end the process.
    lastCrash = read(this::isStuck).or(() -> read(_ -> true));
  }

  @Override
  public CrashMarker noteOf(int thread, long generation) {
    return new Marker(segmentOf(thread), generation, loopTurns);
  }

  @Override
  public Optional<Crash> lastCrash() {
    return lastCrash;
  }

  @Override
  public void forgetLastCrash() {
    if (lastCrash.isPresent()) {
      notes.fill((byte) 0);
      lastCrash = Optional.empty();
    }
  }

  /** The most that a request may take on any thread. */
  long loopTurns() {
    return loopTurns.get();
  }

  /** What that thread is running now, or null. Any thread may call this, and the next four. */
  Visit visitOf(int thread) {
    VarHandle.acquireFence();
    MemorySegment note = segmentOf(thread);
    // What an earlier process left stays set until it has been reported.
    return lastCrash.isEmpty() && note.get(JAVA_BOOLEAN, IS_SET)
        ? new Visit(note.get(JAVA_LONG, THREAD_ID), note.get(JAVA_LONG, VISIT))
        : null;
  }

  /** It names the visit, so it says nothing of the next one if this has just ended. */
  void markStuck(int thread, Visit visit) {
    segmentOf(thread).set(JAVA_LONG, STUCK_VISIT, visit.number);
    VarHandle.releaseFence();
  }

  /** Likewise, for a visit that takes far more memory than it has been charged for. */
  void markHeavy(int thread, Visit visit) {
    segmentOf(thread).set(JAVA_LONG, HEAVY_VISIT, visit.number);
    VarHandle.releaseFence();
  }

  void setHeapFull(boolean isFull) {
    if (lastCrash.isEmpty()) {
      segmentOf(WORKER_THREAD).set(JAVA_BOOLEAN, IS_HEAP_FULL, isFull);
    }
  }

  /** The requests that are stuck in this process now, if any. */
  Optional<Crash> stuck() {
    VarHandle.acquireFence();
    return lastCrash.isEmpty() ? read(this::isStuck) : Optional.empty();
  }

  /** The process is ending for a reason that no request is to blame for. */
  void discard() {
    var _ = file.toFile().delete(); // At worst, a request is suspected once.
  }

  private MemorySegment segmentOf(int thread) {
    return notes.asSlice((long) thread * NOTE_BYTES, NOTE_BYTES);
  }

  private boolean isStuck(MemorySegment note) {
    return namesItsVisit(note, STUCK_VISIT);
  }

  private static boolean namesItsVisit(MemorySegment note, int offset) {
    long visit = note.get(JAVA_LONG, VISIT);
    return visit != 0 && visit == note.get(JAVA_LONG, offset);
  }

  private Evidence evidenceIn(MemorySegment note) {
    if (isStuck(note)) {
      return Evidence.STUCK;
    } else if (note.get(JAVA_BOOLEAN, IS_HEAVY) || namesItsVisit(note, HEAVY_VISIT)) {
      return Evidence.HEAVY;
    }
    return segmentOf(WORKER_THREAD).get(JAVA_BOOLEAN, IS_HEAP_FULL)
        ? Evidence.HEAP_FULL
        : Evidence.RUNNING;
  }

  private Optional<Crash> read(Predicate<MemorySegment> isWanted) {
    List<Crash.Suspect> suspects = new ArrayList<>();
    long generation = Long.MIN_VALUE;
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      MemorySegment note = segmentOf(thread);
      if (note.get(JAVA_BOOLEAN, IS_SET) && isWanted.test(note)) {
        generation = Math.max(generation, note.get(JAVA_LONG, GENERATION));
        suspects.add(
            new Crash.Suspect(textAt(note, REQUEST_ID), textAt(note, WORKFLOW), evidenceIn(note)));
      }
    }
    return suspects.isEmpty()
        ? Optional.empty()
        : Optional.of(new Crash(generation, List.copyOf(suspects)));
  }

  /** The copy ends in a zero even if the file is damaged. */
  private static String textAt(MemorySegment note, int offset) {
    return MemorySegment.ofArray(new byte[TEXT_BYTES + 1])
        .copyFrom(note.asSlice(offset, TEXT_BYTES))
        .getString(0);
  }

  private record Marker(MemorySegment note, long generation, AtomicLong loopTurns)
      implements CrashMarker {
    @Override
    public void expectTurns(long turns) {
      loopTurns.set(turns);
    }

    @Override
    public void set(String requestId, String workflow) {
      note.set(JAVA_LONG, VISIT, note.get(JAVA_LONG, VISIT) + 1);
      note.set(JAVA_LONG, THREAD_ID, Thread.currentThread().threadId());
      note.set(JAVA_BOOLEAN, IS_HEAVY, false);
      note.set(JAVA_LONG, GENERATION, generation);
      note.setString(REQUEST_ID, shortened(requestId));
      note.setString(WORKFLOW, shortened(workflow));
      VarHandle.storeStoreFence(); // A kill must not find the flag set on half a note.
      note.set(JAVA_BOOLEAN, IS_SET, true);
      VarHandle.storeStoreFence();
    }

    @Override
    public void markHeavy() {
      note.set(JAVA_BOOLEAN, IS_HEAVY, true);
      VarHandle.storeStoreFence();
    }

    @Override
    public void clear() {
      note.set(JAVA_BOOLEAN, IS_SET, false);
      VarHandle.storeStoreFence();
    }

    private static String shortened(String text) {
      return text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) : text;
    }
  }
}
