package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LogUnavailable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a fake broker, which has just come to lead the only replica of a stream. */
@Timeout(60)
class ReplicaClientTest {
  private static final long END = 446;

  /** Its first answer was read just before a follower's fetch, and checked just after. */
  private final AtomicLong nextEnd = new AtomicLong(END - 1);

  @Test
  void aNewLeadersFirstEndIsNotBelieved() throws IOException {
    try (FakeBroker broker = new FakeBroker(ApiKeys.LIST_OFFSETS, this::end);
        ReplicaClient client = new ReplicaClient(broker.settings())) {
      assertThat(patientEnd(client)).isEqualTo(END);
    }
  }

  private static long patientEnd(ReplicaClient client) {
    while (!Thread.interrupted()) {
      try {
        return client.trueEnd(0);
      } catch (LogUnavailable slowMachine) {
        // The test's timeout ends this.
      }
    }
    throw new AssertionError("The fake broker never answered.");
  }

  private ApiMessage end() {
    var end = new ListOffsetsPartitionResponse().setOffset(nextEnd.getAndSet(END));
    var topic = new ListOffsetsTopicResponse().setName("baton").setPartitions(List.of(end));
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }
}
