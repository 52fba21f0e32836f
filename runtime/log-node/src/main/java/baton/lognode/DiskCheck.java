package baton.lognode;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.net.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The check of a starting node's disk, as a state machine. It takes one round of the nodes'
 * statuses after another, and says what the node must do next, until its controller may run. {@link
 * Admission} asks the nodes and carries that out.
 *
 * @param isNewDisk whether this start has formatted the disk
 * @param rejoin empty until the disk is known to be of this log
 * @param action must be done before the next round begins
 */
record DiskCheck(int self, boolean isNewDisk, Optional<RejoinCheck> rejoin, Action action) {
  sealed interface Action {}

  enum Wait implements Action {
    FOR_PEERS,
    /** A peer looks for this node at another address, where another process may be this node. */
    KNOWN_ELSEWHERE,
    OTHER_LOG,
    LOGS_DIFFER,
    /** The disks agree, but some are missing, and a host remembers another log. */
    NOT_AS_PINNED,
    /** Nodes have run on old copies of their disks, and a later copy has come back. */
    FORKED,
    /** The others' outlines begin after this disk's end, so they could not show a fork. */
    FORGOTTEN,
    BEHIND,
    LOST_MAJORITY
  }

  /** The node gives up its identity and its controller's files, and keeps its replicas. */
  enum StartAfresh implements Action {
    WRONG_CLUSTER_ID,
    WRONG_LEADER,
    /** Its own log may still list this disk, and so may another old one, which it could elect. */
    NO_VOTE
  }

  /**
   * A founder is one of the first voters. Any other new disk must catch up before it votes.
   *
   * @param clusterId empty if the node must draw one
   */
  record Format(String clusterId, boolean isFounder) implements Action {}

  /** Kafka gave this disk its vote, but the node stopped before it had noted that. */
  record NoteVote() implements Action {}

  /** The node moves on to that epoch without a vote in it, and so ignores all earlier ones. */
  record Abstain(int epoch) implements Action {}

  /**
   * The node says that it runs, and asks once more. A peer may restart on an old disk just after it
   * has answered, but of two nodes that both do this, at least one sees the other.
   */
  record Confirm(List<Integer> vouchers) implements Action {}

  /**
   * The controller starts, once it has abstained through that epoch.
   *
   * @param vouchers the other nodes that were heard, if one was not
   */
  record Start(int epoch, List<Integer> vouchers) implements Action {}

  static DiskCheck atStart(int self) {
    return new DiskCheck(self, false, Optional.empty(), Wait.FOR_PEERS);
  }

  /** Whether the others must count this node's vote. */
  boolean isAboutToRun() {
    return action instanceof Confirm || action instanceof Start;
  }

  /** Whether the last round has shown that the disk is of the log that the others hold. */
  boolean isOfThisLog() {
    return isAboutToRun() || action == Wait.BEHIND || action == Wait.LOST_MAJORITY;
  }

  RaftPosition mark() {
    return rejoin.map(RejoinCheck::mark).orElse(RaftPosition.NONE);
  }

  /**
   * @param round each node's answer, with this node's own; empty for one that has not answered
   */
  DiskCheck heard(List<Optional<NodeStatus>> round) {
    if (!areEnough(round)) {
      return then(Wait.FOR_PEERS);
    }
    List<NodeStatus> answers = withUnheard(round);
    if (isKnownElsewhere(answers)) {
      return then(Wait.KNOWN_ELSEWHERE);
    }
    IdentityCheck identities = new IdentityCheck(answers);
    IdentityCheck.Verdict verdict = identities.verdictOn(self);
    if (verdict != IdentityCheck.Verdict.OTHER_LOG && identities.isUndecided()) {
      return then(Wait.LOGS_DIFFER);
    }
    if (verdict != IdentityCheck.Verdict.OTHER_LOG && identities.contradictsAPin()) {
      return then(Wait.NOT_AS_PINNED);
    }
    if (verdict != IdentityCheck.Verdict.OTHER_LOG && haveForked(identities.believed())) {
      return then(Wait.FORKED);
    }
    return switch (verdict) {
      case OTHER_LOG -> then(Wait.OTHER_LOG);
      case WRONG_CLUSTER_ID -> then(StartAfresh.WRONG_CLUSTER_ID);
      case WRONG_LEADER -> then(StartAfresh.WRONG_LEADER);
      case AGREES ->
          isForgotten(identities.believed())
              ? then(Wait.FORGOTTEN)
              : checkVote(identities.believed(), vouchersIn(round));
    };
  }

  /**
   * Either side of a fork may hold acknowledged records, and their streams cannot be compared. So
   * no node starts while it sees one, even between two others.
   */
  private boolean haveForked(List<NodeStatus> nodes) {
    List<ControllerHistory> all = nodes.stream().map(node -> node.quorum().history()).toList();
    // A majority that runs, and has forgotten this disk's last election, may fork at any moment.
    int epoch = nodes.get(self).position().epoch();
    long unawareCount =
        nodes.stream()
            .filter(node -> node.running() && node.voting() && node.election().epoch() < epoch)
            .count();
    return 2 * unawareCount > nodes.size()
        || all.stream().anyMatch(one -> all.stream().anyMatch(one::contradicts));
  }

  private boolean isForgotten(List<NodeStatus> nodes) {
    List<ControllerHistory> others =
        IntStream.range(0, nodes.size())
            .filter(node -> node != self)
            .mapToObj(node -> nodes.get(node).quorum().history())
            .filter(history -> !history.spans().isEmpty())
            .toList();
    return !others.isEmpty()
        && others.stream().allMatch(nodes.get(self).quorum().history()::endsBefore);
  }

  private DiskCheck checkVote(List<NodeStatus> believed, List<Integer> vouchers) {
    NodeStatus own = believed.get(self);
    RejoinCheck furthest = RejoinCheck.after(self, believed);
    if (own.clusterId().isEmpty()) {
      // The ID of a new log is drawn by the first node.
      Optional<String> id =
          believed.stream().map(NodeStatus::clusterId).filter(each -> !each.isEmpty()).findFirst();
      return id.isEmpty() && self != 0
          ? then(Wait.FOR_PEERS)
          : new DiskCheck(self, true, rejoin, new Format(id.orElse(""), furthest.isFirstStart()));
    }
    List<NodeStatus> nodes = new ArrayList<>(RejoinCheck.withListedVotes(believed));
    if (!isNewDisk && RejoinCheck.isUnlisted(self, believed)) {
      boolean isLastCopy =
          RejoinCheck.hasLostItsMajority(nodes)
              && !RejoinCheck.after(self, nodes).mark().reaches(own.position());
      return then(isLastCopy ? Wait.LOST_MAJORITY : StartAfresh.NO_VOTE);
    }
    if (nodes.get(self).voting() && !own.voting()) {
      return then(new NoteVote());
    }
    // To have said that it runs gives this node no better place in the queue.
    nodes.set(self, nodes.get(self).stopped());
    return checkPosition(nodes, vouchers);
  }

  private DiskCheck checkPosition(List<NodeStatus> nodes, List<Integer> vouchers) {
    RejoinCheck check =
        rejoin.orElseGet(() -> RejoinCheck.after(self, nodes)).raisedBy(nodes).loweredTo(nodes);
    boolean isVoting = nodes.get(self).voting();
    Action next;
    if (isVoting && RejoinCheck.hasForgottenThatItLeads(self, nodes)) {
      // The others may be unable to elect another leader, so this node ends its own epoch.
      next = new Abstain(RejoinCheck.lastEpochOfAnyVote(nodes, true));
    } else if (!check.admits(nodes)) {
      next = RejoinCheck.hasLostItsMajority(nodes) ? Wait.LOST_MAJORITY : Wait.BEHIND;
    } else if (!action.equals(new Confirm(vouchers))) {
      next = new Confirm(vouchers);
    } else {
      int epoch = isVoting ? RejoinCheck.lastEpochOfAnyVote(nodes, vouchers.size() > 1) : 0;
      next = new Start(epoch, vouchers);
    }
    return new DiskCheck(self, isNewDisk, Optional.of(check), next);
  }

  /**
   * A node hears every other, or else the one that holds its {@link Pledge}. Of four or more, it
   * can do without one while the rest serve.
   */
  boolean areEnough(List<Optional<NodeStatus>> round) {
    // A disk without a vote makes no majority with one voucher, so it needs the third in any case.
    return !round.contains(Optional.empty())
        || RejoinCheck.areEnoughServingWithout(self, round)
        || (round.size() == Pledge.NODE_COUNT
            && round.get(self).orElseThrow().voting()
            && vouchersIn(round).stream()
                .anyMatch(peer -> Pledge.isHeld(self, round.get(peer).orElseThrow())));
  }

  /** The other nodes that were heard, if one was not. */
  List<Integer> vouchersIn(List<Optional<NodeStatus>> round) {
    return round.contains(Optional.empty())
        ? IntStream.range(0, round.size())
            .filter(node -> node != self && round.get(node).isPresent())
            .boxed()
            .toList()
        : List.of();
  }

  /** A node that was not heard may be voting with an old disk, unless a pledge has it ignored. */
  List<NodeStatus> withUnheard(List<Optional<NodeStatus>> round) {
    boolean mayVote = vouchersIn(round).size() > 1;
    NodeStatus unheard =
        new NodeStatus(
            "",
            RaftPosition.NONE,
            Election.NONE,
            mayVote,
            mayVote,
            false,
            LogNodeHealth.ABSENT,
            Holdings.NONE);
    return round.stream().map(answer -> answer.orElse(unheard)).toList();
  }

  private boolean isKnownElsewhere(List<NodeStatus> nodes) {
    List<Address> own = nodes.get(self).quorum().addresses();
    return !own.isEmpty()
        && nodes.stream().anyMatch(node -> node.quorum().misplaces(self, own.get(self)));
  }

  private DiskCheck then(Action next) {
    return new DiskCheck(self, isNewDisk, rejoin, next);
  }

  /** For a round that the node cannot use, as while files are being mended. */
  DiskCheck skipped() {
    return then(Wait.FOR_PEERS);
  }
}
