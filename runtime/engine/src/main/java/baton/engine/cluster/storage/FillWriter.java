package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.support.Telemetry;
import baton.engine.state.Partitions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes the parts of a fill, and between them the deltas that its source has applied meanwhile.
 *
 * <p>The source's disk changes while it is scanned, as it does under a base. The scan may leave out
 * a key that changes, so every delta after the first part's watermark is needed. A value in a part
 * is no older than that part's watermark, so any later value that it overwrites is in a delta that
 * is still to be applied.
 */
record FillWriter(
    long maxUncutBytes, Telemetry telemetry, Log log, Disk disk, Witness witness, HeldDeltas held) {

  /**
   * Returns the work for a job, which gives the fill's next watermark.
   *
   * @param reached the fill's watermark so far, or zero before its source's scan has begun
   */
  Supplier<Long> prepare(Snapshot latest, BitSet partitions, long reached, FillMessage.Part part) {
    long next = Math.max(reached, part.watermark());
    Runnable deltas =
        reached == 0 || reached == next ? () -> {} : deltas(latest, partitions, reached, next);
    return () -> {
      witness.stamp(latest);
      if (part.index() == 0) {
        // Parts have no deletions, so they would leave in place what an earlier try has written.
        PartitionRanges.forEach(partitions, disk::erase);
      }
      Chunk.writeAll(part.chunks(), partitions, disk);
      deltas.run();
      return next;
    };
  }

  private Runnable deltas(Snapshot latest, BitSet partitions, long after, long last) {
    Optional<List<HeldDelta>> inMemory = held.covering(partitions, after, last);
    if (inMemory.isPresent()) {
      telemetry.count("fill_deltas_from_memory", last - after);
      return () -> inMemory.get().forEach(delta -> delta.writeTo(disk, partitions));
    }
    telemetry.count("fill_deltas_from_the_log", last - after);
    long[] watermarks = new long[Partitions.COUNT];
    Arrays.fill(watermarks, after);
    Restore restore = new Restore(latest, partitions, watermarks);
    return () ->
        restore.plan(log, disk, maxUncutBytes).forEach(step -> step.fetch(log).writeTo(disk));
  }
}
