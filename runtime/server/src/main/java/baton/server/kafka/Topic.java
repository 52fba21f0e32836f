package baton.server.kafka;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the log's topic, or checks that it cannot lose an acknowledged write. */
public final class Topic {
  private static final Logger LOG = LoggerFactory.getLogger(Topic.class);

  static final short REPLICAS = 3;

  private static final int MAX_HANDSHAKE_FAILURES = 40;
  private static final int RETRY_MILLIS = 100;
  private static final long REMINDER_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long CREATION_NANOS = Duration.ofMinutes(2).toNanos();

  private static final Map<String, String> EXACTLY =
      Map.of(
          "flush.messages", "1",
          "cleanup.policy", "delete",
          "retention.ms", "-1",
          "retention.bytes", "-1",
          "unclean.leader.election.enable", "false");

  private static final Map<String, Integer> AT_LEAST =
      Map.of("min.insync.replicas", 2, "max.message.bytes", 1_000_000);

  private interface Lookup<T> {
    T find(Admin admin) throws ExecutionException, InterruptedException;
  }

  private Topic() {}

  /**
   * Creates the topic if there is none. Throws {@link LogUnavailable} if Kafka has not let it do so
   * within two minutes.
   */
  public static void prepare(KafkaSettings settings) throws InterruptedException {
    open(settings, true, admin -> describeOrCreate(admin, settings));
  }

  /** Waits for Kafka and for the topic for as long as it takes, and returns the topic's ID. */
  public static String await(KafkaSettings settings) throws InterruptedException {
    return open(settings, false, admin -> describe(admin, settings));
  }

  /** Whether Kafka answers, and says that it has no such topic. */
  public static boolean isMissing(KafkaSettings settings) throws InterruptedException {
    try (Admin admin = Admin.create(settings.forAdmin())) {
      describe(admin, settings);
      return false;
    } catch (ExecutionException failure) {
      return failure.getCause() instanceof UnknownTopicOrPartitionException;
    }
  }

  /** Throws {@link LogUnavailable} if Kafka does not answer, or has no such topic. */
  public static String idOf(KafkaSettings settings) throws InterruptedException {
    return once(settings, admin -> describe(admin, settings)).topicId().toString();
  }

  /** Throws {@link LogUnavailable} unless every replica of the topic is in sync. */
  public static void requireInSync(KafkaSettings settings) throws InterruptedException {
    if (once(settings, admin -> describe(admin, settings)).partitions().stream()
        .anyMatch(part -> part.isr().size() < part.replicas().size())) {
      throw new LogUnavailable("a log node is down, or has not caught up with " + settings.topic());
    }
  }

  /** It goes by the ID, so a topic that has taken the name meanwhile stays. */
  public static void delete(KafkaSettings settings, String id) throws InterruptedException {
    TopicCollection topic = TopicCollection.ofTopicIds(List.of(Uuid.fromString(id)));
    var _ =
        once(
            settings,
            admin -> {
              SpoolTopic.delete(admin, id); // First, since only the topic's ID leads to them.
              return admin.deleteTopics(topic).all().get();
            });
  }

  private static <T> T once(KafkaSettings settings, Lookup<T> lookup) throws InterruptedException {
    try (Admin admin = Admin.create(settings.forAdmin())) {
      return lookup.find(admin);
    } catch (ExecutionException | KafkaException failure) {
      Throwable cause = failure instanceof ExecutionException ? failure.getCause() : failure;
      throw new LogUnavailable(
          cause instanceof UnknownTopicOrPartitionException
              ? "the log nodes have no topic " + settings.topic()
              : cause.getMessage(),
          cause);
    }
  }

  /**
   * Kafka's client picks a broker at random, and gives up for good if that one fails the handshake.
   * One expired certificate must not keep a worker from the others, so new clients try again.
   */
  private static String open(
      KafkaSettings settings, boolean creates, Lookup<TopicDescription> lookup)
      throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return openWithANewClient(settings, creates, lookup);
      } catch (SslAuthenticationException refusal) {
        if (attempt == MAX_HANDSHAKE_FAILURES) {
          throw cannotUse(settings, refusal);
        }
      }
    }
  }

  private static String openWithANewClient(
      KafkaSettings settings, boolean creates, Lookup<TopicDescription> lookup)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    try (Admin admin = Admin.create(settings.forAdmin())) {
      for (long reminded = startNanos; ; Thread.sleep(RETRY_MILLIS)) {
        try {
          return checked(admin, settings, lookup.find(admin));
        } catch (ExecutionException failure) {
          Throwable cause = failure.getCause();
          boolean isEmpty = !creates && cause instanceof UnknownTopicOrPartitionException;
          if (cause instanceof SslAuthenticationException refusal) {
            throw refusal;
          } else if (!isPassing(cause)) {
            throw cannotUse(settings, cause);
          } else if (creates && System.nanoTime() - startNanos > CREATION_NANOS) {
            throw new LogUnavailable("after two minutes: " + cause.getMessage(), cause);
          } else if (System.nanoTime() - reminded > REMINDER_NANOS
              || (isEmpty && reminded == startNanos)) {
            LOG.warn("Waiting for {}: {}", settings, isEmpty ? Log.IS_EMPTY : cause.getMessage());
            reminded = System.nanoTime();
          }
        }
      }
    } catch (SslAuthenticationException refusal) {
      throw refusal;
    } catch (KafkaException misconfigured) {
      throw cannotUse(settings, misconfigured);
    }
  }

  /** The other topics that this client may see, and that are set up as only Baton's are. */
  static List<String> othersLike(Admin admin, KafkaSettings settings)
      throws ExecutionException, InterruptedException {
    List<ConfigResource> others =
        admin.listTopics().names().get().stream()
            .filter(name -> !name.equals(settings.topic()))
            .sorted()
            .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
            .toList();
    var configs = admin.describeConfigs(others).values();
    List<String> alike = new ArrayList<>();
    for (ConfigResource other : others) {
      try {
        if (flaws(configs.get(other).get()).isEmpty()) {
          alike.add(other.name());
        }
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof AuthorizationException)) {
          throw failure;
        }
      }
    }
    return alike;
  }

  static Config configOf(Admin admin, KafkaSettings settings)
      throws ExecutionException, InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, settings.topic());
    return admin.describeConfigs(List.of(resource)).all().get().get(resource);
  }

  static String refusal(KafkaSettings settings, List<String> flaws) {
    return "Refusing " + settings + ", which could lose writes: " + String.join("; ", flaws) + ".";
  }

  private static FatalException cannotUse(KafkaSettings settings, Throwable failure) {
    Throwable cause = failure.getCause() instanceof KafkaException inner ? inner : failure;
    // Kafka quotes the parts of a JAAS setting that it cannot parse, and they may be secret.
    String reason =
        failure.getCause() instanceof IllegalArgumentException
            ? "its client settings, perhaps sasl.jaas.config, are malformed"
            : cause.getMessage();
    String advice =
        cause.getClass() == InvalidConfigurationException.class
            ? " Baton needs Kafka 3.6 or later, and a log node without --peer-cert admits only its own user and root."
            : "";
    return new FatalException("Cannot use " + settings + ": " + reason + "." + advice);
  }

  private static boolean isPassing(Throwable cause) {
    return cause instanceof RetriableException
        || cause instanceof TopicExistsException
        || cause instanceof InvalidReplicationFactorException;
  }

  static TopicDescription describe(Admin admin, KafkaSettings log)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(log.topic())).allTopicNames().get().get(log.topic());
  }

  private static TopicDescription describeOrCreate(Admin admin, KafkaSettings log)
      throws ExecutionException, InterruptedException {
    String name = log.topic();
    try {
      return describe(admin, log);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
        Collection<Node> brokers = admin.describeCluster().nodes().get();
        if (isTooEarlyToPlace(brokers, log.bootstrapServers().split(",", -1).length)) {
          throw new ExecutionException(
              new InvalidReplicationFactorException(
                  "replicas are placed by zone once all the listed log nodes serve"));
        }
        Map<String, String> settings = new HashMap<>(EXACTLY);
        settings.put("min.insync.replicas", "2");
        settings.put("max.message.bytes", Integer.toString(4 << 20));
        settings.put("segment.bytes", Integer.toString(64 << 20)); // Trimming frees whole ones.
        settings.putAll(RecordDates.settingsOfANewTopic());
        settings.put("segment.index.bytes", Integer.toString(256 << 10));
        NewTopic topic = placed(name, brokers).configs(settings);
        admin.createTopics(List.of(topic)).all().get();
      }
      throw failure;
    }
  }

  /**
   * Puts each stream's replicas into three zones, where a broker without one is a zone of its own.
   * Kafka would give neighbouring partitions nearly the same brokers, and the three streams of
   * snapshots are neighbours with nearly all of the bytes.
   */
  static NewTopic placed(String name, Collection<Node> brokers) {
    Map<String, ArrayDeque<Integer>> byZone = new LinkedHashMap<>();
    for (Node broker : brokers.stream().sorted(Comparator.comparing(Node::id)).toList()) {
      String zone = broker.hasRack() ? broker.rack() : "broker " + broker.id();
      byZone.computeIfAbsent(zone, _ -> new ArrayDeque<>()).add(broker.id());
    }
    if (brokers.size() <= REPLICAS || byZone.size() < REPLICAS) {
      return new NewTopic(name, Streams.COUNT, REPLICAS);
    }
    List<ArrayDeque<Integer>> zones = List.copyOf(byZone.values());
    Map<Integer, List<Integer>> replicasByStream = new HashMap<>();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      List<Integer> replicas = new ArrayList<>();
      for (int replica = 0; replica < REPLICAS; replica++) {
        ArrayDeque<Integer> zone = zones.get((REPLICAS * stream + replica) % zones.size());
        replicas.add(zone.getFirst());
        zone.add(zone.remove());
      }
      Collections.rotate(replicas, REPLICAS * stream / zones.size()); // The first one leads.
      replicasByStream.put(stream, replicas);
    }
    return new NewTopic(name, replicasByStream);
  }

  /** Replicas never move, and the first few brokers to start may all be in one zone. */
  static boolean isTooEarlyToPlace(Collection<Node> brokers, int listedCount) {
    return brokers.stream().anyMatch(Node::hasRack) && brokers.size() < listedCount;
  }

  /** The streams that would be left with one copy, or none, if a certain zone were lost. */
  static List<Integer> streamsThatNeedOneZone(TopicDescription topic) {
    return topic.partitions().stream()
        .filter(
            part -> {
              List<String> zones =
                  part.replicas().stream().filter(Node::hasRack).map(Node::rack).toList();
              return zones.stream()
                  .anyMatch(
                      zone -> part.replicas().size() - Collections.frequency(zones, zone) < 2);
            })
        .map(TopicPartitionInfo::partition)
        .toList();
  }

  private static String checked(Admin admin, KafkaSettings settings, TopicDescription topic)
      throws ExecutionException, InterruptedException {
    Config config = configOf(admin, settings);
    // A topic with other flaws may be somebody else's, and stays as it is.
    if (flaws(topic, config).equals(RecordDates.flaws(config))
        && RecordDates.adopt(admin, settings, config)) {
      config = configOf(admin, settings);
    }
    List<String> flaws = flaws(topic, config);
    if (!flaws.isEmpty()) {
      throw new FatalException(refusal(settings, flaws));
    }
    List<Integer> exposed = streamsThatNeedOneZone(topic);
    if (!exposed.isEmpty()) {
      LOG.warn("Partitions {} of {} would not outlast the loss of a zone", exposed, settings);
    }
    return topic.topicId().toString();
  }

  static List<String> flaws(TopicDescription topic, Config config) {
    List<String> flaws = new ArrayList<>();
    if (topic.partitions().size() != Streams.COUNT) {
      flaws.add("it must have " + Streams.COUNT + " partitions");
    }
    if (topic.partitions().stream().anyMatch(part -> part.replicas().size() < REPLICAS)) {
      flaws.add("it must have at least " + REPLICAS + " replicas");
    }
    flaws.addAll(flaws(config));
    return flaws;
  }

  static List<String> flaws(Config config) {
    List<String> flaws = new ArrayList<>();
    for (var required : new TreeMap<>(EXACTLY).entrySet()) {
      if (!required.getValue().equals(valueOf(config, required.getKey()))) {
        flaws.add(required.getKey() + " must be " + required.getValue());
      }
    }
    for (var min : new TreeMap<>(AT_LEAST).entrySet()) {
      String value = valueOf(config, min.getKey());
      if (!value.matches("\\d{1,18}") || Long.parseLong(value) < min.getValue()) {
        flaws.add(min.getKey() + " must be at least " + min.getValue());
      }
    }
    flaws.addAll(RecordDates.flaws(config));
    return flaws;
  }

  private static String valueOf(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null || entry.value() == null ? "" : entry.value();
  }
}
