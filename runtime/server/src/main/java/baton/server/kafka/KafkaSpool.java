package baton.server.kafka;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.SpoolNote;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * A {@link Spool} on Kafka, over one TCP connection. Kafka's producer will not do, since it
 * connects again and repeats an append without a word.
 */
final class KafkaSpool implements Spool {
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int POLL_MILLIS = 20;
  private static final int FETCH_BYTES = 1 << 20;

  /** Where a spool is. */
  record Place(Node broker, String topic) {}

  private final KafkaSettings settings;
  private final Supplier<Place> finder;
  private final Runnable appendCheck;

  /** Held during a call, so that {@link #close} leaves the client to that call's thread. */
  private final ReentrantLock inUse = new ReentrantLock();

  private volatile boolean isClosed;

  // All are set by the first call.
  private Metrics metrics;
  private KafkaMetric byteCount;
  private NetworkClient client;
  private Node broker;
  private TopicPartition partition;
  private Uuid topicId;
  private int leaderEpoch;
  private boolean isFenced;

  /**
   * @param finder blocks
   * @param appendCheck throws while nothing may be acknowledged
   */
  KafkaSpool(KafkaSettings settings, Supplier<Place> finder, Runnable appendCheck) {
    this.settings = settings;
    this.finder = finder;
    this.appendCheck = appendCheck;
  }

  @Override
  public long epoch() {
    return call(() -> SpoolTopic.epochOf(topicId, leaderEpoch));
  }

  @Override
  public boolean isFenced() {
    return call(() -> isFenced);
  }

  @Override
  public long append(byte[] record) {
    return call(() -> produce(record, RecordDates.USUAL_MILLIS));
  }

  @Override
  public long appendInNewFile(byte[] record) {
    return call(
        () ->
            produce(
                record,
                RecordDates.ofNewSegmentAfter(find(ListOffsetsRequest.MAX_TIMESTAMP).timestamp())));
  }

  @Override
  public long visitFrom(long offset, Consumer<Log.Entry> records, Consumer<SpoolNote> notes) {
    return call(
        () -> {
          long next = Math.max(offset, find(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset());
          long end = find(ListOffsetsRequest.LATEST_TIMESTAMP).offset();
          while (next < end) {
            for (Record record : fetch(next)) {
              // A node of 0.4.0 copies its peers' notes along with their records.
              if (record.hasKey()) {
                Optional.of(NoteRecords.read(record))
                    .filter(note -> note.node() == broker.id())
                    .ifPresent(notes);
              } else {
                records.accept(new Log.Entry(next, Utils.toArray(record.value())));
              }
              next++;
            }
          }
          return end;
        });
  }

  @Override
  public void trim(long beforeOffset) {
    var _ =
        call(
            () -> {
              // Neither this request nor an append names an epoch, and this question does.
              var _ = find(ListOffsetsRequest.LATEST_TIMESTAMP);
              var before =
                  new DeleteRecordsPartition()
                      .setPartitionIndex(partition.partition())
                      .setOffset(beforeOffset);
              var topic =
                  new DeleteRecordsTopic()
                      .setName(partition.topic())
                      .setPartitions(List.of(before));
              return exchange(
                  new DeleteRecordsRequest.Builder(
                      new DeleteRecordsRequestData()
                          .setTopics(List.of(topic))
                          .setTimeoutMs(TIMEOUT_MILLIS)));
            });
  }

  @Override
  public void close() {
    isClosed = true;
    if (inUse.tryLock()) {
      try {
        Utils.closeQuietly(client, "the connection to a spool");
        Utils.closeQuietly(metrics, "its metrics");
        client = null;
        metrics = null;
      } finally {
        inUse.unlock();
      }
    }
  }

  private <T> T call(Supplier<T> work) {
    boolean hasSucceeded = false;
    inUse.lock();
    try {
      requireOpen();
      if (client == null) {
        connect();
      }
      T result = work.get();
      hasSucceeded = true;
      return result;
    } catch (KafkaException failure) {
      throw new LogUnavailable("Cannot use a spool: " + failure.getMessage(), failure);
    } finally {
      inUse.unlock();
      if (!hasSucceeded || isClosed) {
        close();
      }
    }
  }

  /** The broker names its own epoch, on this connection, and checks it at each read. */
  private void connect() {
    Place place = finder.get();
    broker = place.broker();
    metrics = ResponseLimit.applyTo(new Metrics());
    client = BrokerConnections.newClient(settings, "spool", metrics);
    byteCount = metrics.metric(metrics.metricName("incoming-byte-total", "spool-metrics"));
    long deadlineMillis = MonotonicTime.INSTANCE.hiResClockMs() + TIMEOUT_MILLIS;
    var _ = client.ready(broker, now()); // The only call that connects.
    while (!client.isReady(broker, now())) {
      poll(deadlineMillis);
    }
    var answer =
        (MetadataResponse) exchange(new MetadataRequest.Builder(List.of(place.topic()), false));
    for (MetadataResponse.TopicMetadata topic : answer.topicMetadata()) {
      for (MetadataResponse.PartitionMetadata spool : topic.partitionMetadata()) {
        if (spool.replicaIds.equals(List.of(broker.id()))) {
          isFenced = spool.leaderId.isEmpty();
          partition = spool.topicPartition;
          topicId = topic.topicId();
          leaderEpoch = spool.leaderEpoch.orElseThrow();
          return;
        }
      }
    }
    throw unavailable("is not in use");
  }

  private long produce(byte[] record, long dateMillis) {
    appendCheck.run();
    var records =
        new PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(dateMillis, null, record)));
    // The only replica syncs before it answers, and this way keeps no list of waiting requests.
    var request = new ProduceRequestData().setAcks((short) 1).setTimeoutMs(TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(partition.topic())
                .setTopicId(topicId)
                .setPartitionData(List.of(records)));
    var answer = (ProduceResponse) exchange(ProduceRequest.builder(request));
    return answer.data().responses().iterator().next().partitionResponses().getFirst().baseOffset();
  }

  private ListOffsetsPartitionResponse find(long wanted) {
    var question =
        new ListOffsetsPartition()
            .setPartitionIndex(partition.partition())
            .setCurrentLeaderEpoch(leaderEpoch)
            .setTimestamp(wanted);
    var topic = new ListOffsetsTopic().setName(partition.topic()).setPartitions(List.of(question));
    // A replica that does not lead answers a consumer's fetch, but this only for a debugging tool.
    var request =
        isFenced
            ? ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            : ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED);
    var answer = (ListOffsetsResponse) exchange(request.setTargetTimes(List.of(topic)));
    return answer.topics().getFirst().partitions().getFirst();
  }

  /** At least the record at that offset. */
  private List<Record> fetch(long offset) {
    var wanted =
        new FetchRequest.PartitionData(topicId, offset, -1, FETCH_BYTES, Optional.of(leaderEpoch));
    var answer =
        (FetchResponse)
            exchange(
                FetchRequest.Builder.forConsumer(
                    ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(partition, wanted)));
    FetchResponseData.PartitionData fetched =
        answer.data().responses().getFirst().partitions().getFirst();
    List<Record> records = ReplicaClient.soundRun(fetched, offset);
    if (records.isEmpty()) {
      throw unavailable("gives no sound record at offset " + offset);
    }
    return records;
  }

  /**
   * Returns only an answer without errors. Metadata is the exception, since it has an error for the
   * spool of each node that is down or fenced. The answer may take any time while it is arriving.
   */
  private AbstractResponse exchange(AbstractRequest.Builder<?> request) {
    long deadlineMillis = MonotonicTime.INSTANCE.hiResClockMs() + TIMEOUT_MILLIS;
    while (!client.isReady(broker, now())) {
      poll(deadlineMillis);
    }
    client.send(
        client.newClientRequest(broker.idString(), request, now(), true, Integer.MAX_VALUE, null),
        now());
    List<ClientResponse> responses;
    do {
      double bytesBefore = receivedBytes();
      responses = poll(deadlineMillis);
      if (receivedBytes() > bytesBefore) {
        deadlineMillis = MonotonicTime.INSTANCE.hiResClockMs() + TIMEOUT_MILLIS;
      }
    } while (responses.isEmpty());
    AbstractResponse answer = responses.getFirst().responseBody();
    if (answer == null) {
      throw unavailable("does not answer");
    } else if (!(answer instanceof MetadataResponse)
        && answer.errorCounts().keySet().stream().anyMatch(error -> error != Errors.NONE)) {
      throw unavailable("answers " + answer.errorCounts().keySet());
    }
    return answer;
  }

  private double receivedBytes() {
    return (Double) byteCount.metricValue();
  }

  private List<ClientResponse> poll(long deadlineMillis) {
    requireOpen();
    if (client.connectionFailed(broker)
        || MonotonicTime.INSTANCE.hiResClockMs() >= deadlineMillis) {
      throw unavailable("does not answer");
    }
    return client.poll(POLL_MILLIS, now());
  }

  private void requireOpen() {
    if (isClosed) {
      throw new LogUnavailable("The connection to a spool was closed");
    }
  }

  private LogUnavailable unavailable(String what) {
    return new LogUnavailable("The spool at %s %s".formatted(LogAddresses.of(broker), what));
  }

  private static long now() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
