package baton.server.kafka;

import java.util.List;
import java.util.Set;

/**
 * Recognises that Kafka has replaced a leader that this worker cannot reach. It says so at most
 * once for each election, so brokers that disagree cannot keep a worker reconnecting.
 */
final class FailoverDetector {
  private long knownEpochSum = -1;

  /**
   * @param epochSum of all streams' leader epochs, which grows with every election
   * @param reachable the brokers that are up, and have not been found silent
   */
  boolean isNew(long epochSum, List<Replicas> streams, Set<Integer> reachable) {
    boolean isOver =
        streams.stream().allMatch(stream -> reachable.contains(stream.leader()))
            && streams.stream().anyMatch(stream -> !reachable.containsAll(stream.order()));
    if (!isOver || epochSum <= knownEpochSum) {
      return false;
    }
    knownEpochSum = epochSum;
    return true;
  }
}
