package baton.engine.cluster.storage;

import java.util.BitSet;
import java.util.List;

/**
 * All of one delta's changes to some partitions, in memory. It saves a read from the log, provided
 * that the snapshot of that number is committed in that generation.
 *
 * @param chunks the bytes of each {@link Chunk}
 */
public record HeldDelta(long generation, long number, BitSet partitions, List<byte[]> chunks) {}
