package baton.engine.cluster.control;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * How a worker that does not lead reads the control stream. All workers do so at once when a leader
 * goes, from one log node, so only the winner of the claim may read the tail. The others read an
 * <em>outline</em>: a {@link ControlLogState} without its batches, which takes a few records. That
 * is safe even if it is out of date, since nobody leads from one.
 *
 * <p>A read goes on from what earlier ones have got, even if they failed. Jobs call it, and take
 * turns.
 */
public final class ControlReader {
  private final Log log;
  private final BooleanSupplier isAbandoned;
  private final ControlHead head;

  /** Null until the tail is needed. */
  private ControlFold fold;

  private volatile long furthestOffset = -1;

  /** Once {@code isAbandoned} says so, a read fails at its next record. */
  public ControlReader(Log log, BooleanSupplier isAbandoned) {
    this.log = log;
    this.isAbandoned = isAbandoned;
    head = new ControlHead(log, this::requireWanted);
  }

  /** Does not block. A number that rises while a read of the tail gets further than any before. */
  public long progress() {
    return furthestOffset;
  }

  /**
   * Blocks. Behind a record without landmarks, such as a restore's, it reads the tail instead.
   *
   * @param committed as for {@link #tail}
   */
  public synchronized ControlLogState outline(Optional<Snapshot> committed) {
    return head.outline().orElseGet(() -> readTail(committed));
  }

  /**
   * Blocks, and gives the state with its batches.
   *
   * @param committed a snapshot from whose cut on to read. That is enough, since its record repeats
   *     all else that a leader needs. The log is trimmed only every few seconds, which under load
   *     is tens of megabytes.
   */
  public synchronized ControlLogState tail(Optional<Snapshot> committed) {
    head.forget(); // If the two differ, it is the outline that is wrong.
    return readTail(committed);
  }

  private ControlLogState readTail(Optional<Snapshot> committed) {
    if (fold == null) {
      fold =
          new ControlFold(
              committed.map(snapshot -> snapshot.streamOffsets().get(Streams.CONTROL)).orElse(0L));
    }
    Optional<ControlLogState> logState = fold.readOn(log, this::observe);
    if (logState.isEmpty() && !fold.isOfWholeStream()) {
      // A log that has gone back lacks that snapshot, and only the whole says where it ends.
      fold = new ControlFold(0);
      logState = fold.readOn(log, this::observe);
    }
    return logState.orElseThrow(fold::failure).copy();
  }

  private void observe(Log.Entry entry) {
    requireWanted();
    if (entry.offset() > furthestOffset) {
      furthestOffset = entry.offset();
    }
  }

  private void requireWanted() {
    if (isAbandoned.getAsBoolean()) {
      throw new LogUnavailable("nobody waits for this read any more");
    }
  }
}
