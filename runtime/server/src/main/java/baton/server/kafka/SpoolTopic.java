package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/**
 * The topic of a log's spools, which only 0.4.0 creates. It has a partition with one replica on
 * each log node that holds the control stream. It is named after the ID of the log's own topic, so
 * no other log can find it.
 */
public final class SpoolTopic {
  private static final String PREFIX = "baton-spools-";
  private static final int FIND_MILLIS = 2_000;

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

  /** Deletes the spools of the topic with that ID, if it has any. */
  static void delete(Admin admin, String topicId) throws ExecutionException, InterruptedException {
    if (admin.listTopics().names().get().contains(nameFor(topicId))) {
      admin.deleteTopics(List.of(nameFor(topicId))).all().get();
    }
  }

  /** The log nodes that have a spool of the topic with that ID. */
  static List<Integer> nodesOf(Admin admin, String topicId) throws InterruptedException {
    try {
      return admin.listTopics().names().get().contains(nameFor(topicId))
          ? nodesOf(describe(admin, nameFor(topicId)))
          : List.of();
    } catch (ExecutionException | KafkaException failure) {
      throw new LogUnavailable("Cannot find the spools: " + failure.getMessage(), failure);
    }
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
}
