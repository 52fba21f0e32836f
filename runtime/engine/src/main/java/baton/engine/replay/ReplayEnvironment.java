package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.port.FatalException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Where a replay runs. A batch is replayed in the environment that first ran it, or else only if
 * its digest would show any difference.
 *
 * @param name that of the coordinator, or empty to replay a batch of any
 * @param foreignWorkers those that have another, or an earlier release, and so get no lane
 * @param acceptedEnd the operator accepts any difference in the batches that end by this position
 */
public record ReplayEnvironment(String name, List<Integer> foreignWorkers, long acceptedEnd) {
  public static final ReplayEnvironment ANY = new ReplayEnvironment("", List.of(), 0);

  /** Whether the batch is known to have run in another. */
  boolean differsFrom(Batch batch) {
    return !name.isEmpty() && !batch.environment().isEmpty() && !name.equals(batch.environment());
  }

  /** Throws {@link FatalException} if a batch might write other values here, unnoticed. */
  void requireCheckable(List<LoggedBatch> stretch, Set<BatchPart.UndigestedKey> undigested) {
    Set<Long> incomplete =
        undigested.stream().map(BatchPart.UndigestedKey::batchPosition).collect(Collectors.toSet());
    for (LoggedBatch logged : stretch) {
      Batch batch = logged.batch();
      boolean isCheckable = batch.digestsWrites() && !incomplete.contains(batch.firstPosition());
      if (differsFrom(batch) && !isCheckable && !logged.parts().isEmpty()) {
        throw new FatalException(
            ("The requests from position %d on ran on JDK %s, but this worker has JDK %s, and"
                    + " cannot check that they write the same values here. Start a worker on the"
                    + " JDK that ran them, which loses nothing. If that JDK is gone, start once"
                    + " with `--set replayOnAnyJdk=true`.")
                .formatted(batch.firstPosition(), batch.environment(), name));
      }
    }
  }
}
