package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds up every append while some stream has long had no leader. No log node that is up is then
 * known to have all of that stream's records, and without them nothing that is acknowledged now
 * could be restored.
 */
final class LeaderlessStreams {
  /** Far longer than an election takes. */
  static final long TOLERATED_MILLIS = 5_000;

  private final Map<Integer, Long> sinceMillisByStream = new TreeMap<>();
  private volatile List<Integer> overdue = List.of();

  /** Takes what the brokers say, which is nothing if none answers. One thread at a time. */
  void heard(List<Replicas> streams, long nowMillis) {
    List<Integer> leaderless =
        streams.stream().filter(stream -> stream.leader() < 0).map(Replicas::stream).toList();
    if (!streams.isEmpty()) {
      sinceMillisByStream.keySet().retainAll(leaderless);
      leaderless.forEach(stream -> sinceMillisByStream.putIfAbsent(stream, nowMillis));
      overdue =
          leaderless.stream()
              .filter(stream -> nowMillis - sinceMillisByStream.get(stream) >= TOLERATED_MILLIS)
              .sorted()
              .toList();
    }
  }

  /** Any thread may call it. */
  void requireNone() {
    List<Integer> known = overdue;
    if (!known.isEmpty()) {
      throw new LogUnavailable(
          ("streams %s have no leader, so the log may lack acknowledged records. Start the log nodes"
                  + " that are down, and see what the others say")
              .formatted(known));
    }
  }
}
