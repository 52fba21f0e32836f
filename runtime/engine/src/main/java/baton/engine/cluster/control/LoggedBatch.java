package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.format.Payload;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * A batch that is settled, as replays and backups take it. Only format 14 has it in the control
 * log, where it stands for a {@link Manifest} of that one batch.
 *
 * @param parts each holds one or more of {@link BatchPart}
 * @param digest the sum of the digests of all batches up to this, which a replay must arrive at too
 * @param memoryBytes roughly what it took to run, so that a replay can tell which batches to join
 * @param runner the same positive number for all batches that one worker ran, or {@link
 *     #UNKNOWN_RUNNER}. It is only a hint for the replay
 */
@Tag(2)
public record LoggedBatch(
    @Tag(1) Batch batch,
    @Tag(2) long endPosition,
    @Tag(3) List<Payload> parts,
    @Tag(4) long digest,
    @Tag(5) long memoryBytes,
    @Tag(6) int runner)
    implements ControlEntry {
  /**
   * The digest of a batch that a restore from a backup has truncated. No run ever ended at that
   * position, so there is nothing to compare with.
   */
  public static final long UNKNOWN_DIGEST = Long.MIN_VALUE;

  public static final int UNKNOWN_RUNNER = 0;

  public LoggedBatch(
      Batch batch, long endPosition, List<Payload> parts, long digest, long memoryBytes) {
    this(batch, endPosition, parts, digest, memoryBytes, UNKNOWN_RUNNER);
  }

  public LoggedBatch withParts(List<Payload> moved) {
    return new LoggedBatch(batch, endPosition, moved, digest, memoryBytes, runner);
  }
}
