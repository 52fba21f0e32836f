package baton.engine.cluster.storage;

import baton.engine.cluster.format.BlobRef;
import java.util.BitSet;

/** One {@link Chunk} in the log. The work of writing or restoring it goes by its plain size. */
public record SnapshotPart(BitSet partitions, BlobRef blobRef, int plainBytes) {}
