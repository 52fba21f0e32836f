package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The broker here hangs up on a request to reorder, so a worker that sent one would never settle.
 */
@Timeout(60)
class BrokerConnectionsTest {
  @Test
  void aStreamThatAnOperatorIsMovingIsNotReordered() throws Exception {
    var moving =
        new OngoingTopicReassignment()
            .setName("baton")
            .setPartitions(List.of(new OngoingPartitionReassignment()));
    assertLeftAlone(List.of(moving), List.of(0));
  }

  @Test
  void norIsOneWhoseMoveHasEndedSinceTheProbe() throws Exception {
    assertLeftAlone(List.of(), List.of(7, 0));
  }

  private static void assertLeftAlone(List<OngoingTopicReassignment> moves, List<Integer> order)
      throws Exception {
    AtomicInteger questions = new AtomicInteger();
    try (FakeBroker broker =
            new FakeBroker(
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                () -> {
                  questions.incrementAndGet();
                  return new ListPartitionReassignmentsResponseData().setTopics(moves);
                });
        BrokerConnections brokers = new BrokerConnections(broker.settings(), _ -> {})) {
      do {
        brokers.probeAll(100);
      } while (!brokers.reorder(Map.of(0, order)));
      assertThat(questions).hasPositiveValue();
    }
  }
}
