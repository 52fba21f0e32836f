package baton.server.feed;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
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
import baton.steps.program.Program;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Streams the change feed to one reader, as lines of JSON made from the deltas in the log. It
 * decodes one part of a delta at a time, so its memory depends neither on the size of the state nor
 * on how far behind its reader is.
 *
 * <p>A deploy changes how stored entities read, though no delta has them. So the first lines after
 * one are those of each entity that the newest code shows otherwise than the replaced code did.
 */
public final class Feed {
  private static final int WRITE_BYTES = 64 << 10;
  private static final long MOST_KEY_BYTES = 16 << 20;

  private static final long MOST_SILENT_NANOS = 1_000_000_000;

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
  private BlobRef replacedCode;
  private Program replacedProgram;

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
    SnapshotIndex delta = snapshots.delta(reached.number() + 1);
    Snapshot next = snapshots.get(delta.number());
    try (LargeValues.Turn turn = large.new Turn()) {
      Stretch stretch = new Stretch(head, snapshots, next, output, turn);
      stretch.writeRedeployed();
      stretch.writeChanges(delta);
    }
    if (next.position() > reached.position()) {
      FeedLines.mark(head.markAt(next.position() - 1), out);
    }
    flush(output);
    reached = next;
    if (next.number() == head.snapshot().number()) {
      replacedCode = null;
      replacedProgram = null;
    }
  }

  /** A reader that is behind needs the same one for many snapshots. */
  private Program replacedProgram(BlobRef code) {
    if (!code.equals(replacedCode)) {
      replacedProgram = log.replacedProgram(code);
      replacedCode = code;
    }
    return replacedProgram;
  }

  private void flush(Output output) throws IOException {
    if (out.size() > 0) {
      output.write(out.array(), out.size());
      out = new JsonWriter();
    }
  }

  /** Writes the lines between two marks. */
  private final class Stretch implements UntouchedEntities.PartReader {
    private final LogHead head;
    private final RetainedSnapshots snapshots;
    private final Snapshot next;
    private final Output output;
    private final LargeValues.Turn turn;
    private final FeedLines lines;
    private Change lastRedeployed;
    private long sentAtNanos = System.nanoTime();

    Stretch(
        LogHead head,
        RetainedSnapshots snapshots,
        Snapshot next,
        Output output,
        LargeValues.Turn turn) {
      this.next = next;
      this.head = head;
      this.snapshots = snapshots;
      this.output = output;
      this.turn = turn;
      lines = new FeedLines(log.program(head.code()), this::programOfItsTime);
    }

    /** Empty if that is the newest. */
    private Optional<Program> programOfItsTime() {
      return Optional.of(head.code().lineageAt(next.position() - 1).getFirst())
          .filter(code -> !code.equals(head.code().blobRef()))
          .map(Feed.this::replacedProgram);
    }

    void writeChanges(SnapshotIndex delta) throws IOException {
      for (SnapshotPart part : delta.parts()) {
        if (part.partitions().intersects(partitions)) {
          read(delta, part, this::writeLine);
        }
      }
    }

    /**
     * Writes what the deploys between the marks have changed, but for the entities of the delta. It
     * compares what the two versions show, so it needs to know nothing of edits or migrations.
     * After several deploys at once it writes every entity, rather than load them all.
     */
    void writeRedeployed() throws IOException {
      long from = Math.max(reached.position(), after + 1);
      List<DeployedCode.Ancestor> replaced =
          head.code().ancestors().stream()
              .filter(old -> old.endPosition() >= from && old.endPosition() < next.position())
              .toList();
      if (replaced.isEmpty() || !kinds.contains(Kind.CHANGE)) {
        return;
      }
      Optional<FeedLines> before =
          replaced.size() == 1
              ? Optional.of(new FeedLines(replacedProgram(replaced.getFirst().blobRef())))
              : Optional.empty();
      // If its base is gone, the latest snapshot has the entities for which no line will follow.
      boolean isKept = head.snapshot().keepsStateOf(next);
      new UntouchedEntities(
              snapshots, isKept ? next : head.snapshot(), next.number(), MOST_KEY_BYTES, this)
          .forEach(partitions, change -> writeIfShownOtherwise(change, before));
    }

    private void writeIfShownOtherwise(Change change, Optional<FeedLines> before)
        throws IOException {
      takeTurnIfLarge(change);
      StateKey name = StateKey.decode(change.key());
      byte[] stored = change.value();
      Optional<String> old = before.flatMap(each -> each.fieldsOf(name, stored));
      if (old.isEmpty() || !old.equals(lines.fieldsOf(name, stored))) {
        lines.change(name, stored, out);
        lastRedeployed = change;
      }
      advanced();
    }

    /**
     * Readers and proxies give up on a silent stream, and would then never get past a deploy. So a
     * long search repeats the last line, which means the same to them a second time.
     */
    @Override
    public void advanced() throws IOException {
      if (System.nanoTime() - sentAtNanos < MOST_SILENT_NANOS) {
        return;
      }
      if (out.size() == 0 && lastRedeployed != null) {
        writeLine(lastRedeployed);
      } else if (out.size() == 0) {
        FeedLines.mark(head.markAt(Math.max(after, through())), out);
      }
      send();
    }

    private void send() throws IOException {
      flush(output);
      sentAtNanos = System.nanoTime();
    }

    /** The turn is held for the whole of a large part, and otherwise for each large entity. */
    @Override
    public void read(SnapshotIndex index, SnapshotPart part, UntouchedEntities.Visitor visitor)
        throws IOException {
      boolean isLarge = part.plainBytes() >= LargeValues.MIN_BYTES;
      if (isLarge) {
        turn.take();
      }
      for (Change change : snapshots.changes(index, part)) {
        if (partitions.get(change.partition())) {
          visitor.visit(change);
        }
        if (out.size() >= WRITE_BYTES) {
          send();
        }
        if (!isLarge) {
          turn.close();
        }
      }
      turn.close();
    }

    private void takeTurnIfLarge(Change change) throws IOException {
      if (!change.isDeletion() && LargeValues.mayBeLarge(change.value())) {
        turn.take();
      }
    }

    private void writeLine(Change change) throws IOException {
      StateKey name = StateKey.decode(change.key());
      if (!name.isRequest()) {
        if (FeedLines.isShown(name) && kinds.contains(Kind.CHANGE)) {
          takeTurnIfLarge(change);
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
          || call instanceof InternalCall.RenewFences
          || !kinds.contains(kind)
          || record.reply().position() <= after) {
        return;
      } else if (call == null) {
        FeedLines.reply(name.key(), record.reply(), out);
      } else {
        FeedLines.wakeOrAnswer(call, record.reply(), out);
      }
    }
  }
}
