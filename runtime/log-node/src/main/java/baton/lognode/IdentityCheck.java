package baton.lognode;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Lets a majority of the nodes outvote one whose disk is another log's, or whose files say the
 * wrong thing about who it is or whom it elected. Those files have no checksum.
 *
 * @param nodes every node's status, in the order of their IDs
 */
record IdentityCheck(List<NodeStatus> nodes) {
  enum Verdict {
    AGREES,
    /** Its topics' random IDs show that it belongs here, so its cluster ID is damaged. */
    WRONG_CLUSTER_ID,
    /** It names another leader than most nodes do for the same epoch, which has only one. */
    WRONG_LEADER,
    OTHER_LOG
  }

  Verdict verdictOn(int node) {
    NodeStatus own = nodes.get(node);
    for (NodeStatus other : nodes) {
      if (differ(own, other)
          && isMajority(each -> isSameLog(each, other))
          && !mayHaveReplaced(own, other)) {
        return shareATopic(own, other) ? Verdict.WRONG_CLUSTER_ID : Verdict.OTHER_LOG;
      }
      Election named = other.election();
      if (named.epoch() == own.election().epoch()
          && Math.min(named.leader(), own.election().leader()) >= 0
          && !named.equals(own.election())
          && isMajority(each -> each.election().equals(named) && isSameLog(each, own))) {
        return Verdict.WRONG_LEADER;
      }
    }
    return Verdict.AGREES;
  }

  /**
   * The right ID for each of that node's topics that differs in one character from a topic of most
   * nodes. IDs are drawn at random, so only damage makes two so alike.
   */
  Map<String, String> correctedTopicIds(int node) {
    Map<String, String> corrected = new HashMap<>();
    for (String own : topics(nodes.get(node))) {
      nodes.stream()
          .flatMap(other -> topics(other).stream())
          .filter(id -> differInOneCharacter(own, id))
          .filter(id -> isMajority(each -> topics(each).contains(id)))
          .forEach(id -> corrected.put(own, id));
    }
    return corrected;
  }

  private static boolean differInOneCharacter(String one, String other) {
    return one.length() == other.length()
        && IntStream.range(0, one.length()).filter(at -> one.charAt(at) != other.charAt(at)).count()
            == 1;
  }

  /** The nodes, where one whose identity is outvoted has neither a vote nor a controller's log. */
  List<NodeStatus> believed() {
    return IntStream.range(0, nodes.size())
        .mapToObj(
            node ->
                switch (verdictOn(node)) {
                  case AGREES, WRONG_LEADER -> nodes.get(node);
                  case WRONG_CLUSTER_ID, OTHER_LOG -> unformatted(nodes.get(node));
                })
        .toList();
  }

  /** Whether they hold different logs, of which none has a majority. */
  boolean isUndecided() {
    List<NodeStatus> believed = believed();
    return believed.stream().anyMatch(one -> believed.stream().anyMatch(two -> differ(one, two)));
  }

  /**
   * Whether disks of an earlier log would start beside one that is lost. If every node has a disk
   * of that log, the operator has moved it here, and the pins follow.
   */
  boolean contradictsAPin() {
    List<NodeStatus> ofThisLog =
        believed().stream()
            .filter(node -> !node.clusterId().isEmpty() && !topics(node).isEmpty())
            .toList();
    return ofThisLog.size() < nodes.size()
        && ofThisLog.stream().noneMatch(NodeStatus::running)
        && ofThisLog.stream().anyMatch(IdentityCheck::isOffItsPin);
  }

  /** For the operator, who must tell the disks apart even if their cluster IDs are the same. */
  List<String> descriptions() {
    return nodes.stream().map(IdentityCheck::describe).toList();
  }

  private static String describe(NodeStatus node) {
    if (node.clusterId().isEmpty()) {
      return "nothing";
    }
    long writtenMillis = node.holdings().writtenMillis();
    String log = "cluster " + node.clusterId() + " with the topics " + new TreeSet<>(topics(node));
    if (isOffItsPin(node)) {
      log += " but a pin for " + new TreeSet<>(node.holdings().pinnedTopicIds());
    }
    if (node.running()) {
      return log + " (running)";
    }
    return writtenMillis == 0
        ? log
        : log + " (written " + Instant.ofEpochMilli(writtenMillis) + ")";
  }

  private boolean isMajority(Predicate<NodeStatus> member) {
    return 2 * nodes.stream().filter(member).count() > nodes.size();
  }

  /**
   * Then it is the majority that may be on the wrong disks, and would serve without this one. If
   * one of them runs, they were the log before that disk came. Otherwise the odd node's {@link
   * LogPin} must name their log, and no other pin may speak against it. Pins can be outdated too,
   * so a date is a further reason to wait. It is none to start, since clocks may have been set
   * back.
   */
  private boolean mayHaveReplaced(NodeStatus odd, NodeStatus other) {
    List<NodeStatus> majority = nodes.stream().filter(each -> isSameLog(each, other)).toList();
    if (topics(odd).isEmpty()
        || shareATopic(odd, other)
        || majority.stream().anyMatch(NodeStatus::running)) {
      return false;
    }
    return odd.running()
        || !isOffItsPin(odd)
        || Collections.disjoint(odd.holdings().pinnedTopicIds(), topics(other))
        || majority.stream().anyMatch(IdentityCheck::isOffItsPin)
        || majority.stream()
            .allMatch(each -> each.holdings().writtenMillis() < odd.holdings().writtenMillis());
  }

  private static boolean isOffItsPin(NodeStatus node) {
    Set<String> pinned = node.holdings().pinnedTopicIds();
    return !pinned.isEmpty()
        && !topics(node).isEmpty()
        && Collections.disjoint(pinned, topics(node));
  }

  private static boolean isSameLog(NodeStatus one, NodeStatus other) {
    return one.clusterId().equals(other.clusterId())
        && (shareAPast(one, other) || topics(one).equals(topics(other)));
  }

  /** Logs that 0.2.0 began on the same addresses have one cluster ID, so their past counts too. */
  private static boolean differ(NodeStatus one, NodeStatus other) {
    if (one.clusterId().isEmpty() || other.clusterId().isEmpty()) {
      return false;
    }
    return !one.clusterId().equals(other.clusterId())
        || (!topics(one).isEmpty() && !topics(other).isEmpty() && !shareAPast(one, other));
  }

  /** A restore and a deletion replace every topic of a log, but not its controllers' elections. */
  private static boolean shareAPast(NodeStatus one, NodeStatus other) {
    return shareATopic(one, other)
        || one.quorum().history().sharesAnElectionWith(other.quorum().history());
  }

  private static boolean shareATopic(NodeStatus one, NodeStatus other) {
    return !Collections.disjoint(topics(one), topics(other));
  }

  private static Set<String> topics(NodeStatus node) {
    return node.holdings().topicIds();
  }

  private static NodeStatus unformatted(NodeStatus node) {
    return new NodeStatus(
        "", RaftPosition.NONE, Election.NONE, false, false, false, node.health(), node.holdings());
  }
}
