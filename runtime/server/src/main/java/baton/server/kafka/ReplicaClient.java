package baton.server.kafka;

import baton.engine.cluster.port.Log.Entry;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.BaseOffsets.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Asks the replicas of a stream themselves. Kafka's consumer believes whichever broker it takes for
 * the leader, although that one may have been deposed, or have a damaged copy. Calls take turns,
 * and throw {@link LogUnavailable}.
 */
final class ReplicaClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int POLL_MILLIS = 10;
  private static final int FETCH_BYTES = 1 << 20;

  /** The fate of one request. The response stays null if there is none. */
  private static final class Answer {
    boolean isOver;
    AbstractResponse response;
  }

  private final KafkaSettings settings;
  private final ReentrantLock turn = new ReentrantLock(true);
  private final Map<Integer, Node> brokers = new HashMap<>();

  /** The brokers that have answered over their present connection. */
  private final Set<Integer> connected = new HashSet<>();

  private long connectionCount;
  private Metrics metrics;
  private NetworkClient client;
  private volatile Uuid topicId;
  private long deadlineMillis;
  private volatile boolean closed;

  ReplicaClient(KafkaSettings settings) {
    this.settings = settings;
  }

  /** An offset beyond every record that had been acknowledged when this was called. */
  long trueEnd(int stream) {
    return inTurn(
        () -> {
          PartitionMetadata view = latestView(stream);
          // A new leader reads its end before it checks that it has caught up, so its first answer
          // may be too low. But that answer shows that the check has passed before the second.
          var _ = endAtLeader(view);
          return endAtLeader(view);
        });
  }

  /**
   * Whether the stream's leader has no committed record of its own epoch. Copies are ranked by the
   * epoch of their last record, so a deposed leader's could then still outrank it, as in figure 8
   * of the Raft paper.
   */
  boolean mayDropItsEnd(int stream) {
    return inTurn(
        () -> {
          PartitionMetadata view = latestView(stream);
          return view.replicaIds.size() > 1
              && view.leaderEpoch.orElse(0) > 0
              && endOfEarlierEpochs(view) >= endAtLeader(view);
        });
  }

  /**
   * The committed records from that offset on, at least one, from any replica that has them. If its
   * answer cannot be checked, another must agree.
   */
  List<Entry> fetch(int stream, long offset) {
    return inTurn(
        () -> {
          PartitionMetadata view = latestView(stream);
          List<Entry> entries;
          while ((entries = fetchOnce(view, offset)).isEmpty()) {
            // A follower learns a moment after its leader that a record is committed.
            poll("no second log node confirms record " + offset + " of stream " + stream);
          }
          return entries;
        });
  }

  /** Asks each replica. Empty if just one has the record, and its answer cannot be checked. */
  private List<Entry> fetchOnce(PartitionMetadata view, long offset) {
    int stream = view.partition();
    List<Answer> answers = new ArrayList<>();
    List<List<Entry>> unchecked = new ArrayList<>();
    List<Integer> unasked = new ArrayList<>(view.replicaIds);
    unasked.retainAll(brokers.keySet());
    while (!unasked.isEmpty() || !answers.isEmpty()) {
      unasked.removeIf(
          replica ->
              send(brokers.get(replica), fetchRequest(stream, offset))
                  .map(answers::add)
                  .orElseGet(() -> client.connectionFailed(brokers.get(replica))));
      poll("no log node gives record " + offset + " of stream " + stream);
      for (Answer answer : answers) {
        for (FetchResponseData.PartitionData fetched : fetchedIn(answer)) {
          Verdict verdict = BaseOffsets.check(fetched, FETCH_BYTES);
          List<Entry> entries = wholeRecords(fetched, offset);
          if (entries.isEmpty() || verdict == Verdict.CONTRADICTED) {
            continue;
          }
          if (verdict == Verdict.BELIEVED
              || unchecked.stream()
                  .map(ReplicaClient::bytesOf)
                  .anyMatch(bytesOf(entries)::equals)) {
            return entries;
          }
          unchecked.add(entries);
        }
      }
      answers.removeIf(answer -> answer.isOver);
    }
    if (unchecked.size() == 1) {
      // Workers refuse a topic with one replica, but a backup may have to read it.
      return view.replicaIds.size() == 1 ? unchecked.getFirst() : List.of();
    }
    throw new LogUnavailable("no log node has record " + offset + " of stream " + stream);
  }

  private static List<FetchResponseData.PartitionData> fetchedIn(Answer answer) {
    return answer.response instanceof FetchResponse response
        ? response.data().responses().stream().flatMap(each -> each.partitions().stream()).toList()
        : List.of();
  }

  private static List<ByteBuffer> bytesOf(List<Entry> entries) {
    return entries.stream().map(entry -> ByteBuffer.wrap(entry.bytes())).toList();
  }

  /**
   * Kafka's leader epoch of each stream. No record of a later one had been acknowledged when this
   * was called.
   */
  List<Integer> leaderEpochs(int timeoutMillis) {
    return inTurn(
        timeoutMillis,
        () ->
            latestViews(IntStream.range(0, Streams.COUNT).boxed().toList()).stream()
                .map(
                    view ->
                        view.leaderEpoch.orElseThrow(
                            () -> new LogUnavailable("a broker names no epoch")))
                .toList());
  }

  /** How often a broker has answered over a new connection, as it does after each restart. */
  long connectionCount() {
    return connectionCount;
  }

  /** Asks only if no earlier call has shown it. */
  Uuid topicId() {
    if (topicId == null) {
      var _ = inTurn(() -> latestView(Streams.CONTROL));
    }
    return topicId;
  }

  /** The brokers that a majority knows to be up, and any that were before. */
  List<Node> brokers() {
    return inTurn(
        () -> {
          var _ = latestView(Streams.CONTROL);
          return List.copyOf(brokers.values());
        });
  }

  private PartitionMetadata latestView(int stream) {
    return latestViews(List.of(stream)).getFirst();
  }

  private List<PartitionMetadata> latestViews(List<Integer> streams) {
    Map<Integer, Map<Integer, PartitionMetadata>> viewsByStream = new HashMap<>();
    streams.forEach(stream -> viewsByStream.put(stream, new HashMap<>()));
    Map<Node, Answer> answers = new HashMap<>();
    Map<Integer, Answer> configs = new HashMap<>();
    Set<Node> nodes = new HashSet<>(brokers.values());
    if (nodes.isEmpty()) {
      nodes.addAll(BrokerConnections.listedIn(settings));
    }
    while (true) {
      for (Node node : nodes) {
        if (!answers.containsKey(node)) {
          send(node, new MetadataRequest.Builder(List.of(settings.topic()), false))
              .ifPresent(answer -> answers.put(node, answer));
        }
      }
      try {
        poll("too few log nodes answer to confirm where the log ends");
      } catch (LogUnavailable late) {
        brokers.clear(); // They may have moved, so the next call begins with every known address.
        throw refusedLogin(nodes).orElse(late);
      }
      answers.values().removeIf(answer -> answer.isOver && answer.response == null);
      answers.forEach(
          (node, answer) -> {
            if (answer.response instanceof MetadataResponse metadata) {
              nodes.addAll(metadata.brokers());
              for (PartitionMetadata view : learn(metadata)) {
                if (viewsByStream.containsKey(view.partition())) {
                  viewsByStream.get(view.partition()).put(node.id(), view);
                }
              }
            }
          });
      List<PartitionMetadata> latest =
          streams.stream()
              .map(viewsByStream::get)
              .flatMap(
                  views ->
                      ReplicaQuorum.latest(views)
                          .or(() -> ReplicaQuorum.latest(views, minCopies(views, configs)))
                          .stream())
              .toList();
      if (latest.size() == streams.size()) {
        return latest;
      }
    }
  }

  /**
   * The least {@code min.insync.replicas} that the brokers with those views give, once all have
   * answered. Only a topic with more than three replicas can gain by it.
   */
  private int minCopies(Map<Integer, PartitionMetadata> views, Map<Integer, Answer> configs) {
    var wanted =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(settings.topic())
            .setConfigurationKeys(List.of("min.insync.replicas"));
    var request = new DescribeConfigsRequestData().setResources(List.of(wanted));
    List<Integer> asked = views.keySet().stream().filter(brokers::containsKey).toList();
    for (int broker : asked) {
      if (views.get(broker).replicaIds.size() > 3 && !configs.containsKey(broker)) {
        send(brokers.get(broker), new DescribeConfigsRequest.Builder(request))
            .ifPresent(answer -> configs.put(broker, answer));
      }
    }
    return asked.stream().mapToInt(broker -> minCopiesIn(configs.get(broker))).min().orElse(0);
  }

  private static int minCopiesIn(Answer answer) {
    return answer != null && answer.response instanceof DescribeConfigsResponse response
        ? response.data().results().stream()
            .flatMap(result -> result.configs().stream())
            .mapToInt(config -> Integer.parseInt(config.value()))
            .min()
            .orElse(0)
        : 0;
  }

  /** One node's refusal is only that node's trouble, so it counts once too few have answered. */
  private Optional<LogUnavailable> refusedLogin(Set<Node> nodes) {
    return nodes.stream()
        .map(client::authenticationException)
        .filter(Objects::nonNull)
        .findAny()
        .map(refusal -> new LogUnavailable(refusal.getMessage(), refusal));
  }

  private List<PartitionMetadata> learn(MetadataResponse metadata) {
    brokers.putAll(metadata.brokersById());
    for (MetadataResponse.TopicMetadata topic : metadata.topicMetadata()) {
      if (!topic.partitionMetadata().isEmpty()) {
        topicId = topic.topicId();
        return topic.partitionMetadata();
      }
      if (topic.error() == Errors.TOPIC_AUTHORIZATION_FAILED) {
        throw new LogUnavailable(topic.error().message());
      }
    }
    return List.of();
  }

  /** A broker refuses this unless it leads in that very epoch, and has all earlier records. */
  private long endAtLeader(PartitionMetadata view) {
    var partition =
        new ListOffsetsPartition()
            .setPartitionIndex(view.partition())
            .setCurrentLeaderEpoch(view.leaderEpoch.orElse(-1))
            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var topic = new ListOffsetsTopic().setName(settings.topic()).setPartitions(List.of(partition));
    var request =
        ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(topic));
    if (askLeader(view, request) instanceof ListOffsetsResponse response) {
      ListOffsetsPartitionResponse end = response.topics().getFirst().partitions().getFirst();
      if (end.errorCode() == Errors.NONE.code() && end.offset() >= 0) {
        return end.offset();
      }
    }
    throw new LogUnavailable(unconfirmed(view));
  }

  private long endOfEarlierEpochs(PartitionMetadata view) {
    int epoch = view.leaderEpoch.orElseThrow();
    var partition =
        new OffsetForLeaderPartition()
            .setPartition(view.partition())
            .setCurrentLeaderEpoch(epoch)
            .setLeaderEpoch(epoch - 1);
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderTopic().setTopic(settings.topic()).setPartitions(List.of(partition)));
    if (askLeader(view, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics))
        instanceof OffsetsForLeaderEpochResponse response) {
      var end = response.data().topics().iterator().next().partitions().getFirst();
      if (end.errorCode() == Errors.NONE.code()) {
        return end.endOffset();
      }
    }
    throw new LogUnavailable(unconfirmed(view));
  }

  /** Null if the leader gives no response. */
  private AbstractResponse askLeader(PartitionMetadata view, AbstractRequest.Builder<?> request) {
    String failure = unconfirmed(view);
    Node leader = view.leaderId.map(brokers::get).orElseThrow(() -> new LogUnavailable(failure));
    Optional<Answer> answer = Optional.empty();
    while (answer.filter(sent -> sent.isOver).isEmpty()) {
      answer = answer.or(() -> send(leader, request));
      poll(failure);
      if (client.connectionFailed(leader)) {
        throw new LogUnavailable(failure);
      }
    }
    return answer.get().response;
  }

  private static String unconfirmed(PartitionMetadata view) {
    return "the leader of stream " + view.partition() + " does not confirm its end";
  }

  /** A follower serves this too, as far as it knows records to be committed. */
  private FetchRequest.Builder fetchRequest(int stream, long offset) {
    var wanted = new FetchRequest.PartitionData(topicId, offset, -1, FETCH_BYTES, Optional.empty());
    return FetchRequest.Builder.forConsumer(
        ApiKeys.FETCH.latestVersion(),
        0,
        0,
        Map.of(new TopicPartition(settings.topic(), stream), wanted));
  }

  /** Those from that offset up to the first gap or damage. */
  static List<Entry> wholeRecords(FetchResponseData.PartitionData fetched, long offset) {
    return soundRun(fetched, offset).stream()
        .map(record -> new Entry(record.offset(), Utils.toArray(record.value())))
        .toList();
  }

  /** Likewise, with their keys. */
  static List<Record> soundRun(FetchResponseData.PartitionData fetched, long offset) {
    List<Record> records = new ArrayList<>();
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        batch.ensureValid();
        for (Record record : batch) {
          if (record.offset() == offset + records.size()) {
            records.add(record);
          }
        }
      }
    } catch (KafkaException damaged) {
      // The records before it are good.
    }
    return records;
  }

  /** Empty while there is no free connection to that broker. */
  private Optional<Answer> send(Node node, AbstractRequest.Builder<?> request) {
    long now = MonotonicTime.INSTANCE.milliseconds();
    if (client.connectionFailed(node)) {
      connected.remove(node.id());
    }
    if (!client.ready(node, now)) {
      return Optional.empty();
    }
    Answer answer = new Answer();
    ClientRequest addressed =
        client.newClientRequest(
            node.idString(),
            request,
            now,
            true,
            TIMEOUT_MILLIS,
            response -> {
              answer.isOver = true;
              answer.response = response.responseBody();
              if (answer.response != null && connected.add(node.id())) {
                connectionCount++;
              }
            });
    client.send(addressed, now);
    return Optional.of(answer);
  }

  private void poll(String failure) {
    if (closed || MonotonicTime.INSTANCE.hiResClockMs() >= deadlineMillis) {
      throw new LogUnavailable(failure);
    }
    client.poll(POLL_MILLIS, MonotonicTime.INSTANCE.milliseconds());
  }

  private <T> T inTurn(Supplier<T> work) {
    return inTurn(TIMEOUT_MILLIS, work);
  }

  private <T> T inTurn(int timeoutMillis, Supplier<T> work) {
    try {
      if (!turn.tryLock(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw new LogUnavailable("the log nodes are slow to answer");
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new LogUnavailable("Interrupted", interrupted);
    }
    try {
      if (closed) {
        throw new LogUnavailable("The connections to the log were closed");
      }
      if (client == null) {
        metrics = metrics == null ? ResponseLimit.applyTo(new Metrics()) : metrics;
        client = BrokerConnections.newClient(settings, "replica-client", metrics);
      }
      deadlineMillis = MonotonicTime.INSTANCE.hiResClockMs() + timeoutMillis;
      return work.get();
    } catch (KafkaException failure) {
      throw new LogUnavailable("Cannot read: " + failure.getMessage(), failure);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void close() {
    closed = true;
    turn.lock();
    try {
      Utils.closeQuietly(client, "the connections to the replicas");
      Utils.closeQuietly(metrics, "their metrics");
    } finally {
      turn.unlock();
    }
  }
}
