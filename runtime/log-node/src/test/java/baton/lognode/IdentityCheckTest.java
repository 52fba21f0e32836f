package baton.lognode;

import static baton.lognode.IdentityCheck.Verdict.AGREES;
import static baton.lognode.IdentityCheck.Verdict.OTHER_LOG;
import static baton.lognode.IdentityCheck.Verdict.WRONG_CLUSTER_ID;
import static baton.lognode.IdentityCheck.Verdict.WRONG_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityCheckTest {
  private static final NodeStatus GOOD = node("cluster", "topic", 2);
  private static final NodeStatus EMPTY = node("", "", -1);

  /** Its host last served the log with the topic "topic". */
  private static NodeStatus node(String clusterId, String topicId, int leader) {
    return node(clusterId, topicId, leader, 1_000, false, "topic");
  }

  private static NodeStatus node(
      String clusterId,
      String topicId,
      int leader,
      long writtenMillis,
      boolean running,
      String... pinned) {
    Map<StreamId, Replica> replicas =
        topicId.isEmpty() ? Map.of() : Map.of(new StreamId(topicId, 0), Replica.NONE);
    return new NodeStatus(
        clusterId,
        new RaftPosition(4, 90),
        new Election(4, leader),
        running,
        !clusterId.isEmpty(),
        false,
        LogNodeHealth.ABSENT,
        new Holdings(replicas, Set.of(), writtenMillis, true, false, Set.of(pinned), Map.of()));
  }

  private static NodeStatus electedAt(long millis, String topicId) {
    NodeStatus plain = node("cluster", topicId, 2);
    var history = ControllerHistory.NONE.followedBy(new ControllerHistory.Span(4, millis, 0, 90));
    return new NodeStatus(
        plain.clusterId(),
        plain.position(),
        plain.election(),
        false,
        true,
        false,
        plain.health(),
        plain.holdings(),
        Optional.empty(),
        new QuorumView("", Map.of(), RaftPosition.NONE, List.of(), history));
  }

  @Test
  void aDiskWhoseOnlyTopicHasSinceBeenDeletedIsStillOfThisLog() {
    NodeStatus current = electedAt(500, "topic");

    assertThat(new IdentityCheck(List.of(electedAt(500, "deleted"), current, current)).verdictOn(0))
        .isEqualTo(AGREES);
    assertThat(new IdentityCheck(List.of(electedAt(400, "earlier"), current, current)).verdictOn(0))
        .isEqualTo(IdentityCheck.Verdict.OTHER_LOG);
  }

  private static void assertOutvoted(NodeStatus odd, IdentityCheck.Verdict verdict) {
    for (int place = 0; place < 3; place++) {
      List<NodeStatus> nodes = new ArrayList<>(List.of(GOOD, GOOD));
      nodes.add(place, odd);
      IdentityCheck check = new IdentityCheck(nodes);
      for (int node = 0; node < 3; node++) {
        assertThat(check.verdictOn(node)).isEqualTo(node == place ? verdict : AGREES);
      }
      assertThat(check.isUndecided()).isFalse();
      assertThat(check.contradictsAPin()).isFalse();
    }
  }

  @Test
  void aDiskOfAnEarlierLogStaysOutAndCountsForNothing() {
    assertOutvoted(node("earlier", "other", 1), OTHER_LOG);
    assertOutvoted(node("earlier", "", 1), OTHER_LOG);
    NodeStatus sameAddresses = node("cluster", "other", 1);
    assertOutvoted(sameAddresses, OTHER_LOG);
    assertThat(new IdentityCheck(List.of(GOOD, GOOD, sameAddresses)).believed().get(2).position())
        .isEqualTo(RaftPosition.NONE);
  }

  /** Logs that 0.2.0 began on the same addresses have one cluster ID. */
  @ParameterizedTest
  @ValueSource(strings = {"earlier", "cluster"})
  void twoDisksOfAnEarlierLogDoNotOutvoteTheThirdWhateverTheDatesSay(String earlierId) {
    for (long writtenMillis : List.of(0L, 600L, 2_000L, 3_000L)) {
      for (String[] twicePinned : new String[][] {{"topic"}, {"other"}, {}}) {
        for (String[] oncePinned : new String[][] {{"topic"}, {}}) {
          assertNoneStarts(
              node(earlierId, "other", 1, 2_000, false, twicePinned),
              node("cluster", "topic", 2, writtenMillis, false, oncePinned));
        }
      }
    }
  }

  @Test
  void norDoTheyIfOnlyTheThirdsHostHasGoneBack() {
    assertNoneStarts(node("earlier", "other", 1), node("cluster", "topic", 2, 600, false, "other"));
  }

  /** As when a log has moved to its predecessor's hosts, and two of its volumes fail to mount. */
  @Test
  void norIfEveryPinIsOutdatedButTheThirdWasWrittenLast() {
    assertNoneStarts(
        node("earlier", "other", 1, 2_000, false, "other"),
        node("cluster", "topic", 2, 2_001, false, "other"));
  }

  @Test
  void norDoTheyStartBesideAnEmptyDisk() {
    NodeStatus earlier = node("earlier", "other", 1);
    assertThat(new IdentityCheck(List.of(earlier, EMPTY, earlier)).contradictsAPin()).isTrue();
  }

  @Test
  void aLogThatIsMovedHereWholeStarts() {
    NodeStatus moved = node("earlier", "other", 1);
    assertThat(new IdentityCheck(List.of(moved, moved, moved)).contradictsAPin()).isFalse();
  }

  @Test
  void aRunningNodeIsNotOutvotedWhateverThePinsSay() {
    assertNoneStarts(
        node("earlier", "other", 1, 2_000, false, "other"),
        node("cluster", "topic", 2, 600, true, "other"));
  }

  @Test
  void noStrangerKeepsANodeFromRejoiningOneThatRuns() {
    IdentityCheck check =
        new IdentityCheck(
            List.of(
                node("cluster", "topic", 2, 600, true),
                node("cluster", "topic", 2, 700, false),
                node("later", "other", 1, 2_000, false, "other")));
    assertThat(check.verdictOn(2)).isEqualTo(OTHER_LOG);
    assertThat(check.isUndecided()).isFalse();
  }

  @Test
  void theOperatorCanTellTheDisksApart() {
    NodeStatus running = node("cluster", "topic", 2, 5, true);
    assertThat(
            new IdentityCheck(List.of(running, node("cluster", "other", 1), EMPTY)).descriptions())
        .containsExactly(
            "cluster cluster with the topics [topic] (running)",
            "cluster cluster with the topics [other] but a pin for [topic] (written 1970-01-01T00:00:01Z)",
            "nothing");
  }

  private static void assertNoneStarts(NodeStatus twice, NodeStatus once) {
    for (int place = 0; place < 3; place++) {
      List<NodeStatus> nodes = new ArrayList<>(List.of(twice, twice));
      nodes.add(place, once);
      IdentityCheck check = new IdentityCheck(nodes);
      assertThat(check.verdictOn(place)).isNotEqualTo(OTHER_LOG);
      assertThat(check.isUndecided()).isTrue();
    }
  }

  @Test
  void twoNodesOutvoteADamagedFile() {
    assertOutvoted(node("clustep", "topic", 2), WRONG_CLUSTER_ID);
    assertOutvoted(node("cluster", "topic", 0), WRONG_LEADER);
  }

  @Test
  void aNodeThatMerelyKnowsLessAgrees() {
    assertOutvoted(EMPTY, AGREES);
    assertOutvoted(node("cluster", "", 2), AGREES);
    assertOutvoted(node("cluster", "topic", -1), AGREES);
  }

  @Test
  void anEmptyDiskTakesNoSide() {
    for (NodeStatus empty : List.of(EMPTY, node("cluster", "", -1))) {
      assertThat(new IdentityCheck(List.of(GOOD, empty, node("cluster", "other", 1))).isUndecided())
          .isTrue();
    }
  }
}
