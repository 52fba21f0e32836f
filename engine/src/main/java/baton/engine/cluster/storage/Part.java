package baton.engine.cluster.storage;

import baton.engine.cluster.format.Receipt;
import java.util.BitSet;

/** One {@link Chunk} in the log. */
public record Part(BitSet partitions, Receipt receipt) {}
