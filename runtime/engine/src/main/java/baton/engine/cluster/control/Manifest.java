package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.format.Payload;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The commit record of some batches: a batch has happened if and only if a committed manifest lists
 * it. It is written after they have run, so a request that crashes a worker never reaches the log,
 * and is never replayed.
 *
 * <p>Batches are listed in any order, but never before those that wrote what they read. Each
 * position below the settled one belongs to exactly one listed batch, which has no parts if its
 * positions are void. So a reader can tell a gap from a record that it has missed.
 *
 * @param settledPosition every position below it is in this manifest or an earlier one
 * @param settledDigest the sum of the digests of all batches below that position
 * @param next the first position that has not been given out, the last time and rules that have,
 *     and the seed and limits of every batch here
 */
@Tag(9)
public record Manifest(
    @Tag(1) List<Listed> batches,
    @Tag(2) long settledPosition,
    @Tag(3) long settledDigest,
    @Tag(4) Batch next)
    implements ControlEntry {
  /**
   * One batch, which is otherwise as in {@link LoggedBatch}.
   *
   * @param digest that of this batch alone, since earlier ones may not have finished
   */
  public record Listed(
      @Tag(1) long firstPosition,
      @Tag(2) long endPosition,
      @Tag(3) long timeMillis,
      @Tag(4) IdRules idRules,
      @Tag(5) List<Payload> parts,
      @Tag(6) long digest,
      @Tag(7) long memoryBytes,
      @Tag(8) int runner) {
    public static Listed of(
        Batch batch, long endPosition, List<Payload> parts, long digest, long memoryBytes) {
      return new Listed(
          batch.firstPosition(),
          endPosition,
          batch.timeMillis(),
          batch.idRules(),
          parts,
          digest,
          memoryBytes,
          LoggedBatch.UNKNOWN_RUNNER);
    }

    public Listed withRunner(int number) {
      return new Listed(
          firstPosition, endPosition, timeMillis, idRules, parts, digest, memoryBytes, number);
    }
  }

  public Manifest {
    if (settledPosition > next.firstPosition()) {
      throw new IllegalArgumentException("a position is settled before it is given out");
    }
  }

  /**
   * Commits a batch that follows all others. The batch's own digest is left at zero, since readers
   * need only the sum.
   */
  public static Manifest of(LoggedBatch only) {
    Batch batch = only.batch();
    return new Manifest(
        List.of(Listed.of(batch, only.endPosition(), only.parts(), 0, only.memoryBytes())),
        only.endPosition(),
        only.digest(),
        batch.movedTo(only.endPosition(), batch.timeMillis(), batch.idRules()));
  }

  public Batch batchOf(Listed listed) {
    return next.movedTo(listed.firstPosition(), listed.timeMillis(), listed.idRules());
  }
}
