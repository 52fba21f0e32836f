package baton.engine.state;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Which worker owns each partition. The workers of a generation are numbered from zero. */
public final class Placement {
  private final Partitioner partitioner;
  private final int workerCount;

  /** The logarithm of the bits that an owner takes, so that none spans two words. */
  private final int widthBits;

  /**
   * Every message looks here, mostly just after its thread woke, so it is packed into few lines.
   */
  private final long[] owners;

  public Placement(Partitioner partitioner, int workerCount, IntUnaryOperator ownerOfPartition) {
    this.partitioner = partitioner;
    this.workerCount = workerCount;
    int[] numbers = IntStream.range(0, Partitions.COUNT).map(ownerOfPartition).toArray();
    int allBits = IntStream.of(numbers).reduce(1, (first, second) -> first | second);
    int neededBits = Integer.SIZE - Integer.numberOfLeadingZeros(allBits);
    widthBits = Integer.SIZE - Integer.numberOfLeadingZeros(neededBits - 1);
    owners = new long[(Partitions.COUNT << widthBits) / Long.SIZE];
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int bit = partition << widthBits;
      owners[bit / Long.SIZE] |= Integer.toUnsignedLong(numbers[partition]) << bit;
    }
  }

  /** For tests and benchmarks, which have no cluster to take a partitioner from. */
  public static Placement even(int workerCount) {
    return new Placement(Partitioner.UNKEYED, workerCount, partition -> partition % workerCount);
  }

  public int workerCount() {
    return workerCount;
  }

  public int ownerOf(String key) {
    return ownerOfPartition(partitioner.partitionOf(key));
  }

  public int ownerOfPartition(int partition) {
    int bit = partition << widthBits;
    return (int) (owners[bit / Long.SIZE] >>> bit & ((1L << (1 << widthBits)) - 1));
  }
}
