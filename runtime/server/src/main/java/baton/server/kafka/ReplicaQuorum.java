package baton.server.kafka;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * Finds a stream's true leader from what its replicas say. An acknowledged record is on at least
 * {@code min.insync.replicas}, which all know the epoch in which it was written. So if fewer than
 * that are missing, some replica knows the epoch of the last acknowledged record, or a later one.
 */
final class ReplicaQuorum {
  /** {@link Topic} accepts no topic that acknowledges a record with fewer. */
  static final int MIN_COPIES = 2;

  private ReplicaQuorum() {}

  /** For a topic whose {@code min.insync.replicas} is not known. */
  static Optional<PartitionMetadata> latest(Map<Integer, PartitionMetadata> views) {
    return latest(views, MIN_COPIES);
  }

  /**
   * The latest view, or empty until enough replicas have given theirs.
   *
   * @param views by the broker that gave it
   */
  static Optional<PartitionMetadata> latest(Map<Integer, PartitionMetadata> views, int minCopies) {
    return views.values().stream()
        .max(Comparator.comparing(view -> view.leaderEpoch.orElse(-1)))
        .filter(view -> missing(view.replicaIds, views.keySet()) < minCopies);
  }

  private static long missing(Collection<Integer> replicas, Collection<Integer> answered) {
    return replicas.stream().filter(replica -> !answered.contains(replica)).count();
  }
}
