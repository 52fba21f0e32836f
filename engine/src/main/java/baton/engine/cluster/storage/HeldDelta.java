package baton.engine.cluster.storage;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * All of one delta's changes to some partitions, in memory. It saves a read from the log, provided
 * that the snapshot of that number comes to count in that generation.
 *
 * @param changes called in a job
 */
public record HeldDelta(
    long generation, long number, BitSet partitions, Supplier<Stream<Change>> changes) {
  private static final int CHANGES_IN_A_WRITE = 4_096;

  /** Blocks. A little at a time, so that the collector never has a whole delta to copy. */
  void writeTo(Disk disk, BitSet wanted) {
    changes
        .get()
        .filter(change -> wanted.get(change.partition()))
        .gather(Gatherers.windowFixed(CHANGES_IN_A_WRITE))
        .forEach(disk::write);
  }
}
