package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class TopicTest {
  @Test
  void everyStreamHasThreeDifferentBrokers() {
    for (int count = 4; count < 40; count++) {
      assertThat(replicasOn(count).values())
          .hasSize(Streams.COUNT)
          .allSatisfy(replicas -> assertThat(replicas).hasSize(3).doesNotHaveDuplicates());
    }
  }

  @Test
  void theStreamsOfSnapshotsShareNoBrokerIfThereAreEnough() {
    Map<Integer, List<Integer>> replicas = replicasOn(9);
    assertThat(IntStream.range(0, 3).mapToObj(choice -> replicas.get(Streams.state(choice))))
        .flatMap(each -> each)
        .doesNotHaveDuplicates();
  }

  private static Map<Integer, List<Integer>> replicasOn(int brokerCount) {
    List<Node> brokers =
        IntStream.range(0, brokerCount).mapToObj(id -> new Node(id, "host" + id, 9092)).toList();
    return Topic.placed("log", brokers).replicasAssignments();
  }
}
