package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * The topic of a log's spools. It has a partition with one replica on each log node that holds the
 * control stream. It is named after the ID of the log's own topic, so no other log can find it.
 */
public final class SpoolTopic {
  /**
   * Set on a broker whose node begins a new leader epoch of its spools at every start, and goes on
   * with a spool that has lost records. Kafka alone promises neither.
   */
  public static final String BROKER_SETTING = "baton.keeps.spools";

  private static final String PREFIX = "baton-spools-";
  private static final int FIND_MILLIS = 2_000;

  private static final Map<String, String> SAFE =
      Map.of(
          "flush.messages", "1",
          "cleanup.policy", "delete",
          "retention.ms", "-1",
          "retention.bytes", "-1");

  private SpoolTopic() {}

  /** Whether that is the name of such a topic, or of the folder of one of its partitions. */
  public static boolean isNamed(String name) {
    return name.matches(PREFIX + "[\\w-]{22}(-\\d+)?");
  }

  public static String nameFor(String topicId) {
    return PREFIX + topicId;
  }

  /** A topic that is made anew counts its leader epochs from zero again. */
  public static long epochOf(Uuid topicId, int leaderEpoch) {
    return topicId.getLeastSignificantBits() + leaderEpoch;
  }

  /** Kafka names a broker that it has fenced only when it is asked for such. */
  static List<Node> findBroker(Admin admin, int node) throws InterruptedException {
    var options = new DescribeClusterOptions().includeFencedBrokers(true).timeoutMs(FIND_MILLIS);
    try {
      return admin.describeCluster(options).nodes().get().stream()
          .filter(broker -> broker.id() == node)
          .toList();
    } catch (ExecutionException | KafkaException failure) {
      throw new LogUnavailable(
          "Cannot find log node " + node + ": " + failure.getMessage(), failure);
    }
  }

  /** See {@link baton.engine.cluster.port.Log#prepareSpools}. */
  static List<Integer> prepare(Admin admin, KafkaSettings settings) throws InterruptedException {
    try {
      TopicDescription log = Topic.describe(admin, settings);
      List<Node> replicas = log.partitions().get(Streams.CONTROL).replicas();
      List<Integer> nodes = replicas.stream().map(Node::id).sorted().toList();
      String name = nameFor(log.topicId().toString());
      if (admin.listTopics().names().get().contains(name)) {
        return nodesIfSafe(admin, name);
      } else if (replicas.stream().anyMatch(Node::isEmpty) || !keepSpools(admin, nodes)) {
        return List.of();
      }
      admin.createTopics(List.of(newTopic(name, nodes))).all().get();
      return nodes;
    } catch (ExecutionException | KafkaException failure) {
      throw new LogUnavailable("Cannot prepare the spools: " + failure.getMessage(), failure);
    }
  }

  /** Deletes the spools of the topic with that ID, if it has any. */
  static void delete(Admin admin, String topicId) throws ExecutionException, InterruptedException {
    if (admin.listTopics().names().get().contains(nameFor(topicId))) {
      admin.deleteTopics(List.of(nameFor(topicId))).all().get();
    }
  }

  /** The log nodes that have a spool of the topic with that ID. It creates none. */
  static List<Integer> nodesOf(Admin admin, String topicId) throws InterruptedException {
    try {
      return admin.listTopics().names().get().contains(nameFor(topicId))
          ? nodesOf(describe(admin, nameFor(topicId)))
          : List.of();
    } catch (ExecutionException | KafkaException failure) {
      throw new LogUnavailable("Cannot find the spools: " + failure.getMessage(), failure);
    }
  }

  private static List<Integer> nodesIfSafe(Admin admin, String name)
      throws ExecutionException, InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    TopicDescription topic = describe(admin, name);
    if (SAFE.entrySet().stream()
            .anyMatch(safe -> !safe.getValue().equals(config.get(safe.getKey()).value()))
        || topic.partitions().stream().anyMatch(spool -> spool.replicas().size() != 1)) {
      throw new LogUnavailable(
          "The topic %s is not used, since it must have single replicas and %s"
              .formatted(name, SAFE));
    }
    return nodesOf(topic);
  }

  private static TopicDescription describe(Admin admin, String name)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(name)).allTopicNames().get().get(name);
  }

  private static List<Integer> nodesOf(TopicDescription topic) {
    return topic.partitions().stream()
        .map(spool -> spool.replicas().getFirst().id())
        .distinct()
        .toList();
  }

  private static boolean keepSpools(Admin admin, List<Integer> nodes)
      throws ExecutionException, InterruptedException {
    List<ConfigResource> brokers =
        nodes.stream()
            .map(node -> new ConfigResource(ConfigResource.Type.BROKER, node.toString()))
            .toList();
    try {
      return admin.describeConfigs(brokers).all().get().values().stream()
          .allMatch(config -> config.get(BROKER_SETTING) != null);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof AuthorizationException) {
        return false;
      }
      throw failure;
    }
  }

  private static NewTopic newTopic(String name, List<Integer> nodes) {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    nodes.forEach(node -> replicas.put(replicas.size(), List.of(node)));
    Map<String, String> settings = new HashMap<>(SAFE);
    settings.putAll(RecordDates.settingsOfANewTopic());
    settings.put("min.insync.replicas", "1");
    settings.put("max.message.bytes", Integer.toString(4 << 20));
    settings.put("segment.bytes", Integer.toString(64 << 20));
    settings.put("segment.index.bytes", Integer.toString(256 << 10));
    // Each entry of an index makes the next append sync that file too.
    settings.put("index.interval.bytes", Integer.toString(1 << 20));
    return new NewTopic(name, replicas).configs(settings);
  }
}
