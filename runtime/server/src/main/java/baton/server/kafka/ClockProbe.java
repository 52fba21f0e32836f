package baton.server.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the clocks of a Kafka that is not Baton's own. It appends empty records to a small topic
 * beside the log's, whose leaders stamp them. One thread at a time.
 */
final class ClockProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ClockProbe.class);
  private static final int PARTITIONS = 3;

  /** A record that still has this date was not stamped. */
  private static final long NO_DATE = 0;

  private final KafkaSettings settings;
  private final String topic;
  private Producer<byte[], byte[]> producer;
  private boolean hasWarned;

  ClockProbe(KafkaSettings settings) {
    this.settings = settings;
    topic = settings.topic() + "-clock";
  }

  /** Blocks. Returns an offset for each leader that answers, as {@link LogClock} counts them. */
  List<Long> offsets() {
    Map<Integer, Long> offsetsByLeader = new HashMap<>();
    try {
      for (PartitionInfo partition : producer().partitionsFor(topic)) {
        if (partition.leader() != null && !offsetsByLeader.containsKey(partition.leader().id())) {
          stamp(partition)
              .ifPresent(offset -> offsetsByLeader.put(partition.leader().id(), offset));
        }
      }
    } catch (ExecutionException | KafkaException failure) {
      warnOnce(failure.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    // The next try begins anew, since the topic may have been deleted.
    if (offsetsByLeader.isEmpty() && producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
    return List.copyOf(offsetsByLeader.values());
  }

  private Optional<Long> stamp(PartitionInfo partition) throws InterruptedException {
    var record =
        new ProducerRecord<byte[], byte[]>(
            topic, partition.partition(), NO_DATE, null, new byte[0]);
    try {
      long millis = producer.send(record).get().timestamp();
      if (millis != NO_DATE) {
        return Optional.of(LogClock.offsetOf(millis));
      }
      warnOnce("it must have message.timestamp.type=LogAppendTime");
    } catch (ExecutionException failure) {
      warnOnce(failure.getMessage());
    }
    return Optional.empty();
  }

  private Producer<byte[], byte[]> producer() throws ExecutionException, InterruptedException {
    if (producer == null) {
      createTopicIfMissing();
      var bytes = new ByteArraySerializer();
      producer = new KafkaProducer<>(settings.forProducer(ProducerProfile.BULK), bytes, bytes);
    }
    return producer;
  }

  private void createTopicIfMissing() throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(settings.forAdmin())) {
      try {
        admin.describeTopics(List.of(topic)).allTopicNames().get();
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw failure;
        }
        create(admin);
      }
    }
  }

  private void create(Admin admin) throws ExecutionException, InterruptedException {
    // The retention time is the brokers' own, since Baton's log nodes refuse any other.
    Map<String, String> stamping = Map.of("message.timestamp.type", "LogAppendTime");
    try {
      NewTopic created = new NewTopic(topic, PARTITIONS, Topic.REPLICAS).configs(stamping);
      admin.createTopics(List.of(created)).all().get();
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof TopicExistsException)) {
        throw failure;
      }
    }
  }

  private void warnOnce(String reason) {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "Cannot read a broker's clock from the topic {}: {}. Until some broker's can be read, the"
              + " time of a worker that starts alone stays behind by the length of its outage.",
          topic,
          reason);
    }
  }
}
