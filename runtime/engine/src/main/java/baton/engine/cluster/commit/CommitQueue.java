package baton.engine.cluster.commit;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.RecordQueue;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Decides which batches each manifest lists. It has no clock and does no I/O.
 *
 * <p>A batch is listed once it has been reported and its sources are listed. Its sources are the
 * batches that wrote what it read, and it waits for no others, so a slow host holds up only those
 * that depend on it. Sources have lower positions, so batches cannot wait in a cycle.
 *
 * <p>One manifest is in flight at a time, and whatever becomes ready meanwhile shares the next.
 */
public final class CommitQueue {
  static final int MAX_MANIFEST_BYTES = RecordQueue.MAX_MANIFEST_BYTES;

  // Upper bounds on what a listed batch, a part and an offset take besides inline bytes.
  private static final int BATCH_BYTES = 88;
  private static final int PART_BYTES = 32;
  private static final int OFFSET_BYTES = 10;

  private enum Stage {
    PLACED,
    /** It has run, and waits for a source. */
    REPORTED,
    /** It is in the queue for a manifest, behind all its sources. */
    READY,
    LISTED
  }

  private static final class Entry {
    final Batch batch;
    final long endPosition;
    final List<Entry> dependents = new ArrayList<>();
    Stage stage = Stage.PLACED;
    int awaitedSources;

    /** Null until it is reported. */
    Manifest.Listed listed;

    Entry(Batch batch, long endPosition) {
      this.batch = batch;
      this.endPosition = endPosition;
    }
  }

  /** By first position, the batches that no manifest has settled. Callers bound their number. */
  private final TreeMap<Long, Entry> unsettled = new TreeMap<>();

  private final Queue<Entry> ready = new ArrayDeque<>();

  /** The first position above all that were given out, with the latest time and rules. */
  private Batch next;

  /** The position that the latest manifest has settled, with the time and rules before it. */
  private Batch settled;

  private long settledDigest;
  private long readyBytes;
  private long committedPosition;
  private boolean isInFlight;

  /**
   * @param first where the generation begins, with the earliest time and rules that it may use
   * @param digest the sum for all batches before that
   */
  public CommitQueue(Batch first, long digest) {
    next = first;
    settled = first;
    settledDigest = digest;
    committedPosition = first.firstPosition();
  }

  /** Every position below it is committed. */
  public long settledPosition() {
    return committedPosition;
  }

  /** The room that the batches take which wait only for a manifest. */
  long readyBytes() {
    return readyBytes;
  }

  /** No position from this one on has been given out. */
  public long nextPosition() {
    return next.firstPosition();
  }

  /**
   * Notes that a batch has been given those positions. It may leave free ones below it, which hold
   * the settled position back until they too are placed and reported.
   */
  public void placed(Batch batch, long endPosition) {
    long first = batch.firstPosition();
    require(first < endPosition, first, "has no positions");
    require(first >= settled.firstPosition(), first, "has a settled position");
    require(
        batch.equals(next.movedTo(first, batch.timeMillis(), batch.idRules())),
        first,
        "has another seed or other limits than its generation");
    Map.Entry<Long, Entry> below = unsettled.floorEntry(first);
    Map.Entry<Long, Entry> above = unsettled.higherEntry(first);
    require(
        below == null || below.getValue().endPosition <= first, first, "overlaps an earlier one");
    require(above == null || endPosition <= above.getKey(), first, "overlaps a later one");
    require(
        mayFollow(below == null ? settled : below.getValue().batch, batch),
        first,
        "has an earlier time or horizon than the one before it");
    require(
        above == null || mayFollow(batch, above.getValue().batch),
        first,
        "has a later time or horizon than the one after it");
    unsettled.put(first, new Entry(batch, endPosition));
    if (above == null) {
      next = after(batch, endPosition);
    }
  }

  /**
   * Notes that a batch has run. Every batch that was placed must be reported, even if nothing in it
   * took effect.
   *
   * @param sources a position within each batch that wrote what it read. They may repeat, and may
   *     include its own and settled ones.
   * @param parts inline, or else already in the log
   * @param digest that of this batch alone
   */
  public void reported(
      long firstPosition, long[] sources, List<Payload> parts, long digest, long memoryBytes) {
    reported(firstPosition, sources, parts, digest, memoryBytes, LoggedBatch.UNKNOWN_RUNNER);
  }

  /** Likewise, with its {@link LoggedBatch#runner}. */
  public void reported(
      long firstPosition,
      long[] sources,
      List<Payload> parts,
      long digest,
      long memoryBytes,
      int runner) {
    Entry entry = unsettled.get(firstPosition);
    require(entry != null, firstPosition, "is reported, but was not placed or is settled");
    require(entry.stage == Stage.PLACED, firstPosition, "is reported twice");
    entry.stage = Stage.REPORTED;
    entry.listed =
        Manifest.Listed.of(entry.batch, entry.endPosition, List.copyOf(parts), digest, memoryBytes)
            .withRunner(runner);
    require(bytesOf(entry) <= MAX_MANIFEST_BYTES, firstPosition, "is too large for a manifest");
    for (long position : sources) {
      require(position < entry.endPosition, firstPosition, "has read from a later position");
      if (position >= settled.firstPosition() && position < firstPosition) {
        await(position, entry);
      }
    }
    if (entry.awaitedSources == 0) {
      release(entry);
    }
  }

  /** Empty while one is in flight, or no batch is ready. The caller must append it to the log. */
  public Optional<Manifest> nextManifest() {
    if (isInFlight || ready.isEmpty()) {
      return Optional.empty();
    }
    List<Manifest.Listed> batches = new ArrayList<>();
    long roomBytes = MAX_MANIFEST_BYTES;
    while (!ready.isEmpty() && (roomBytes -= bytesOf(ready.element())) >= 0) {
      Entry entry = ready.remove();
      readyBytes -= bytesOf(entry);
      require(entry.stage == Stage.READY, entry.batch.firstPosition(), "is listed twice");
      entry.stage = Stage.LISTED;
      batches.add(entry.listed);
    }
    while (unsettled.get(settled.firstPosition()) instanceof Entry entry
        && entry.stage == Stage.LISTED) {
      unsettled.pollFirstEntry();
      settled = after(entry.batch, entry.endPosition);
      settledDigest += entry.listed.digest();
    }
    isInFlight = true;
    return Optional.of(
        new Manifest(List.copyOf(batches), settled.firstPosition(), settledDigest, next));
  }

  /** Notes that the manifest in flight is committed, so the replies of its batches may leave. */
  public void committed() {
    if (!isInFlight) {
      throw new IllegalStateException("no manifest is in flight");
    }
    isInFlight = false;
    committedPosition = settled.firstPosition();
  }

  private void await(long position, Entry dependent) {
    Map.Entry<Long, Entry> below = unsettled.floorEntry(position);
    require(
        below != null && position < below.getValue().endPosition,
        dependent.batch.firstPosition(),
        "has read from a position that was not given out");
    Entry source = below.getValue();
    boolean isAwaited = !source.dependents.isEmpty() && source.dependents.getLast() == dependent;
    if (!isAwaited && (source.stage == Stage.PLACED || source.stage == Stage.REPORTED)) {
      source.dependents.add(dependent);
      dependent.awaitedSources++;
    }
  }

  /** Queues the batch, and after it each one that waited for nothing else. */
  private void release(Entry first) {
    Queue<Entry> released = new ArrayDeque<>(List.of(first));
    while (released.poll() instanceof Entry entry) {
      require(entry.stage == Stage.REPORTED, entry.batch.firstPosition(), "is ready twice");
      entry.stage = Stage.READY;
      ready.add(entry);
      readyBytes += bytesOf(entry);
      for (Entry dependent : entry.dependents) {
        if (--dependent.awaitedSources == 0) {
          released.add(dependent);
        }
      }
      entry.dependents.clear();
    }
  }

  private static Batch after(Batch batch, long endPosition) {
    return batch.movedTo(endPosition, batch.timeMillis(), batch.idRules());
  }

  private static boolean mayFollow(Batch earlier, Batch later) {
    return earlier.timeMillis() <= later.timeMillis()
        && earlier.idRules().horizonMillis() <= later.idRules().horizonMillis();
  }

  private static long bytesOf(Entry entry) {
    long bytes = BATCH_BYTES;
    for (Payload part : entry.listed.parts()) {
      bytes +=
          PART_BYTES
              + switch (part) {
                case Payload.InlinePayload inline -> inline.bytes().length;
                case BlobRef blobRef -> OFFSET_BYTES * blobRef.offsets().size();
              };
    }
    return bytes;
  }

  private static void require(boolean holds, long firstPosition, String otherwise) {
    if (!holds) {
      throw new IllegalStateException("the batch at " + firstPosition + " " + otherwise);
    }
  }
}
