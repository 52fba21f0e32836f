package baton.lognode;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.StreamId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares the nodes' copies of each stream, to tell which of them may lead it.
 *
 * <p>Every leader had all acknowledged records when it was elected, and a follower's copy is the
 * beginning of some leader's. So the copy that ends in the latest leader epoch, and is the longest
 * of those, has every acknowledged record that any of the disks has. Letting only such a copy lead
 * keeps the first sentence true.
 *
 * @param nodes what each node holds, in the order of their IDs
 */
record ReplicaCheck(List<Holdings> nodes) {
  /** A record is acknowledged once so many disks have it. */
  private static final int ACKNOWLEDGED_COPIES = 2;

  /** The streams that the node must not lead. */
  Set<StreamId> behind(int node) {
    return nodes.stream()
        .flatMap(holdings -> holdings.replicas().keySet().stream())
        .filter(stream -> !longest(stream).contains(node))
        .collect(Collectors.toSet());
  }

  /** The nodes whose copy no other exceeds. None, if that may lack records that damage hides. */
  List<Integer> longest(StreamId stream) {
    Comparator<Replica> order = order(stream);
    Replica best = copies(stream).stream().max(order).orElseThrow();
    if (mayDamageHideAcknowledged(stream, best)) {
      return List.of();
    }
    return IntStream.range(0, nodes.size())
        .filter(node -> order.compare(nodes.get(node).of(stream), best) == 0)
        .boxed()
        .toList();
  }

  /**
   * A copy counts as lost until its replacement has been in sync, however much that has copied. A
   * replica's folder is also missing if the topic has only just been made, but then none has a
   * record.
   *
   * @param replicas the nodes that are to hold the stream
   */
  boolean mayHaveLostEveryCopyOfARecord(StreamId stream, List<Integer> replicas) {
    boolean isUsed = copies(stream).stream().anyMatch(copy -> copy.endOffset() > 0);
    return replicas.stream()
            .map(nodes::get)
            .filter(node -> !node.wasInSync() || (isUsed && !node.replicas().containsKey(stream)))
            .count()
        >= ACKNOWLEDGED_COPIES;
  }

  /**
   * Kafka's note of what is committed is a moment old, so a damaged copy may have held acknowledged
   * records beyond it. But a leader that dies under load holds unacknowledged ones, and one damaged
   * disk must not stop the log. An acknowledged record was on two of the three copies, so it takes
   * two that never came so far to tell these apart. A lost copy may have come any distance.
   */
  private boolean mayDamageHideAcknowledged(StreamId stream, Replica best) {
    List<Replica> copies = copies(stream);
    if (copies.stream().anyMatch(copy -> copy.cut().committedOffset() > best.endOffset())) {
      return true;
    }
    Predicate<Replica> heldMore = copy -> heldMore(stream, copy, best);
    long shorterCount =
        nodes.stream()
            .filter(node -> !mayHaveLostItsCopy(node, stream))
            .map(node -> node.of(stream))
            .filter(heldMore.negate())
            .count();
    return copies.stream().anyMatch(heldMore)
        && (shorterCount < 2 || hasACopyGoneBack(copies))
        && !doesAPowerLossExplain(stream, heldMore);
  }

  private boolean heldMore(StreamId stream, Replica copy, Replica best) {
    return copy.cut().heldOffset() > trimmedOffset(stream)
        && (copy.cut().heldEpoch() == best.epoch()
            ? copy.cut().heldOffset() > best.endOffset()
            : copy.cut().heldEpoch() > best.epoch());
  }

  /** Where that node's damage hides records that no other has, and no note calls committed. */
  Set<StreamId> streamsInDoubt(int node) {
    Holdings holdings = nodes.get(node);
    Holdings committed = withHiddenRecordsCommitted(node);
    return holdings.replicas().keySet().stream()
        .filter(stream -> !committed.of(stream).equals(holdings.of(stream)))
        .collect(Collectors.toSet());
  }

  /**
   * That node's holdings, where the first record that only its damage hides counts as committed.
   * Nobody then leads that stream until a disk comes that has more.
   */
  Holdings withHiddenRecordsCommitted(int node) {
    Holdings holdings = nodes.get(node);
    Map<StreamId, Replica> replicas = new HashMap<>(holdings.replicas());
    replicas.replaceAll(
        (stream, copy) -> {
          Replica best = Collections.max(copies(stream), order(stream));
          Cut cut = copy.cut();
          long committedOffset = Math.max(cut.committedOffset(), best.endOffset() + 1);
          return heldMore(stream, copy, best)
              ? copy.with(new Cut(committedOffset, cut.heldEpoch(), cut.heldOffset()))
              : copy;
        });
    return new Holdings(
        replicas,
        holdings.behind(),
        holdings.writtenMillis(),
        holdings.wasInSync(),
        holdings.isTrusted(),
        holdings.pinnedTopicIds(),
        holdings.writtenMillisByMissedPeer());
  }

  /**
   * Whether all three copies are there, none lags behind any note of what is committed, and all
   * that is hidden is one bad batch at the end of some. A power loss leaves that of an unfinished
   * append. If it was instead acknowledged in the last moment, and then damaged on every disk that
   * had it, the workers' notes show that, and they refuse the log.
   */
  private boolean doesAPowerLossExplain(StreamId stream, Predicate<Replica> heldMore) {
    long committedOffset = committedOffset(copies(stream));
    return nodes.stream()
            .filter(node -> node.wasInSync() && !mayHaveLostItsCopy(node, stream))
            .map(node -> node.of(stream))
            .filter(copy -> copy.endOffset() >= committedOffset)
            .filter(copy -> !heldMore.test(copy) || copy.cut().heldOffset() <= copy.endOffset() + 1)
            .count()
        > ACKNOWLEDGED_COPIES;
  }

  private static long committedOffset(List<Replica> copies) {
    return copies.stream().mapToLong(copy -> copy.cut().committedOffset()).max().orElse(0);
  }

  /** A committed record was on two copies. If only one has come so far, another is an old one. */
  private static boolean hasACopyGoneBack(List<Replica> copies) {
    long committedOffset = committedOffset(copies);
    return copies.stream()
            .filter(copy -> Math.max(copy.endOffset(), copy.cut().heldOffset()) >= committedOffset)
            .count()
        < 2;
  }

  /** A copy is also empty if the stream is, or if its node has lagged since the first record. */
  private static boolean mayHaveLostItsCopy(Holdings node, StreamId stream) {
    Replica copy = node.of(stream);
    return copy.endOffset() == 0
        && copy.cut().heldOffset() == 0
        && !(node.wasInSync() && node.replicas().containsKey(stream));
  }

  /**
   * Whether this copy begins later than any trim explains, while another has the missing records.
   * Kafka would take its first file for the start of the stream, and have the others follow.
   */
  boolean hasLostItsStart(int node, StreamId stream) {
    return nodes.get(node).of(stream).firstOffset() > trimmedOffset(stream)
        && !beginningEarlier(node, stream).isEmpty();
  }

  /**
   * Whether the others can replace a copy that has lost its start. If it is the longest, its last
   * records may be acknowledged ones, unless every other node has its own copy, and the longest of
   * those has the start and reaches what this node knew to be committed.
   */
  boolean canBeReplaced(int node, StreamId stream, long committedOffset) {
    Replica own = nodes.get(node).of(stream);
    Replica best = beginningEarlier(node, stream).stream().max(order(stream)).orElseThrow();
    long copyCount = copies(stream).stream().filter(copy -> copy.endOffset() > 0).count();
    long longerCount =
        copies(stream).stream().filter(copy -> order(stream).compare(copy, best) > 0).count();
    return order(stream).compare(best, own) >= 0
        || (copyCount >= 3
            && longerCount == 1
            && best.endOffset() >= Math.min(committedOffset, own.endOffset()));
  }

  private List<Replica> beginningEarlier(int node, StreamId stream) {
    long firstOffset = nodes.get(node).of(stream).firstOffset();
    long trimmedOffset = trimmedOffset(stream);
    return copies(stream).stream()
        .filter(copy -> copy.firstOffset() < firstOffset && copy.endOffset() > trimmedOffset)
        .toList();
  }

  /** A copy that was just begun at a trim has no epoch, but is ahead of one that ends before. */
  private Comparator<Replica> order(StreamId stream) {
    long trimmedOffset = trimmedOffset(stream);
    return Comparator.comparing((Replica copy) -> copy.endOffset() >= trimmedOffset)
        .thenComparingInt(Replica::epoch)
        .thenComparingLong(Replica::endOffset);
  }

  private long trimmedOffset(StreamId stream) {
    return copies(stream).stream().mapToLong(Replica::trimmedOffset).max().orElse(0);
  }

  private List<Replica> copies(StreamId stream) {
    return nodes.stream().map(holdings -> holdings.of(stream)).toList();
  }
}
