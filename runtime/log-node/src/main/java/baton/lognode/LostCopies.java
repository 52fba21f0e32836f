package baton.lognode;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.StreamId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator what to do while a stream {@linkplain Leadership#awaitsOperator waits}. */
record LostCopies(RunningKafka kafka, Peers peers, Supplier<List<Optional<Holdings>>> nodes) {
  static final int POLL_MILLIS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);

  void poll() {
    Map<StreamId, Leadership> streams = LeaderElector.leaderships(kafka.image());
    streams.values().removeIf(stream -> !stream.isOrphaned());
    if (streams.isEmpty()) {
      return;
    }
    List<Optional<Holdings>> answers = nodes.get();
    SortedMap<Integer, SortedSet<Integer>> streamsByBestNode = new TreeMap<>();
    streams.forEach(
        (id, stream) -> {
          if (stream.awaitsOperator(id, answers)) {
            stream.longestReplicas(id, answers).stream()
                .min(Integer::compare)
                .ifPresent(
                    node ->
                        streamsByBestNode
                            .computeIfAbsent(node, _ -> new TreeSet<>())
                            .add(id.partition()));
          }
        });
    streamsByBestNode.forEach(
        (node, waiting) ->
            LOG.warn(
                "Streams {} have lost two of their copies, and what is left may lack acknowledged"
                    + " records, so the log does not serve. Bring back one of those disks. If they are"
                    + " gone for good, restart the node at {} after `baton trust-disk`.",
                waiting,
                peers.addressOf(node)));
  }
}
