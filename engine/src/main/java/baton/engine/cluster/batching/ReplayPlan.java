package baton.engine.cluster.batching;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns the manifests after the last snapshot into the replays that the leader orders. Consecutive
 * small batches are joined into one, to save rounds. It also checks each replay's digest against
 * the logged one, and stops the process if they differ.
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

  private final List<Manifest> manifests;
  private final long snapshotPosition;
  private final Map<Long, Long> loggedDigests = new HashMap<>();

  ReplayPlan(ControlLogState logState, long snapshotPosition) {
    this.snapshotPosition = snapshotPosition;
    manifests = logState.manifests();
    manifests.forEach(manifest -> loggedDigests.put(manifest.endPosition(), manifest.digest()));
  }

  /** Only the end of a batch has a digest to compare with. */
  void check(long position, long digest) {
    long logged = loggedDigests.getOrDefault(position, Manifest.UNKNOWN_DIGEST);
    if (logged != digest && logged != Manifest.UNKNOWN_DIGEST) {
      throw new FatalException(
          "Replaying the log up to position %d gave other results than the first run did. Baton stops rather than contradict its replies; check that the JDK and Baton versions are unchanged."
              .formatted(position));
    }
  }

  List<Message.Replay> replays() {
    List<Message.Replay> replays = new ArrayList<>();
    for (int first = 0, end; first < manifests.size(); first = end) {
      long firstPosition = manifests.get(first).batch().firstPosition();
      long bytes = manifests.get(first).memoryBytes();
      for (end = first + 1; end < manifests.size(); end++) {
        bytes += manifests.get(end).memoryBytes();
        // Only the last digest of joined batches is checked, so it had better be known.
        if (bytes > MAX_JOINED_BYTES
            || manifests.get(end).digest() == Manifest.UNKNOWN_DIGEST
            || manifests.get(end).endPosition() - firstPosition > MAX_JOINED_POSITIONS) {
          break;
        }
      }
      replays.add(join(manifests.subList(first, end)));
    }
    return replays;
  }

  /** Parts are in the log's order, so that each worker's stretch is one sequential read. */
  private Message.Replay join(List<Manifest> joined) {
    List<Payload> parts =
        joined.stream()
            .flatMap(manifest -> manifest.parts().stream())
            .sorted(Comparator.comparing(ReplayPlan::blobRefOf, IN_LOG_ORDER))
            .toList();
    return new Message.Replay(
        joined.stream().map(Manifest::batch).toList(),
        Math.max(snapshotPosition, joined.getFirst().batch().firstPosition()),
        joined.getLast().endPosition(),
        parts);
  }

  private static BlobRef blobRefOf(Payload payload) {
    return payload instanceof BlobRef blobRef ? blobRef : null;
  }
}
