package baton.lognode;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Decides when a starting log node may vote in Kafka's controller elections. Raft assumes that a
 * disk never forgets, but this one may have been restored from an older copy, and its vote could
 * then elect a leader that lacks acknowledged records.
 *
 * <p>Whatever this node once acknowledged is also on another, so it lies at or below the mark,
 * which is the furthest position of any node's controller log. A node that has reached the mark
 * votes only for another that has. So no election can lose anything while the running voters below
 * the mark are no majority.
 */
public record RejoinCheck(int self, RaftPosition mark) {
  /** Takes the status of every node, this one included, heard since this one stopped. */
  public static RejoinCheck after(int self, List<NodeStatus> nodes) {
    return new RejoinCheck(
        self,
        nodes.stream().map(NodeStatus::position).max(Comparator.naturalOrder()).orElseThrow());
  }

  /**
   * The mark comes down if no node is there any more, as when the furthest has lost its disk
   * meanwhile. That is the mark which this node would have taken, had it started later.
   */
  public RejoinCheck loweredTo(List<NodeStatus> nodes) {
    RejoinCheck later = after(self, nodes);
    return later.mark.reaches(mark) ? this : later;
  }

  /**
   * A running node that has a higher mark may have forgotten records that were committed after this
   * mark was taken. So it is behind until it reaches its own.
   */
  RejoinCheck raisedBy(List<NodeStatus> nodes) {
    return new RejoinCheck(
        self,
        nodes.stream()
            .filter(NodeStatus::running)
            .map(node -> node.quorum().mark())
            .reduce(mark, (one, other) -> one.reaches(other) ? one : other));
  }

  /**
   * The nodes, where a disk has a vote only if the furthest controller log lists it. A disk cannot
   * know that by itself, since its node may have run on another meanwhile. One without a vote
   * cannot be elected, so its position sets no mark.
   */
  static List<NodeStatus> withListedVotes(List<NodeStatus> nodes) {
    return IntStream.range(0, nodes.size())
        .mapToObj(
            id -> {
              NodeStatus node = nodes.get(id);
              return isUnlisted(id, nodes)
                  ? node.withVote(false, RaftPosition.NONE)
                  : node.withVote(node.voting() || isListed(id, nodes), node.position());
            })
        .toList();
  }

  /** False also if nothing tells, as for an empty disk. */
  static boolean isUnlisted(int node, List<NodeStatus> nodes) {
    return !isListed(node, nodes)
        && !nodes.get(node).quorum().directory().isEmpty()
        && !latestVoters(nodes).isEmpty();
  }

  private static boolean isListed(int node, List<NodeStatus> nodes) {
    return nodes.get(node).quorum().directory().equals(latestVoters(nodes).get(node));
  }

  private static Map<Integer, String> latestVoters(List<NodeStatus> nodes) {
    return Collections.max(nodes, Comparator.comparing(NodeStatus::position)).quorum().voters();
  }

  /** No controller can be elected, because too few of the disks that had a vote are left. */
  public static boolean hasLostItsMajority(List<NodeStatus> nodes) {
    return 2 * nodes.stream().filter(NodeStatus::voting).count() <= nodes.size();
  }

  /**
   * The one node from which the log may go on, if its majority is lost. No controller's log is
   * further than its own. Only one may, since two that were trusted together would each begin a
   * history.
   *
   * @param heard every node's status
   */
  static OptionalInt soleVoterAmong(List<NodeStatus> heard) {
    List<NodeStatus> nodes = withListedVotes(heard);
    RaftPosition furthest = after(0, heard).mark();
    if (!hasLostItsMajority(nodes) || furthest.equals(RaftPosition.NONE)) {
      return OptionalInt.empty();
    }
    boolean hasVoter = nodes.stream().anyMatch(NodeStatus::voting);
    return IntStream.range(0, heard.size())
        .filter(node -> heard.get(node).position().reaches(furthest))
        .filter(node -> nodes.get(node).voting() || !hasVoter)
        .findFirst();
  }

  /**
   * Whether all the other nodes but one serve, and are so many that every majority has one of them.
   * A node serves only once it has caught up, so each committed record is then on one of them, and
   * the mark can be taken without the missing node. That needs four nodes or more. If they can
   * elect a leader of their own, they must have done so.
   *
   * @param heard empty for a node that has not answered
   */
  static boolean areEnoughServingWithout(int self, List<Optional<NodeStatus>> heard) {
    List<Integer> serving =
        IntStream.range(0, heard.size())
            .filter(node -> node != self && heard.get(node).filter(NodeStatus::serving).isPresent())
            .boxed()
            .toList();
    List<Election> elections =
        serving.stream().map(node -> heard.get(node).orElseThrow().election()).distinct().toList();
    boolean hasLeader = elections.size() == 1 && serving.contains(elections.getFirst().leader());
    return serving.size() >= heard.size() - 2
        && (2 * serving.size() == heard.size() || (2 * serving.size() > heard.size() && hasLeader));
  }

  /**
   * The latest epoch in which a starting node may have cast a vote that its disk does not show, and
   * that can still elect somebody. A candidate notes its epoch before it asks for votes. One that
   * was not heard had first to win a pre-vote, which brought a majority to the epoch before.
   */
  static int lastEpochOfAnyVote(List<NodeStatus> nodes, boolean mayCandidateBeUnheard) {
    int heard = nodes.stream().mapToInt(node -> node.election().epoch()).max().orElseThrow();
    return mayCandidateBeUnheard ? heard + 1 : heard;
  }

  /**
   * Whether that starting node's disk shows that another has gone back: it has noted a position as
   * committed, which no majority has any more. A running node's note may be later than the others'
   * answers, and shows nothing.
   */
  static boolean showsAnOldDisk(int node, List<NodeStatus> nodes) {
    RaftPosition committed = nodes.get(node).quorum().history().committed();
    long holderCount =
        IntStream.range(0, nodes.size())
            .filter(other -> other == node || nodes.get(other).position().reaches(committed))
            .count();
    return !nodes.get(node).running() && 2 * holderCount <= nodes.size();
  }

  /**
   * Whether a starting node that is further has yet to judge the records that its damage hides.
   * Only its log can show that this disk is old, so it goes first, as it does in {@link #admits}.
   */
  static boolean awaitsAVerdict(int self, List<NodeStatus> answers) {
    List<NodeStatus> nodes = withListedVotes(new IdentityCheck(answers).believed());
    ReplicaCheck copies = new ReplicaCheck(nodes.stream().map(NodeStatus::holdings).toList());
    return IntStream.range(0, nodes.size())
        .filter(node -> nodes.get(node).voting() && !nodes.get(node).running())
        .filter(node -> !nodes.get(self).position().reaches(nodes.get(node).position()))
        .boxed()
        .flatMap(node -> copies.streamsInDoubt(node).stream())
        .anyMatch(nodes.get(self).holdings().replicas()::containsKey);
  }

  /** No controller has ever been elected, so there is nothing to lose. */
  public boolean isFirstStart() {
    return mark.equals(RaftPosition.NONE);
  }

  /** True if this node's disk is as new as any. */
  private boolean isCurrent(List<NodeStatus> nodes) {
    return nodes.get(self).position().reaches(mark);
  }

  public boolean admits(List<NodeStatus> nodes) {
    if (hasForgottenThatItLeads(self, nodes)) {
      return false;
    }
    if (!nodes.get(self).voting()) {
      // Until a node serves, there is no controller from which it could catch up.
      return nodes.stream().anyMatch(NodeStatus::serving);
    }
    if (isCurrent(nodes)) {
      return true;
    }
    // Waiting nodes do not change, so they all work out the same queue.
    Comparator<Integer> queue =
        Comparator.comparing((Integer node) -> nodes.get(node).running())
            .thenComparing(node -> nodes.get(node).position())
            .reversed()
            .thenComparing(Comparator.naturalOrder());
    return IntStream.range(0, nodes.size())
        .boxed()
        .filter(node -> nodes.get(node).voting() && !nodes.get(node).position().reaches(mark))
        .filter(node -> nodes.get(node).running() || !hasForgottenThatItLeads(node, nodes))
        .sorted(queue)
        .limit(nodes.size() / 2)
        .anyMatch(node -> node == self);
  }

  /**
   * Whether other nodes take that node for the leader of an epoch that its own disk does not show
   * it leading. Kafka crashes on learning that, so such a node starts only in a later epoch.
   */
  static boolean hasForgottenThatItLeads(int node, List<NodeStatus> nodes) {
    Election own = nodes.get(node).election();
    return nodes.stream()
        .map(NodeStatus::election)
        .anyMatch(
            other -> other.leader() == node && other.epoch() >= own.epoch() && !other.equals(own));
  }
}
