package baton.lognode;

import baton.server.kafka.SpoolTopic;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.StreamId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this node is the active controller, has Kafka adopt each {@link Leadership#corrected}, and
 * the {@link Handovers}. No record depends on how soon that happens, since a broker that is behind
 * waits for it.
 */
final class LeaderElector {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElector.class);

  private final RunningKafka kafka;
  private final ControllerRecords controller;
  private final Supplier<List<Optional<Holdings>>> nodes;
  private final Handovers handovers = new Handovers();

  /**
   * @param nodes asks every node afresh
   */
  LeaderElector(RunningKafka kafka, Supplier<List<Optional<Holdings>>> nodes)
      throws ReflectiveOperationException {
    this.kafka = kafka;
    this.nodes = nodes;
    controller = kafka.controllerRecords();
  }

  /** Without the spools. One has no leader while its node is down, and may lack any record. */
  static Map<StreamId, Leadership> leaderships(MetadataImage image) {
    return leadershipsIn(image, name -> !SpoolTopic.isNamed(name));
  }

  static Map<StreamId, Leadership> spools(MetadataImage image) {
    return leadershipsIn(image, SpoolTopic::isNamed);
  }

  private static Map<StreamId, Leadership> leadershipsIn(
      MetadataImage image, Predicate<String> isWanted) {
    Map<StreamId, Leadership> all = new HashMap<>();
    for (TopicImage topic : image.topics().topicsById().values()) {
      if (!isWanted.test(topic.name())) {
        continue;
      }
      topic
          .partitions()
          .forEach(
              (number, partition) ->
                  all.put(new StreamId(topic.id().toString(), number), leadership(partition)));
    }
    return all;
  }

  static Set<StreamId> leaderless(MetadataImage image) {
    Map<StreamId, Leadership> streams = leaderships(image);
    streams.values().removeIf(stream -> stream.leader() != Leadership.NO_LEADER);
    return streams.keySet();
  }

  /** The fenced brokers that some stream waits for. */
  static Set<Integer> awaitedBrokers(MetadataImage image) {
    Set<Integer> active = activeBrokers(image);
    return leaderships(image).values().stream()
        .flatMap(stream -> stream.awaitedReplicas(active).stream())
        .collect(Collectors.toSet());
  }

  static Set<Integer> activeBrokers(MetadataImage image) {
    return image.cluster().brokers().values().stream()
        .filter(broker -> !broker.fenced() && !broker.inControlledShutdown())
        .map(BrokerRegistration::id)
        .collect(Collectors.toSet());
  }

  void poll() throws ReflectiveOperationException, InterruptedException {
    if (!kafka.isActiveController()) {
      handovers.forget();
      return;
    }
    MetadataImage image = kafka.image();
    Map<StreamId, Leadership> streams = leaderships(image);
    Set<Integer> active = activeBrokers(image);
    Map<StreamId, Leadership> reopened = new HashMap<>();
    spools(image)
        .forEach(
            (id, spool) ->
                spool.ledByItsOnlyReplica(active).ifPresent(led -> reopened.put(id, led)));
    if (!reopened.isEmpty()) {
      apply(reopened, image, "which is its spool");
    }
    Map<StreamId, Leadership> due = handovers.due(streams, active, System.nanoTime() / 1_000_000);
    if (!due.isEmpty()) {
      apply(due, image, "whose leader nobody copied from");
      return;
    }
    if (streams.values().stream()
        .allMatch(
            stream ->
                stream.leader() != Leadership.NO_LEADER
                    && active.containsAll(stream.candidates()))) {
      return;
    }
    List<Optional<Holdings>> heard = nodes.get();
    Map<StreamId, Leadership> changes = new HashMap<>();
    streams.forEach((id, stream) -> changes.put(id, stream.corrected(id, heard, active)));
    changes.entrySet().removeAll(streams.entrySet());
    if (!changes.isEmpty()) {
      apply(changes, image, "which had no leader");
    }
  }

  private void apply(Map<StreamId, Leadership> changes, MetadataImage image, String why)
      throws ReflectiveOperationException, InterruptedException {
    short version = image.features().metadataVersionOrThrow().partitionChangeRecordVersion();
    List<PartitionChangeRecord> records = new CopyOnWriteArrayList<>();
    try {
      controller.append(
          () -> {
            for (Map.Entry<StreamId, Leadership> change : changes.entrySet()) {
              addIfStillRight(change.getKey(), change.getValue(), image, records);
            }
            return records.stream().map(each -> new ApiMessageAndVersion(each, version)).toList();
          });
    } catch (ExecutionException refused) {
      LOG.info("Another controller will choose the leaders: {}", refused.getMessage());
      return;
    }
    for (PartitionChangeRecord record : records) {
      if (record.isr() != null) {
        LOG.info("Log node {} leads stream {}, {}", record.leader(), record.partitionId(), why);
      }
    }
  }

  /** The nodes were heard after the image was read, so what they said holds if it still does. */
  private void addIfStillRight(
      StreamId stream, Leadership wanted, MetadataImage image, List<PartitionChangeRecord> records)
      throws ReflectiveOperationException {
    Uuid topicId = Uuid.fromString(stream.topicId());
    PartitionRegistration seen = image.topics().getPartition(topicId, stream.partition());
    if (!controller.isUnchanged(topicId, stream.partition(), seen.partitionEpoch)) {
      return;
    }
    PartitionChangeRecord record =
        new PartitionChangeRecord()
            .setTopicId(topicId)
            .setPartitionId(stream.partition())
            .setEligibleLeaderReplicas(wanted.eligible())
            .setLastKnownElr(wanted.lastKnown());
    int leader = wanted.leader();
    if (leader == seen.leader) {
      records.add(record);
    } else if (controller.isActive(leader, image.cluster().broker(leader).epoch())) {
      records.add(record.setLeader(leader).setIsr(wanted.inSync()));
    }
  }

  private static Leadership leadership(PartitionRegistration partition) {
    return new Leadership(
        Replicas.toList(partition.replicas),
        partition.leader,
        Replicas.toList(partition.isr),
        Replicas.toList(partition.elr),
        Replicas.toList(partition.lastKnownElr));
  }
}
