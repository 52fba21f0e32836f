package baton.engine.cluster.storage;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.port.Disk;
import java.util.BitSet;
import java.util.List;

/**
 * All of one delta's changes to some partitions, in memory. It saves a read from the log, provided
 * that the snapshot of that number is committed in that generation.
 *
 * @param chunks the bytes of each {@link Chunk}
 * @param storedKinds all that its owner had encoded when it was cut
 * @param own null unless this worker packed them
 * @param streamed if not null, it takes the place of the chunks
 */
public record HeldDelta(
    long generation,
    long number,
    BitSet partitions,
    List<byte[]> chunks,
    KindSet storedKinds,
    PackedDelta own,
    StreamedDelta streamed) {
  /** One that another worker has sent. */
  public HeldDelta(
      long generation, long number, BitSet partitions, List<byte[]> chunks, KindSet storedKinds) {
    this(generation, number, partitions, chunks, storedKinds, null, null);
  }

  /** Blocks while it writes the changes to those of its partitions. */
  void writeTo(Disk disk, BitSet wanted) {
    if (streamed != null) {
      streamed.writeTo(disk, wanted);
    } else if (own != null && wanted.equals(partitions)) {
      own.writeTo(disk);
    } else {
      Chunk.writeAll(chunks, wanted, disk);
    }
  }
}
