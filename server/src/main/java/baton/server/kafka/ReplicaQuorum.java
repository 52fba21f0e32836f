package baton.server.kafka;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * Finds a stream's true leader from what its replicas say. An acknowledged record is on at least
 * two replicas, and both know the epoch in which it was written. So among all replicas but one,
 * some replica knows the epoch of the last acknowledged record, or a later one.
 */
final class ReplicaQuorum {
  private ReplicaQuorum() {}

  /**
   * The latest view, or empty until enough replicas have given theirs.
   *
   * @param views by the broker that gave it
   */
  static Optional<PartitionMetadata> latest(Map<Integer, PartitionMetadata> views) {
    return views.values().stream()
        .max(Comparator.comparing(view -> view.leaderEpoch.orElse(-1)))
        .filter(view -> missing(view.replicaIds, views.keySet()) <= 1);
  }

  private static long missing(Collection<Integer> replicas, Collection<Integer> answered) {
    return replicas.stream().filter(replica -> !answered.contains(replica)).count();
  }
}
