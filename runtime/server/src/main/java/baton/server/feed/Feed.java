package baton.server.feed;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.RetainedSnapshots;
import baton.steps.calls.InternalCall;
import baton.steps.calls.JsonWriter;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Streams the change feed to one reader, as lines of JSON made from the deltas in the log. It
 * decodes one part of a delta at a time, so its memory depends neither on the size of the state nor
 * on how far behind its reader is.
 */
public final class Feed {
  private static final int WRITE_BYTES = 64 << 10;

  /** What a reader may ask for. Marks are always sent. */
  public enum Kind {
    REPLY,
    WAKE,
    ANSWER,
    CHANGE
  }

  /** Where the lines go. A write blocks while the reader is behind. */
  public interface Output {
    void write(byte[] bytes, int length) throws IOException;

    boolean isOpen();
  }

  private final LogReader log;
  private final Set<Kind> kinds;
  private final BitSet partitions;
  private final long after;
  private JsonWriter out = new JsonWriter();
  private volatile Snapshot reached;

  private Feed(LogReader log, Set<Kind> kinds, BitSet partitions, Snapshot start, long after) {
    this.log = log;
    this.kinds = kinds;
    this.partitions = partitions;
    this.after = after;
    reached = start;
  }

  /**
   * Starts after that position. Throws {@link LogTrimmed} unless the log has all that follows it.
   *
   * @param after at most the head's last position
   */
  public static Feed open(
      LogReader log, LogHead head, long after, Set<Kind> kinds, BitSet partitions) {
    RetainedSnapshots snapshots = new RetainedSnapshots(log, head.snapshot());
    long oldest = head.snapshot().oldestKeptNumber();
    Snapshot start =
        snapshots
            .lastBefore(after + 1)
            .orElseThrow(
                () ->
                    new LogTrimmed(
                        "the feed now begins after position "
                            + (snapshots.get(oldest).position() - 1)));
    return new Feed(log, kinds, partitions, start, after);
  }

  /** The partitions of one of several readers, which between them get each line once. */
  public static BitSet shard(int index, int count) {
    BitSet partitions = new BitSet();
    partitions.set(index * Partitions.COUNT / count, (index + 1) * Partitions.COUNT / count);
    return partitions;
  }

  /** The last mark that it has written. Any thread may ask. */
  public long through() {
    return reached.position() - 1;
  }

  /**
   * Returns once the output has closed. Throws {@link LogTrimmed} if its reader falls too far
   * behind.
   */
  public void writeTo(Output output, LargeValues large) throws IOException {
    for (LogHead head = log.head(); output.isOpen(); head = log.poll()) {
      RetainedSnapshots snapshots = new RetainedSnapshots(log, head.snapshot());
      requireReachedIn(head, snapshots);
      while (head.isSnapshotChecked() && reached.number() < head.snapshot().number()) {
        writeDelta(head, snapshots, output, large);
      }
    }
  }

  /**
   * The log may drop a snapshot whose append was never acknowledged, and give its number to one
   * that is cut elsewhere. The lines so far are right, so the reader can go on from the last mark.
   */
  private void requireReachedIn(LogHead head, RetainedSnapshots snapshots) {
    if (reached.number() <= head.snapshot().number()
        && snapshots.get(reached.number()).position() != reached.position()) {
      throw new LogUnavailable("the log now has another snapshot " + reached.number());
    }
  }

  private void writeDelta(
      LogHead head, RetainedSnapshots snapshots, Output output, LargeValues large)
      throws IOException {
    FeedLines lines = new FeedLines(log.program(head.code()));
    SnapshotIndex delta = snapshots.delta(reached.number() + 1);
    for (SnapshotPart part : delta.parts()) {
      if (part.partitions().intersects(partitions)) {
        try (LargeValues.Turn turn = large.new Turn()) {
          boolean isLarge = part.plainBytes() >= LargeValues.MIN_BYTES;
          if (isLarge) {
            turn.take();
          }
          writeLines(snapshots.changes(delta, part), lines, output, turn, isLarge);
        }
      }
    }
    Snapshot next = snapshots.get(delta.number());
    if (next.position() > reached.position()) {
      FeedLines.mark(head.markAt(next.position() - 1), out);
    }
    flush(output);
    reached = next;
  }

  /** The turn is held for the whole of a large part, and otherwise for each large entity. */
  private void writeLines(
      List<Change> changes, FeedLines lines, Output output, LargeValues.Turn turn, boolean isLarge)
      throws IOException {
    for (Change change : changes) {
      if (partitions.get(change.partition())) {
        writeLine(change, lines, turn);
      }
      if (out.size() >= WRITE_BYTES) {
        flush(output);
      }
      if (!isLarge) {
        turn.close();
      }
    }
  }

  private void writeLine(Change change, FeedLines lines, LargeValues.Turn turn) throws IOException {
    StateKey name = StateKey.decode(change.key());
    if (!name.isRequest()) {
      if (FeedLines.isShown(name) && kinds.contains(Kind.CHANGE)) {
        if (change.value() != null && LargeValues.mayBeLarge(change.value())) {
          turn.take();
        }
        lines.change(name, change.value(), out);
      }
      return;
    }
    RequestRecord record = RequestRecord.decode(change.value());
    InternalCall call =
        record.internalCall() == null ? null : InternalCall.decode(record.internalCall());
    Kind kind =
        call == null ? Kind.REPLY : call instanceof InternalCall.Wake ? Kind.WAKE : Kind.ANSWER;
    if (call instanceof InternalCall.Rewrite
        || !kinds.contains(kind)
        || record.reply().position() <= after) {
      return;
    } else if (call == null) {
      FeedLines.reply(name.key(), record.reply(), out);
    } else {
      FeedLines.wakeOrAnswer(call, record.reply(), out);
    }
  }

  private void flush(Output output) throws IOException {
    if (out.size() > 0) {
      output.write(out.array(), out.size());
      out = new JsonWriter();
    }
  }
}
