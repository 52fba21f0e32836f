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
   * @param committedOffset if the copy was cut off at damage, the offset below which it had
   *     committed records; else 0
   */
  public record Replica(
      long trimmedOffset, long firstOffset, int epoch, long endOffset, long committedOffset) {
    public static final Replica NONE = new Replica(0, 0, 0, 0);

    public Replica(long trimmedOffset, long firstOffset, int epoch, long endOffset) {
      this(trimmedOffset, firstOffset, epoch, endOffset, 0);
    }

    public Replica cutBackFrom(long offset) {
      return new Replica(trimmedOffset, firstOffset, epoch, endOffset, offset);
    }
  }

  public Holdings(Map<StreamId, Replica> replicas, Set<StreamId> behind) {
    this(true, Map.copyOf(replicas), Set.copyOf(behind));
  }

  public Replica of(StreamId stream) {
    return replicas.getOrDefault(stream, Replica.NONE);
  }
}
