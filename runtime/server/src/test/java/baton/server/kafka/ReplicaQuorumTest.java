package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.junit.jupiter.api.Test;

class ReplicaQuorumTest {
  private final PartitionMetadata old = view(0, 4);
  private final PartitionMetadata latest = view(1, 5);

  @Test
  void oneReplicaIsNotBelievedHoweverManyOtherBrokersAgree() {
    assertThat(ReplicaQuorum.latest(Map.of())).isEmpty();
    assertThat(ReplicaQuorum.latest(Map.of(0, old, -1, old, 7, old))).isEmpty();
  }

  @Test
  void ofTwoReplicasTheLaterEpochWins() {
    assertThat(ReplicaQuorum.latest(Map.of(0, old, 2, latest))).containsSame(latest);
    assertThat(ReplicaQuorum.latest(Map.of(0, latest, 2, old))).containsSame(latest);
  }

  @Test
  void twoOfFiveMayBeMissingOnlyIfEachRecordIsOnThree() {
    PartitionMetadata view = view(0, 4, List.of(0, 1, 2, 3, 4));

    assertThat(ReplicaQuorum.latest(Map.of(0, view, 1, view, 2, view), 3)).containsSame(view);
    assertThat(ReplicaQuorum.latest(Map.of(0, view, 1, view, 2, view), 2)).isEmpty();
    assertThat(ReplicaQuorum.latest(Map.of(0, view, 1, view), 3)).isEmpty();
  }

  private static PartitionMetadata view(int leader, int epoch) {
    return view(leader, epoch, List.of(0, 1, 2));
  }

  private static PartitionMetadata view(int leader, int epoch, List<Integer> replicas) {
    return new PartitionMetadata(
        Errors.NONE,
        new TopicPartition("baton", 0),
        Optional.of(leader),
        Optional.of(epoch),
        replicas,
        replicas,
        List.of());
  }
}
