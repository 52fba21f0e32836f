package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RejoinCheckTest {
  private static NodeStatus waiting(int epoch, long end) {
    return new NodeStatus(
        "c",
        new RaftPosition(epoch, end),
        Election.NONE,
        false,
        true,
        false,
        LogNodeHealth.ABSENT,
        Holdings.NONE);
  }

  /** The three that serve would be a majority of the six with this one. */
  @Test
  void knownIssueOneOfSixCannotRestartWhileAZoneOfTwoIsDown() {
    Optional<NodeStatus> serving =
        Optional.of(
            new NodeStatus(
                "c",
                new RaftPosition(3, 90),
                Election.NONE,
                true,
                true,
                true,
                LogNodeHealth.ABSENT,
                Holdings.NONE));
    Optional<NodeStatus> down = Optional.empty();
    var heard = List.of(down, Optional.of(waiting(3, 90)), serving, down, serving, serving);

    assertThatThrownBy(() -> assertThat(RejoinCheck.areEnoughServingWithout(1, heard)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  private static NodeStatus running(int epoch, long end) {
    return new NodeStatus(
        "c",
        new RaftPosition(epoch, end),
        Election.NONE,
        true,
        true,
        true,
        LogNodeHealth.ABSENT,
        Holdings.NONE);
  }

  private static List<Integer> admitted(NodeStatus... nodes) {
    List<NodeStatus> all = List.of(nodes);
    return IntStream.range(0, nodes.length)
        .filter(node -> !nodes[node].running() && RejoinCheck.after(node, all).admits(all))
        .boxed()
        .toList();
  }

  @Test
  void afterABlackoutEqualDisksAllStart() {
    assertThat(admitted(waiting(3, 90), waiting(3, 90), waiting(3, 90))).containsExactly(0, 1, 2);
  }

  @Test
  void onlyOneOfTwoDisksThatAreBehindStarts() {
    assertThat(admitted(waiting(3, 10), waiting(4, 9), waiting(3, 50))).containsExactly(1, 2);
    assertThat(admitted(waiting(3, 10), waiting(4, 9), waiting(3, 10))).containsExactly(0, 1);
  }

  /** The last leader is a record ahead. It needs two votes, and two cannot outvote it. */
  @Test
  void afterABlackoutOfFourNodesAMajorityStarts() {
    assertThat(admitted(waiting(3, 89), waiting(3, 90), waiting(3, 89), waiting(3, 89)))
        .containsExactly(0, 1, 2);
  }

  @Test
  void aDiskThatIsBehindWaitsForARunningLaggard() {
    assertThat(admitted(running(3, 90), waiting(3, 80), running(3, 20))).isEmpty();
    assertThat(admitted(running(3, 90), waiting(3, 80), running(3, 90))).containsExactly(1);
  }

  @Test
  void nobodyWaitsForAPositionThatNoNodeHasAnyMore() {
    RejoinCheck check =
        RejoinCheck.after(0, List.of(waiting(3, 80), waiting(9, 999), waiting(3, 80)));
    List<NodeStatus> later = List.of(waiting(3, 80), waiting(3, 70), running(3, 80));
    assertThat(check.admits(later)).isFalse();
    assertThat(check.loweredTo(later).admits(later)).isTrue();
  }

  /** The first two are from before their nodes were wiped, and believe that they still vote. */
  @Test
  void twoDisksWhoseVotesWereReplacedAreSeenToBeLost() {
    Map<Integer, String> before = Map.of(0, "a", 1, "b", 2, "c");
    List<NodeStatus> nodes =
        List.of(
            on("a", before, waiting(1, 20)),
            on("b", before, running(2, 50)),
            on("c", Map.of(0, "d", 1, "e", 2, "c"), running(4, 90)));
    assertThat(RejoinCheck.hasLostItsMajority(RejoinCheck.withListedVotes(nodes))).isTrue();
  }

  private static NodeStatus on(String directory, Map<Integer, String> voters, NodeStatus node) {
    return new NodeStatus(
        "c",
        node.position(),
        node.election(),
        node.running(),
        true,
        node.serving(),
        node.health(),
        node.holdings(),
        node.pledge(),
        new QuorumView(directory, voters, RaftPosition.NONE, List.of(), ControllerHistory.NONE));
  }

  @Test
  void onlyOneSurvivorMayGoOnOnceTheMajorityIsLost() {
    NodeStatus lost = waiting(3, 90).withVote(false, RaftPosition.NONE);
    NodeStatus whole = running(3, 90);
    assertThat(RejoinCheck.soleVoterAmong(List.of(lost, lost, whole))).hasValue(2);
    assertThat(RejoinCheck.soleVoterAmong(List.of(lost, lost, whole, whole))).hasValue(2);
    assertThat(RejoinCheck.soleVoterAmong(List.of(lost, running(3, 80), lost, whole, lost)))
        .hasValue(3);
    assertThat(RejoinCheck.soleVoterAmong(List.of(lost, whole, whole))).isEmpty();
    assertThat(RejoinCheck.soleVoterAmong(List.of(lost, lost, lost))).isEmpty();
  }

  /** In docs/known-issues.md. Only the workers could say that the third disk lacks nothing. */
  @Test
  void knownIssueTwoLostDisksBesideAWholeOneWaitForAnOperator() {
    NodeStatus lost = waiting(3, 90).withVote(false, RaftPosition.NONE);
    List<Integer> admitted = admitted(waiting(3, 90), lost, lost);
    assertThat(admitted).contains(0);
    assertThatThrownBy(() -> assertThat(admitted).contains(1, 2))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aDiskThatIsBehindStartsOnlyAfterTheNodeWhoseDamageHidesRecords() {
    Replica plain = new Replica(0, 0, 3, 60);
    Holdings hiding = holding(plain.with(new Cut(60, 3, 61)));
    NodeStatus behind = waiting(3, 70).with(holding(plain));
    Predicate<NodeStatus> isAwaited =
        first -> RejoinCheck.awaitsAVerdict(1, List.of(first, behind, behind));

    assertThat(isAwaited)
        .accepts(waiting(3, 90).with(hiding))
        .rejects(
            running(3, 90).with(hiding),
            waiting(3, 70).with(hiding),
            waiting(3, 90).with(holding(plain)),
            waiting(3, 90).with(holding(plain.with(new Cut(61, 3, 61)))));
  }

  private static Holdings holding(Replica copy) {
    return new Holdings(Map.of(new StreamId("topic", 0), copy), Set.of());
  }

  @Test
  void aNodeWithNoVoteHoldsNobodyUp() {
    NodeStatus wiped =
        new NodeStatus(
            "c",
            RaftPosition.NONE,
            Election.NONE,
            true,
            false,
            false,
            LogNodeHealth.ABSENT,
            Holdings.NONE);
    assertThat(admitted(running(3, 90), waiting(3, 80), wiped)).containsExactly(1);
  }

  @Test
  void aLeaderThatHasForgottenItsElectionGoesLast() {
    NodeStatus follower =
        new NodeStatus(
            "c",
            new RaftPosition(4, 90),
            new Election(4, 1),
            false,
            true,
            false,
            LogNodeHealth.ABSENT,
            Holdings.NONE);
    assertThat(admitted(follower, waiting(3, 80), waiting(3, 20))).containsExactly(0, 2);
  }
}
