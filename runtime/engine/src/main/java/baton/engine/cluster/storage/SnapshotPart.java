package baton.engine.cluster.storage;

import baton.engine.cluster.format.BlobRef;
import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;

/** One {@link Chunk} in the log. The work of writing or restoring it goes by its plain size. */
public record SnapshotPart(
    @Tag(1) BitSet partitions, @Tag(2) BlobRef blobRef, @Tag(3) int plainBytes) {
  /** A part takes a restore at least as long as reading this many bytes, however small it is. */
  private static final int MIN_COST_BYTES = 4096;

  public static long costOf(List<SnapshotPart> parts) {
    return parts.stream().mapToLong(part -> Math.max(MIN_COST_BYTES, part.plainBytes())).sum();
  }
}
