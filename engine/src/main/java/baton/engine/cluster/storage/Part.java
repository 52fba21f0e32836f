package baton.engine.cluster.storage;

import baton.engine.cluster.format.Receipt;
import java.util.BitSet;

/** One {@link Chunk} in the log. The work of writing or restoring it goes by its plain size. */
public record Part(BitSet partitions, Receipt receipt, int plainBytes) {}
