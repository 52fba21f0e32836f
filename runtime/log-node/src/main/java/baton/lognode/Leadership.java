package baton.lognode;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.StreamId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who leads a stream, and whom Kafka may elect next: an in-sync replica, or else an eligible one,
 * or else the last known leader. Kafka never looks at their records, and elects the last known
 * leader even if unclean elections are off. {@link #corrected} makes up for that.
 */
record Leadership(
    List<Integer> replicas,
    int leader,
    List<Integer> inSync,
    List<Integer> eligible,
    List<Integer> lastKnown) {
  static final int NO_LEADER = -1;

  /** Those that lead, or could come to lead without copying anything first. */
  List<Integer> candidates() {
    return replicas.stream()
        .filter(
            node ->
                node == leader
                    || Stream.of(inSync, eligible, lastKnown).anyMatch(list -> list.contains(node)))
        .toList();
  }

  /** No replica is known to be complete, and nobody can be appending. */
  boolean isOrphaned() {
    return leader == NO_LEADER && inSync.isEmpty() && eligible.isEmpty();
  }

  /**
   * If the leader alone is in sync: what Kafka would do if it fenced that leader, which is to elect
   * an eligible replica whose broker runs. Nothing was acknowledged since that one fell behind. The
   * old leader goes to the end of the list, so that each gets its turn.
   */
  Optional<Leadership> handedOver(Set<Integer> active) {
    if (!inSync.equals(List.of(leader))) {
      return Optional.empty();
    }
    return eligible.stream()
        .filter(active::contains)
        .findFirst()
        .map(
            heir ->
                new Leadership(
                    replicas,
                    heir,
                    List.of(heir),
                    Stream.concat(
                            eligible.stream().filter(node -> !node.equals(heir)), Stream.of(leader))
                        .toList(),
                    List.of()));
  }

  /** For a spool that has no leader, once its broker runs. Kafka passes over one on a new disk. */
  Optional<Leadership> ledByItsOnlyReplica(Set<Integer> active) {
    return leader == NO_LEADER && replicas.size() == 1 && active.containsAll(replicas)
        ? Optional.of(new Leadership(replicas, replicas.getFirst(), replicas, List.of(), List.of()))
        : Optional.empty();
  }

  /** If the stream takes no appends, and all its eligible replicas are fenced: those. */
  List<Integer> awaitedReplicas(Set<Integer> active) {
    return inSync.size() > 1 || eligible.stream().anyMatch(active::contains) ? List.of() : eligible;
  }

  /**
   * Drops the nodes that say they are behind. If that leaves nobody, it elects a longest replica,
   * once every replica has been heard and that one's broker runs, unless it {@link
   * #awaitsOperator}. It also makes an election that Kafka's own rules call for, if Kafka has not.
   *
   * @param answers what each node said after this was read; empty if it did not answer
   * @param active the brokers that are not fenced
   */
  Leadership corrected(StreamId stream, List<Optional<Holdings>> answers, Set<Integer> active) {
    List<Holdings> nodes = orNone(answers);
    if (isOrphaned() && areAllHeard(answers) && !awaitsOperator(stream, answers)) {
      for (int node : longestReplicas(stream, answers)) {
        if (active.contains(node)) {
          return new Leadership(replicas, node, List.of(node), List.of(), List.of());
        }
      }
    }
    // Kafka itself takes a broker out of the lead and the in-sync replicas, by fencing it.
    Predicate<Integer> stays =
        node -> !replicas.contains(node) || !nodes.get(node).behind().contains(stream);
    List<Integer> stillEligible = eligible.stream().filter(stays).toList();
    // Kafka passes over a broker whose folder has a new ID, and tries again only a minute later.
    for (int node : inSync.isEmpty() ? stillEligible : inSync) {
      if (leader == NO_LEADER && active.contains(node) && stays.test(node)) {
        return new Leadership(
            replicas,
            node,
            inSync.isEmpty() ? List.of(node) : inSync,
            stillEligible.stream().filter(other -> other != node).toList(),
            List.of());
      }
    }
    return new Leadership(
        replicas, leader, inSync, stillEligible, lastKnown.stream().filter(stays).toList());
  }

  /**
   * Whether no replica is known to be complete, and so many copies are lost that an acknowledged
   * record may have been on those alone. The controllers' votes cannot tell: two disks of five are
   * no majority, and a new disk votes long before it has its records.
   */
  boolean awaitsOperator(StreamId stream, List<Optional<Holdings>> answers) {
    List<Holdings> nodes = orNone(answers);
    return isOrphaned()
        && areAllHeard(answers)
        && new ReplicaCheck(nodes).mayHaveLostEveryCopyOfARecord(stream, replicas)
        && replicas.stream().noneMatch(node -> nodes.get(node).isTrusted());
  }

  List<Integer> longestReplicas(StreamId stream, List<Optional<Holdings>> answers) {
    return replicas.stream()
        .filter(new ReplicaCheck(orNone(answers)).longest(stream)::contains)
        .toList();
  }

  private boolean areAllHeard(List<Optional<Holdings>> answers) {
    return replicas.stream().allMatch(node -> answers.get(node).isPresent());
  }

  private static List<Holdings> orNone(List<Optional<Holdings>> answers) {
    return answers.stream().map(answer -> answer.orElse(Holdings.NONE)).toList();
  }
}
