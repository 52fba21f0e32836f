package baton.engine.cluster.batching;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.replay.DigestCheck;
import baton.engine.schedule.BatchResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the manifests after the last snapshot into the replays that the leader orders. Consecutive
 * small batches are joined into one, to save rounds. It also checks each batch's digest against the
 * logged one, and stops the process if they differ.
 */
final class ReplayPlan {
  /**
   * Joined batches run on one worker, which is quicker only while running them takes less time than
   * their rounds would.
   */
  private static final int MAX_JOINED_POSITIONS = 4_096;

  private static final long MAX_JOINED_BYTES = 8 << 20;

  private static final Comparator<BlobRef> IN_LOG_ORDER =
      Comparator.nullsFirst(
          Comparator.comparingInt(BlobRef::stream)
              .thenComparing(blobRef -> blobRef.offsets().getFirst()));

  private final List<LoggedBatch> batches;
  private final long snapshotPosition;
  private final DigestCheck digests;

  ReplayPlan(ControlLogState logState, Snapshot snapshot) {
    batches = logState.batches();
    snapshotPosition = snapshot.position();
    digests = new DigestCheck(snapshot, batches);
  }

  /** Compares each batch that is now complete with the log. */
  void check(BatchResult result) {
    digests.check(result.replayed(), result.endPosition());
    if (result.totals().needsSnapshot()) {
      digests.noteCut(result.endPosition());
    }
  }

  List<BatchMessage.Replay> replays() {
    List<BatchMessage.Replay> replays = new ArrayList<>();
    for (int first = 0, end; first < batches.size(); first = end) {
      long firstPosition = batches.get(first).batch().firstPosition();
      long bytes = batches.get(first).memoryBytes();
      for (end = first + 1; end < batches.size(); end++) {
        bytes += batches.get(end).memoryBytes();
        if (bytes > MAX_JOINED_BYTES
            || batches.get(end).endPosition() - firstPosition > MAX_JOINED_POSITIONS) {
          break;
        }
      }
      replays.add(join(batches.subList(first, end)));
    }
    return replays;
  }

  /** Parts are in the log's order, so that each worker's stretch is one sequential read. */
  private BatchMessage.Replay join(List<LoggedBatch> joined) {
    List<Payload> parts =
        joined.stream()
            .flatMap(logged -> logged.parts().stream())
            .sorted(Comparator.comparing(ReplayPlan::blobRefOf, IN_LOG_ORDER))
            .toList();
    return new BatchMessage.Replay(
        joined.stream().map(LoggedBatch::batch).toList(),
        Math.max(snapshotPosition, joined.getFirst().batch().firstPosition()),
        joined.getLast().endPosition(),
        parts);
  }

  private static BlobRef blobRefOf(Payload payload) {
    return payload instanceof BlobRef blobRef ? blobRef : null;
  }
}
