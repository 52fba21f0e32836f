package baton.lognode;

import static baton.lognode.IdentityCheck.Verdict.AGREES;
import static baton.lognode.IdentityCheck.Verdict.OTHER_LOG;
import static baton.lognode.IdentityCheck.Verdict.WRONG_CLUSTER_ID;
import static baton.lognode.IdentityCheck.Verdict.WRONG_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdentityCheckTest {
  private static final NodeStatus GOOD = node("cluster", "topic", 2);
  private static final NodeStatus EMPTY = node("", "", -1);
  private static final String OF_VERSION_020 = "AAC6cEutGeEAAAAAAAAAAQ";

  /** The log with the topic "topic" is the one that was written last. */
  private static NodeStatus node(String clusterId, String topicId, int leader) {
    return node(clusterId, topicId, leader, topicId.equals("topic") ? 2_000 : 1_000, false);
  }

  private static NodeStatus node(
      String clusterId, String topicId, int leader, long writtenMillis, boolean running) {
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
        new Holdings(replicas, Set.of(), writtenMillis));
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

  @Test
  void twoDisksOfAnEarlierLogDoNotOutvoteOneOfTheLatest() {
    NodeStatus latest = node(ClusterIds.draw(1_800_000_000_001L), "topic", 2);
    for (String id : List.of(ClusterIds.draw(1_800_000_000_000L), OF_VERSION_020)) {
      NodeStatus earlier = node(id, "other", 1);
      assertThat(new IdentityCheck(List.of(earlier, latest, earlier)).isUndecided()).isTrue();
      IdentityCheck outvoted = new IdentityCheck(List.of(latest, earlier, latest));
      assertThat(outvoted.verdictOn(1)).isEqualTo(OTHER_LOG);
      assertThat(outvoted.isUndecided()).isFalse();
    }
  }

  @Test
  void twoDisksOfAnEarlierLogDoNotOutvoteTheThirdIfVersion020FoundedBoth() {
    NodeStatus earlier = node(OF_VERSION_020, "other", 1);
    assertNoneStarts(earlier, node(OF_VERSION_020, "topic", 2));
    assertNoneStarts(earlier, node(OF_VERSION_020, "topic", 2, 1_000, false));
    assertNoneStarts(earlier, node(OF_VERSION_020, "topic", 2, 0, false));
  }

  @Test
  void oneDateInFavourOfTheThirdIsEnoughIfTheClockWentBack() {
    NodeStatus earlier = node(ClusterIds.draw(1_000), "other", 1, 2_000, false);
    assertNoneStarts(earlier, node(ClusterIds.draw(500), "topic", 2, 2_001, false));
    assertNoneStarts(earlier, node(ClusterIds.draw(1_001), "topic", 2, 1_500, false));
  }

  /**
   * Not tolerated, by the guarantees. The clocks were set back between the two logs, and have since
   * passed both dates.
   */
  @Test
  void knownIssueTwoDisksOfAnEarlierLogOutvoteTheThirdIfBothDatesAreWrong() {
    NodeStatus earlier = node(ClusterIds.draw(1_000), "other", 1, 2_000, false);
    NodeStatus latest = node(ClusterIds.draw(500), "topic", 2, 600, false);
    assertThatThrownBy(() -> assertNoneStarts(earlier, latest)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aRunningNodeIsNotOutvotedWhateverTheDatesSay() {
    assertNoneStarts(
        node(ClusterIds.draw(1_000), "other", 1, 2_000, false),
        node(ClusterIds.draw(500), "topic", 2, 600, true));
  }

  @Test
  void noStrangerKeepsANodeFromRejoiningOneThatRuns() {
    String id = ClusterIds.draw(500);
    IdentityCheck check =
        new IdentityCheck(
            List.of(
                node(id, "topic", 2, 600, true),
                node(id, "topic", 2, 700, false),
                node(ClusterIds.draw(1_000), "other", 1, 2_000, false)));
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
            "cluster cluster with the topics [other] (written 1970-01-01T00:00:01Z)",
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
