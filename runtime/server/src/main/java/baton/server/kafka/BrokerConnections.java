package baton.server.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A direct connection to each Kafka broker, for probing them and moving leaders. Kafka's admin
 * client cannot be told which broker to ask, so it could neither find the one that is unreachable
 * nor avoid it. One thread at a time.
 */
final class BrokerConnections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerConnections.class);
  private static final int REQUEST_MILLIS = 1_000;
  private static final int POLL_MILLIS = 20;
  private static final int ASK_AGAIN_MILLIS = 125;

  private final KafkaSettings settings;
  private final String topic;
  private final Metrics metrics = ResponseLimit.applyTo(new Metrics());
  private final NetworkClient client;
  private final Consumer<View> heard;
  private Collection<Node> nodes;
  private Node bestInformed;
  private String clusterId;

  /** Who answered, and the latest that any of them knew. No streams if nobody did. */
  record ProbeResult(Set<Integer> answered, List<Replicas> streams) {}

  /** What one broker knows. Its list of brokers lacks those that Kafka has given up on. */
  record View(long epochSum, List<Replicas> streams, Collection<Node> brokers) {}

  /** {@code heard} gets each broker's answer as it comes. */
  BrokerConnections(KafkaSettings settings, Consumer<View> heard) {
    this.heard = heard;
    this.settings = settings;
    topic = settings.topic();
    nodes = listedIn(settings);
    client = newClient(settings, "broker-prober", metrics);
  }

  /** The addresses to begin with. Their brokers' IDs are not known, so these are negative. */
  static List<Node> listedIn(KafkaSettings settings) {
    List<Node> listed = new ArrayList<>();
    for (String server : settings.addresses().all()) {
      listed.add(new Node(-1 - listed.size(), Utils.getHost(server), Utils.getPort(server)));
    }
    return listed;
  }

  /** A client that talks only to the brokers that it is told to, a request at a time. */
  static NetworkClient newClient(KafkaSettings settings, String name, Metrics metrics) {
    var config = new AdminClientConfig(settings.forAdmin());
    return ClientUtils.createNetworkClient(
        config,
        serversIn(config),
        name,
        settings.checksListeners() ? ListenerCheck.addTo(metrics) : metrics,
        name,
        new LogContext(),
        new ApiVersions(),
        MonotonicTime.INSTANCE,
        1,
        REQUEST_MILLIS,
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }

  private static List<String> serversIn(AdminClientConfig config) {
    return config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
  }

  /** Asks every broker about the topic, and takes that long however soon they answer. */
  ProbeResult probeAll(int millis) throws InterruptedException {
    Set<Node> asked = new HashSet<>();
    Set<Integer> answered = new HashSet<>();
    List<PartitionMetadata> latest = List.of();
    for (long end = MonotonicTime.INSTANCE.hiResClockMs() + millis;
        MonotonicTime.INSTANCE.hiResClockMs() < end; ) {
      for (Node node : nodes) {
        if (!asked.contains(node) && askAboutTopic(node)) {
          asked.add(node);
        }
      }
      for (ClientResponse response : poll()) {
        if (response.responseBody() instanceof MetadataResponse metadata) {
          int broker = Integer.parseInt(response.destination());
          answered.add(broker);
          List<PartitionMetadata> known = partitionsIn(metadata);
          if (!known.isEmpty() && epochSum(known) >= epochSum(latest)) {
            latest = known;
            nodes = metadata.brokers();
            clusterId = metadata.clusterId();
            bestInformed = metadata.brokersById().getOrDefault(broker, bestInformed);
          }
        }
      }
    }
    if (latest.isEmpty()) {
      // The brokers that were up last may be gone for good, and others back.
      List<String> tried = known().stream().map(LogAddresses::of).toList();
      Stream<Node> others =
          listedIn(settings).stream().filter(node -> !tried.contains(LogAddresses.of(node)));
      nodes = Stream.concat(known().stream(), others).toList();
    }
    return new ProbeResult(answered, latest.stream().map(BrokerConnections::replicasOf).toList());
  }

  /** The brokers that were up at the last probe. */
  List<Node> known() {
    return nodes.stream().filter(node -> node.id() >= 0).toList();
  }

  /**
   * Has each stream led by the first of its new order, which Kafka does only if that one is in
   * sync. Returns false if it is worth trying again.
   */
  boolean reorder(Map<Integer, List<Integer>> wanted) throws InterruptedException {
    // During an operator's move, Kafka lists a stream's old and new replicas together. To submit
    // that list would undo the move, so a stream is left alone if it moves or has just moved.
    var streams =
        new ListPartitionReassignmentsTopics()
            .setName(topic)
            .setPartitionIndexes(List.copyOf(wanted.keySet()));
    var question =
        new ListPartitionReassignmentsRequestData()
            .setTopics(List.of(streams))
            .setTimeoutMs(REQUEST_MILLIS);
    if (!(answerTo(new ListPartitionReassignmentsRequest.Builder(question))
        instanceof ListPartitionReassignmentsResponse moves)) {
      return false;
    } else if (moves.data().errorCode() != Errors.NONE.code()) {
      return isFinal(moves);
    }
    if (!(answerTo(new MetadataRequest.Builder(List.of(topic), false))
        instanceof MetadataResponse metadata)) {
      return false;
    }
    Map<Integer, List<Integer>> orders = new HashMap<>();
    for (PartitionMetadata stream : partitionsIn(metadata)) {
      List<Integer> order = wanted.getOrDefault(stream.partition(), List.of());
      if (Set.copyOf(order).equals(Set.copyOf(stream.replicaIds))) {
        orders.put(stream.partition(), order);
      }
    }
    moves.data().topics().stream()
        .flatMap(moving -> moving.partitions().stream())
        .forEach(moving -> orders.remove(moving.partitionIndex()));
    return orders.isEmpty() || submit(orders);
  }

  private boolean submit(Map<Integer, List<Integer>> orders) throws InterruptedException {
    var reordered = new ReassignableTopic().setName(topic);
    List<TopicPartition> partitions = new ArrayList<>();
    orders.forEach(
        (stream, order) -> {
          var partition = new ReassignablePartition().setPartitionIndex(stream).setReplicas(order);
          reordered.partitions().add(partition);
          partitions.add(new TopicPartition(topic, stream));
        });
    var reassignment =
        new AlterPartitionReassignmentsRequestData()
            .setTopics(List.of(reordered))
            .setTimeoutMs(REQUEST_MILLIS);
    return settles(new AlterPartitionReassignmentsRequest.Builder(reassignment))
        && settles(
            new ElectLeadersRequest.Builder(ElectionType.PREFERRED, partitions, REQUEST_MILLIS));
  }

  private boolean settles(AbstractRequest.Builder<?> request) throws InterruptedException {
    return answerTo(request) instanceof AbstractResponse answer && isFinal(answer);
  }

  /** Null if the best informed broker gives none. */
  private AbstractResponse answerTo(AbstractRequest.Builder<?> request)
      throws InterruptedException {
    while (bestInformed != null && client.hasInFlightRequests(bestInformed.idString())) {
      poll(); // A connection carries one request at a time.
    }
    if (bestInformed == null || !send(bestInformed, request)) {
      return null;
    }
    Optional<ClientResponse> response = Optional.empty();
    long askAt = MonotonicTime.INSTANCE.hiResClockMs() + ASK_AGAIN_MILLIS;
    while (response.isEmpty()) { // A request that times out has a response too.
      if (MonotonicTime.INSTANCE.hiResClockMs() >= askAt) {
        // The request may be waiting for a dead controller, whose replacement must not be missed.
        nodes.forEach(this::askAboutTopic);
        askAt += ASK_AGAIN_MILLIS;
      }
      response =
          poll().stream()
              .filter(each -> each.destination().equals(bestInformed.idString()))
              .findAny();
    }
    return response.get().responseBody();
  }

  private static boolean isFinal(AbstractResponse answer) {
    Set<Errors> errors = new HashSet<>(answer.errorCounts().keySet());
    errors.removeAll(List.of(Errors.NONE, Errors.ELECTION_NOT_NEEDED));
    if (!errors.isEmpty()) {
      LOG.warn("Kafka answers {} with {}", answer.apiKey(), errors);
    }
    return !errors.contains(Errors.REQUEST_TIMED_OUT) && !errors.contains(Errors.NOT_CONTROLLER);
  }

  private boolean askAboutTopic(Node node) {
    return send(node, new MetadataRequest.Builder(List.of(topic), false));
  }

  private boolean send(Node node, AbstractRequest.Builder<?> request) {
    boolean ready = client.ready(node, now());
    if (ready) {
      client.send(client.newClientRequest(node.idString(), request, now(), true), now());
    }
    return ready;
  }

  private List<ClientResponse> poll() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    List<ClientResponse> responses =
        client.poll(POLL_MILLIS, now()).stream().filter(each -> !isOfAnotherCluster(each)).toList();
    for (ClientResponse response : responses) {
      if (response.responseBody() instanceof MetadataResponse metadata) {
        List<PartitionMetadata> known = partitionsIn(metadata);
        List<Replicas> streams = known.stream().map(BrokerConnections::replicasOf).toList();
        heard.accept(new View(epochSum(known), streams, metadata.brokers()));
      }
    }
    return responses;
  }

  /** An address that a log node has left may since have been given to a node of another log. */
  private boolean isOfAnotherCluster(ClientResponse response) {
    return clusterId != null
        && Integer.parseInt(response.destination()) < 0
        && response.responseBody() instanceof MetadataResponse metadata
        && !clusterId.equals(metadata.clusterId());
  }

  private static List<PartitionMetadata> partitionsIn(MetadataResponse metadata) {
    return metadata.topicMetadata().stream()
        .flatMap(topic -> topic.partitionMetadata().stream())
        .toList();
  }

  private static long epochSum(List<PartitionMetadata> partitions) {
    return partitions.stream().mapToLong(partition -> partition.leaderEpoch.orElse(0)).sum();
  }

  private static Replicas replicasOf(PartitionMetadata partition) {
    return new Replicas(
        partition.partition(),
        partition.leaderId.orElse(-1),
        partition.replicaIds,
        partition.inSyncReplicaIds);
  }

  /** Kafka's client compares this with its own readings of that clock. */
  private static long now() {
    return MonotonicTime.INSTANCE.milliseconds();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
