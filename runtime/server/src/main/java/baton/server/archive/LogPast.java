package baton.server.archive;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The past that a log keeps, up to all that was settled when this was made. */
public final class LogPast implements Past {
  private final LogReader log;
  private final LogHead head;
  private final RetainedSnapshots snapshots;

  /** The oldest snapshot whose base is kept. */
  private final Snapshot oldest;

  public LogPast(LogReader log) {
    this.log = log;
    head = log.awaitSettled();
    snapshots = new RetainedSnapshots(log, head.snapshot());
    oldest = findOldest();
  }

  @Override
  public boolean isExactAt(Snapshot snapshot) {
    return snapshot.base().number() >= oldest.base().number();
  }

  @Override
  public boolean hasUnsettledEnd() {
    return !head.unsettled().isEmpty();
  }

  @Override
  public void visit(Visitor visitor) {
    long reached = oldest.base().number();
    if (reached > 0) {
      visitChanges(log.fullCopyOf(oldest.base()), visitor);
    }
    // A layer has no snapshots within it, so it stands in only for deltas that are gone.
    long oldestKept = head.snapshot().oldestKeptNumber();
    for (SnapshotIndex layer : log.layersAfter(reached, oldest.base())) {
      if (reached < oldestKept) {
        visitChanges(layer, visitor);
        reached = layer.number();
      }
    }
    for (long after = reached; after < head.snapshot().number(); after++) {
      SnapshotIndex delta = snapshots.delta(after + 1);
      visitor.cut(delta.previous());
      if (!delta.batches().equals(BlobRef.NONE) && after >= head.snapshot().oldestInputNumber()) {
        visitor.input(bytes -> inputOf(delta, bytes));
      }
      visitChanges(delta, visitor);
    }
    visitor.cut(head.snapshot());
    visitor.input(bytes -> inline(head.snapshot().number(), head.batches(), bytes));
  }

  @Override
  public byte[] jarAt(long position) {
    return log.code(codeAt(position));
  }

  @Override
  public Program programAt(long position) {
    BlobRef code = codeAt(position);
    return code.equals(head.code().blobRef())
        ? log.program(head.code())
        : log.replacedProgram(code);
  }

  private BlobRef codeAt(long position) {
    return head.code().lineageAt(position).getFirst();
  }

  private Snapshot findOldest() {
    Snapshot found = head.snapshot();
    while (found.base().number() >= Math.max(1, head.snapshot().oldestKeptNumber())) {
      Snapshot earlier = snapshots.get(found.base().number());
      if (!head.snapshot().keepsStateOf(earlier)) {
        break;
      }
      found = earlier;
    }
    return found;
  }

  private List<LoggedBatch> inputOf(SnapshotIndex delta, LongConsumer bytes) {
    bytes.accept(delta.batches().length());
    byte[] stored = log.state(delta.number(), delta.batches());
    return inline(delta.number() - 1, SnapshotIndex.Batches.CODEC.decode(stored).all(), bytes);
  }

  private List<LoggedBatch> inline(long after, List<LoggedBatch> batches, LongConsumer bytes) {
    List<LoggedBatch> whole = new ArrayList<>(batches.size());
    for (LoggedBatch each : batches) {
      List<BlobRef> apart = BlobRef.among(each.parts().stream());
      apart.forEach(part -> bytes.accept(part.length()));
      whole.add(apart.isEmpty() ? each : log.input(after, each));
    }
    return whole;
  }

  private void visitChanges(SnapshotIndex index, Visitor visitor) {
    for (SnapshotPart part : index.parts()) {
      visitor.changes(part.partitions(), part.plainBytes(), () -> log.part(index, part));
    }
  }
}
