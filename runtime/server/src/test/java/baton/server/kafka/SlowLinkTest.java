package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import baton.server.kafka.KafkaReader.FetchTimeout;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@Tag("processes")
@Timeout(120)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class SlowLinkTest {
  private static final byte[] RECORD = {1, 2, 3};

  private final CountDownLatch firstReadHasFailed = new CountDownLatch(1);

  @Test
  void aReadThatHasTimedOutWaitsLongerTheNextTime() throws Exception {
    try (FakeBroker broker = new FakeBroker(ApiKeys.FETCH, this::slowFetch);
        ReplicaClient replicas = new ReplicaClient(broker.settings());
        KafkaClients clients = new KafkaClients(broker.settings(), replicas, () -> {})) {
      replicas.close(); // No other replica steps in for the consumer.
      long[] first = {0};
      assertThatThrownBy(() -> clients.read(0, first)).isInstanceOf(LogUnavailable.class);
      firstReadHasFailed.countDown();

      assertThat(clients.read(0, first)).containsExactly(RECORD);
    }
  }

  @Test
  void aReadOfASpoolTakesAsLongAsItsBytesKeepComing() throws Exception {
    byte[] large = new byte[300 << 10];
    Iterator<Long> firstAndEnd = List.of(0L, 1L).iterator();
    Map<ApiKeys, Callable<ApiMessage>> answers =
        Map.of(
            ApiKeys.LIST_OFFSETS, () -> offset(firstAndEnd.next()),
            ApiKeys.FETCH, () -> fetchOf(large));
    try (FakeBroker broker = new FakeBroker(answers);
        KafkaSpool spool =
            new KafkaSpool(
                broker.settings(), () -> new KafkaSpool.Place(broker.node(), "baton"), () -> {})) {
      broker.millisPerKilobyte = 10;
      List<byte[]> records = new ArrayList<>();

      var _ = spool.visitFrom(0, entry -> records.add(entry.bytes()), _ -> {});

      assertThat(records).containsExactly(large);
    }
  }

  private static ApiMessage offset(long offset) {
    var found = new ListOffsetsPartitionResponse().setOffset(offset);
    var topic = new ListOffsetsTopicResponse().setName("baton").setPartitions(List.of(found));
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  private ApiMessage slowFetch() throws InterruptedException {
    firstReadHasFailed.await();
    Thread.sleep(FetchTimeout.USUAL.requestMillis + 300);
    return fetchOf(RECORD);
  }

  private static ApiMessage fetchOf(byte[] record) {
    var stream =
        new PartitionData()
            .setHighWatermark(1)
            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(record)));
    var topic = new FetchableTopicResponse().setTopic("baton").setPartitions(List.of(stream));
    return new FetchResponseData().setResponses(List.of(topic));
  }
}
