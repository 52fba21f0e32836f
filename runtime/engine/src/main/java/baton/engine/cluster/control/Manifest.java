package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.format.Payload;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The commit record of a batch: the batch has happened if and only if its manifest is committed. It
 * is written after the batch has run, so a request that crashes a worker never reaches the log, and
 * is never replayed.
 *
 * @param parts each holds one or more of {@link BatchPart}
 * @param digest the sum of the digests of all batches up to this, which a replay must arrive at too
 * @param memoryBytes roughly what it took to run, so that a replay can tell which batches to join
 */
@Tag(2)
public record Manifest(
    @Tag(1) Batch batch,
    @Tag(2) long endPosition,
    @Tag(3) List<Payload> parts,
    @Tag(4) long digest,
    @Tag(5) long memoryBytes)
    implements ControlEntry {
  /**
   * The digest of a batch that a restore from a backup has truncated. No run ever ended at that
   * position, so there is nothing to compare with.
   */
  public static final long UNKNOWN_DIGEST = Long.MIN_VALUE;

  public Manifest withParts(List<Payload> moved) {
    return new Manifest(batch, endPosition, moved, digest, memoryBytes);
  }
}
