package baton.server.kafka.status;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which records a log node has.
 *
 * @param behind the streams that it must not lead until it has caught up; empty once its broker has
 *     been started
 * @param writtenMillis the date of the last record in its controller's log when the node started,
 *     or 0 if it has none, or that lay in the future
 * @param wasInSync whether this disk has ever been in sync in every stream. Until then a copy may
 *     stand in for one that was lost
 * @param isTrusted whether the operator has said that the log may go on from this disk. That lasts
 *     until it is in sync, and it counts as having been so
 * @param pinnedTopicIds those that its host says it last served, on whatever disk. Empty if the
 *     host does not know
 * @param writtenMillisByMissedPeer for each peer that has not served since a start of this node
 *     without it, {@code writtenMillis} as of the first such start
 */
public record Holdings(
    Map<StreamId, Replica> replicas,
    Set<StreamId> behind,
    long writtenMillis,
    boolean wasInSync,
    boolean isTrusted,
    Set<String> pinnedTopicIds,
    Map<Integer, Long> writtenMillisByMissedPeer) {
  public static final Holdings NONE = new Holdings(Map.of(), Set.of());

  public Holdings {
    replicas = Map.copyOf(replicas);
    behind = Set.copyOf(behind);
    pinnedTopicIds = Set.copyOf(pinnedTopicIds);
    writtenMillisByMissedPeer = Map.copyOf(writtenMillisByMissedPeer);
    wasInSync |= isTrusted;
  }

  /**
   * How far a copy had come before it was cut off at damage.
   *
   * @param committedOffset Kafka had noted that the records below it were committed
   * @param heldEpoch the leader epoch of the last record that it held, committed or not
   * @param heldOffset follows that record
   */
  public record Cut(long committedOffset, int heldEpoch, long heldOffset) {
    public static final Cut NONE = new Cut(0, 0, 0);

    /** The node has yet to mend this copy from its peers, so it may turn out to be any length. */
    public static final Cut UNDECIDED = new Cut(Long.MAX_VALUE, 0, 0);
  }

  /**
   * One copy of a stream.
   *
   * @param trimmedOffset as far as the node knows, nobody needs the records below it
   * @param firstOffset where its oldest file begins
   * @param epoch the leader epoch at its end
   */
  public record Replica(long trimmedOffset, long firstOffset, int epoch, long endOffset, Cut cut) {
    public static final Replica NONE = new Replica(0, 0, 0, 0);

    public Replica(long trimmedOffset, long firstOffset, int epoch, long endOffset) {
      this(trimmedOffset, firstOffset, epoch, endOffset, Cut.NONE);
    }

    public Replica with(Cut cut) {
      return new Replica(trimmedOffset, firstOffset, epoch, endOffset, cut);
    }
  }

  public Holdings(Map<StreamId, Replica> replicas, Set<StreamId> behind) {
    this(replicas, behind, 0);
  }

  public Holdings(Map<StreamId, Replica> replicas, Set<StreamId> behind, long writtenMillis) {
    this(replicas, behind, writtenMillis, false);
  }

  public Holdings(
      Map<StreamId, Replica> replicas,
      Set<StreamId> behind,
      long writtenMillis,
      boolean wasInSync) {
    this(replicas, behind, writtenMillis, wasInSync, false, Set.of(), Map.of());
  }

  public Set<String> topicIds() {
    return replicas.keySet().stream().map(StreamId::topicId).collect(Collectors.toSet());
  }

  public boolean isMending() {
    return replicas.values().stream().anyMatch(replica -> replica.cut().equals(Cut.UNDECIDED));
  }

  public Replica of(StreamId stream) {
    return replicas.getOrDefault(stream, Replica.NONE);
  }
}
