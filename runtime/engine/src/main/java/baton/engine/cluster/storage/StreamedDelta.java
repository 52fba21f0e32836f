package baton.engine.cluster.storage;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * An owner's changes since the last snapshot, if they are too large to be held twice. They are
 * packed a few megabytes at a time, once for the log and again for the disk, and no chunk is kept.
 */
public final class StreamedDelta {
  private final List<Change> changes;
  private final long hashSeed;
  private final int[] standbys;

  /** The arguments are those of a {@link PackedDelta}. */
  public StreamedDelta(List<Change> changes, long hashSeed, int[] standbys) {
    this.changes = changes;
    this.hashSeed = hashSeed;
    this.standbys = standbys;
  }

  /** Blocks. */
  public List<SnapshotPart> appendTo(Log log, int stream) {
    List<SnapshotPart> parts = new ArrayList<>();
    for (List<Change> step : TransferSteps.of(changes, Change::sizeBytes)) {
      parts.addAll(Chunk.appendAll(log, stream, pack(step).chunks()));
    }
    return parts;
  }

  /** Blocks while it writes the changes to those partitions. */
  void writeTo(Disk disk, BitSet wanted) {
    List<Change> some = changes.stream().filter(change -> wanted.get(change.partition())).toList();
    TransferSteps.of(some, Change::sizeBytes).forEach(step -> pack(step).writeTo(disk));
  }

  private PackedDelta pack(List<Change> step) {
    return new PackedDelta(step, hashSeed, standbys);
  }
}
