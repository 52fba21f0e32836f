package baton.engine.cluster.batching;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.FatalException;
import baton.engine.schedule.BatchResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  /** What has been replayed of the batches that are not checked yet, by their first positions. */
  private final Map<Long, BatchResult.Replayed> unchecked = new HashMap<>();

  private int checkedCount;
  private long digest;

  /** The last place where a snapshot was cut, or the replay stopped for one. */
  private long cutPosition;

  ReplayPlan(ControlLogState logState, Snapshot snapshot) {
    batches = logState.batches();
    snapshotPosition = snapshot.position();
    cutPosition = snapshotPosition;
    digest = snapshot.digest();
  }

  /** Compares each batch that is now complete with the log. */
  void check(BatchResult result) {
    result
        .replayed()
        .forEach(each -> unchecked.merge(each.batchPosition(), each, BatchResult.Replayed::plus));
    while (checkedCount < batches.size()
        && batches.get(checkedCount).endPosition() <= result.endPosition()) {
      LoggedBatch logged = batches.get(checkedCount++);
      BatchResult.Replayed calls = unchecked.remove(logged.batch().firstPosition());
      digest += calls == null ? 0 : calls.digest();
      if (logged.digest() != digest && logged.digest() != LoggedBatch.UNKNOWN_DIGEST) {
        throw difference(logged, calls);
      }
    }
    cutPosition = result.totals().needsSnapshot() ? result.endPosition() : cutPosition;
  }

  /** The log has one digest for a whole batch, so only a request that was alone can be named. */
  private FatalException difference(LoggedBatch logged, BatchResult.Replayed calls) {
    long first = logged.batch().firstPosition();
    String where =
        "The first difference is in the batch of positions %d to %d"
            .formatted(first, logged.endPosition() - 1);
    if (calls != null && first >= snapshotPosition) {
      where +=
          calls.callCount() == 1
              ? ", in the request " + calls.firstRequestId()
              : ", among %d requests from %s on"
                  .formatted(calls.callCount(), calls.firstRequestId());
    }
    String caveat =
        cutPosition > first
            ? " If the difference is before position %d, where the replay has cut a snapshot, first run `baton backup`, and `baton restore` into a new log."
                .formatted(cutPosition)
            : "";
    String lastResort =
        first == 0
            ? "start on an empty log"
            : "run `baton backup`, and `baton restore --to-position %d` into a new log"
                .formatted(first - 1);
    return new FatalException(
        ("Replaying the log up to position %d gave other results than the first run did. %s."
                + " Baton stops rather than contradict its replies. If the JDK or Baton has changed,"
                + " start with the old one, which loses nothing.%s If data of 0.2 has moved between `baton dev` and a cluster, start once with -Dbaton.trace=true (from dev) or -Dbaton.trace=false (from a cluster) in _JAVA_OPTIONS. Otherwise %s, which gives up the"
                + " acknowledged requests at positions %d to %d.")
            .formatted(
                logged.endPosition(),
                where,
                caveat,
                lastResort,
                first,
                batches.getLast().endPosition() - 1));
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
