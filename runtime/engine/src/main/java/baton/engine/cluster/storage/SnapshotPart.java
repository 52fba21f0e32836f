package baton.engine.cluster.storage;

import baton.engine.cluster.format.BlobRef;
import baton.steps.bytes.Tag;
import java.util.BitSet;

/** One {@link Chunk} in the log. The work of writing or restoring it goes by its plain size. */
public record SnapshotPart(
    @Tag(1) BitSet partitions, @Tag(2) BlobRef blobRef, @Tag(3) int plainBytes) {}
