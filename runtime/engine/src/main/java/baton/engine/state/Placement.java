package baton.engine.state;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Which worker owns each partition. The workers of a generation are numbered from zero. */
public final class Placement {
  private final int workerCount;
  private final int[] owners;

  public Placement(int workerCount, IntUnaryOperator ownerOfPartition) {
    this.workerCount = workerCount;
    owners = IntStream.range(0, Partitions.COUNT).map(ownerOfPartition).toArray();
  }

  public static Placement even(int workerCount) {
    return new Placement(workerCount, partition -> partition % workerCount);
  }

  public int workerCount() {
    return workerCount;
  }

  public int ownerOf(String key) {
    return owners[Partitions.of(key)];
  }
}
