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

  private static NodeStatus node(String clusterId, String topicId, int leader) {
    Map<StreamId, Replica> replicas =
        topicId.isEmpty() ? Map.of() : Map.of(new StreamId(topicId, 0), Replica.NONE);
    return new NodeStatus(
        clusterId,
        new RaftPosition(4, 90),
        new Election(4, leader),
        false,
        !clusterId.isEmpty(),
        false,
        LogNodeHealth.ABSENT,
        new Holdings(replicas, Set.of()));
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
    String ofVersion020 = "AAC6cEutGeEAAAAAAAAAAQ";
    for (String id : List.of(ClusterIds.draw(1_800_000_000_000L), ofVersion020)) {
      NodeStatus earlier = node(id, "other", 1);
      assertThat(new IdentityCheck(List.of(earlier, latest, earlier)).isUndecided()).isTrue();
      IdentityCheck outvoted = new IdentityCheck(List.of(latest, earlier, latest));
      assertThat(outvoted.verdictOn(1)).isEqualTo(OTHER_LOG);
      assertThat(outvoted.isUndecided()).isFalse();
    }
  }

  /** In the README's known issues. Nothing in their status says which log is the later. */
  @Test
  void knownIssueTwoDisksOfAnEarlierLogOutvoteTheThirdIfVersion020FoundedBoth() {
    String ofVersion020 = "AAC6cEutGeEAAAAAAAAAAQ";
    NodeStatus earlier = node(ofVersion020, "other", 1);
    NodeStatus latest = node(ofVersion020, "topic", 2);

    IdentityCheck.Verdict verdict =
        new IdentityCheck(List.of(earlier, latest, earlier)).verdictOn(1);

    assertThatThrownBy(() -> assertThat(verdict).isNotEqualTo(OTHER_LOG))
        .isInstanceOf(AssertionError.class);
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
