package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.state.Partitions;
import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a base has got, so that the next generation can go on with it. It is written in slices of
 * partitions. Each slice costs a scan of every store, so the first is all of them, and they shrink
 * only while changes of generation interrupt them.
 *
 * @param start the snapshot at which it was begun
 * @param left the partitions that no finished slice has
 * @param sliceSize the most partitions in the slice under way
 * @param finished the index of each slice that is in the log
 */
@Tag(8)
public record UnfinishedBase(
    @Tag(1) Snapshot start,
    @Tag(2) BitSet left,
    @Tag(3) int sliceSize,
    @Tag(4) List<BlobRef> finished)
    implements ControlEntry {
  private static final int MIN_SLICE_SIZE = Partitions.COUNT / 256;

  public static UnfinishedBase at(Snapshot start) {
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    return new UnfinishedBase(start, all, Partitions.COUNT, List.of());
  }

  /** The one under way. It is spread evenly, so that every worker has a share. */
  public BitSet slice() {
    int[] partitions = left.stream().toArray();
    BitSet slice = new BitSet();
    for (int i = 0; i < partitions.length; i += Math.ceilDiv(partitions.length, sliceSize)) {
      slice.set(partitions[i]);
    }
    return slice;
  }

  public boolean isAtLastSlice() {
    return left.cardinality() <= sliceSize;
  }

  public UnfinishedBase afterInterruption() {
    int half = Math.min(sliceSize, left.cardinality()) / 2;
    return new UnfinishedBase(start, left, Math.max(MIN_SLICE_SIZE, half), finished);
  }

  public UnfinishedBase afterSlice(BlobRef index) {
    BitSet rest = (BitSet) left.clone();
    rest.andNot(slice());
    return new UnfinishedBase(
        start, rest, 2 * sliceSize, Stream.concat(finished.stream(), Stream.of(index)).toList());
  }
}
