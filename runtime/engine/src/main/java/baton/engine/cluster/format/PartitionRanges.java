package baton.engine.cluster.format;

import java.util.BitSet;

/**
 * Iterates over a set of partitions as ranges. Such sets are mostly a few long ranges, so that is
 * much cheaper than bit by bit.
 */
public final class PartitionRanges {
  public interface Visitor {
    /** From the first up to, but without, the second. */
    void visit(int from, int to);
  }

  private PartitionRanges() {}

  public static void forEach(BitSet set, Visitor visitor) {
    for (int start = set.nextSetBit(0); start >= 0; ) {
      int end = set.nextClearBit(start);
      visitor.visit(start, end);
      start = set.nextSetBit(end);
    }
  }
}
