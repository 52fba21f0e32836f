package baton.server.kafka.status;

import java.util.Map;
import java.util.Set;

/**
 * Which records a log node has.
 *
 * @param known false for a node of 0.2.0, which does not say
 * @param behind the streams that it must not lead until it has caught up; empty once its broker has
 *     been started
 */
public record Holdings(boolean known, Map<StreamId, Replica> replicas, Set<StreamId> behind) {
  public static final Holdings UNKNOWN = new Holdings(false, Map.of(), Set.of());

  /**
   * One copy of a stream.
   *
   * @param trimmedOffset as far as the node knows, nobody needs the records below it
   * @param firstOffset where its oldest file begins
   * @param epoch the leader epoch at its end
   */
  public record Replica(long trimmedOffset, long firstOffset, int epoch, long endOffset) {
    public static final Replica NONE = new Replica(0, 0, 0, 0);
  }

  public Holdings(Map<StreamId, Replica> replicas, Set<StreamId> behind) {
    this(true, Map.copyOf(replicas), Set.copyOf(behind));
  }

  public Replica of(StreamId stream) {
    return replicas.getOrDefault(stream, Replica.NONE);
  }
}
