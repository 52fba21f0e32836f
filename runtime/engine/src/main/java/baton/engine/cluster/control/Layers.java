package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The layers on a base. A layer has the last value or the deletion of each key in some consecutive
 * deltas, and takes their place. Each begins where the one below it ends.
 *
 * @param number the last snapshot whose delta is in a layer
 * @param index the top layer's, which leads to the one below
 * @param bytes of all the layers, before compression
 * @param datedBytes how much of that is records of requests with dated IDs
 * @param deltaBytes the {@link Snapshot#bytesSinceBase} of that snapshot
 * @param streamOffsets those of that snapshot
 */
public record Layers(
    @Tag(1) long number,
    @Tag(2) BlobRef index,
    @Tag(3) int count,
    @Tag(4) long bytes,
    @Tag(5) long datedBytes,
    @Tag(6) long deltaBytes,
    @Tag(7) List<Long> streamOffsets) {}
