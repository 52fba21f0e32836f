package baton.cli.consume;

import baton.Records;
import baton.client.BatonClient;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads every partition of a topic, from the offsets that a consumer has stored. */
public final class TopicFeeder implements AutoCloseable {
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final long BUSY_POLL_MILLIS = 2;
  private static final long DESCRIBE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** These decide what runs, so no file may change them. It joins no group. */
  private static final Map<String, String> FIXED =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "5000");

  private final String topic;
  private final Consumer<String> notes;
  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> kafka;
  private final TopicDescription first;
  private final Target target;
  private final Map<TopicPartition, Lane> lanes = new LinkedHashMap<>();
  private final Semaphore answers = new Semaphore(0);

  /** Throws {@link KafkaException} if the brokers or the topic cannot be found. */
  public TopicFeeder(
      Properties settings,
      String topic,
      BatonClient client,
      String className,
      String method,
      Consumer<String> notes)
      throws InterruptedException {
    this.topic = topic;
    this.notes = notes;
    Properties all = new Properties();
    all.putAll(settings);
    all.putAll(FIXED);
    admin = Admin.create(settings);
    try {
      first = await(describe());
      kafka = new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    } catch (RuntimeException failure) {
      admin.close(Duration.ZERO);
      throw failure;
    }
    target = new Target(client, className, method, topic, first.topicId().toString());
  }

  /**
   * @param stopsAtTheEnd whether to return once all that the topic now has is consumed
   * @param skipsLost whether to go on if the topic has dropped records that never ran
   */
  public void feed(boolean stopsAtTheEnd, boolean skipsLost) throws InterruptedException {
    addLanes(first, skipsLost);
    Map<TopicPartition, Long> ends = stopsAtTheEnd ? kafka.endOffsets(lanes.keySet()) : null;
    KafkaFuture<TopicDescription> described = null;
    long describedAtNanos = System.nanoTime();
    while (ends == null
        || ends.keySet().stream().anyMatch(each -> lanes.get(each).offset() < ends.get(each))) {
      step();
      if (described == null && System.nanoTime() - describedAtNanos > DESCRIBE_NANOS) {
        described = describe();
        lanes.values().forEach(Lane::checkOffsetIfIdle);
      } else if (described != null && described.isDone()) {
        try {
          addLanes(await(described), skipsLost);
        } catch (RetriableException passing) {
          notes.accept("Kafka does not show the topic: " + passing.getMessage());
        }
        described = null;
        describedAtNanos = System.nanoTime();
      }
    }
  }

  /** Gives each record that is listed as failed, with its partition, offset, time and error. */
  public void listFailed(Consumer<JsonNode> lines) {
    forEachFailed(
        (partition, failure) -> {
          ObjectNode line = JsonNodeFactory.instance.objectNode();
          lines.accept(line.put("partition", partition.partition()).setAll((ObjectNode) failure));
        });
  }

  public void forgetFailed() {
    forEachFailed(
        (partition, failure) ->
            target.ask(Records.Action.FORGET, partition.partition(), offsetOf(failure)));
  }

  /** Runs each again, alone. Returns whether all have left the list. */
  public boolean retryFailed() {
    AtomicBoolean isEmptied = new AtomicBoolean(true);
    forEachFailed(
        (partition, failure) ->
            retry(partition, offsetOf(failure))
                .ifPresent(
                    error -> {
                      isEmptied.set(false);
                      notes.accept(
                          "Offset %d of partition %d stays listed: %s"
                              .formatted(offsetOf(failure), partition.partition(), error));
                    }));
    return isEmptied.get();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    kafka.close();
  }

  /** A poll cannot wait for answers too, so the two take turns while calls are under way. */
  private void step() throws InterruptedException {
    lanes.forEach(
        (partition, lane) -> {
          long fetchedEnd = lane.fetchedEnd();
          lane.advance(answers::release);
          if (lane.fetchedEnd() != fetchedEnd) {
            kafka.seek(partition, lane.fetchedEnd());
          }
          if (lane.isFull()) {
            kafka.pause(List.of(partition));
          } else {
            kafka.resume(List.of(partition));
          }
        });
    boolean isBusy = lanes.values().stream().anyMatch(Lane::isBusy);
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = kafka.poll(isBusy ? Duration.ZERO : IDLE_POLL);
    } catch (OffsetOutOfRangeException gone) {
      throw new UsageException(
          "Kafka lacks the consumer's next offsets, %s. If it has dropped them, --skip-lost goes on after them."
              .formatted(gone.offsetOutOfRangePartitions()),
          gone);
    }
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                lanes
                    .get(partition)
                    .add(
                        records.records(partition).stream().map(Pending::of).toList(),
                        next.offset()));
    if (isBusy && records.isEmpty()) {
      var _ = answers.tryAcquire(BUSY_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
    answers.drainPermits();
  }

  private void addLanes(TopicDescription described, boolean skipsLost) {
    if (!described.topicId().equals(first.topicId())) {
      throw new UsageException("The topic " + topic + " has been deleted, and made anew.");
    }
    for (int number = lanes.size(); number < described.partitions().size(); number++) {
      TopicPartition partition = new TopicPartition(topic, number);
      long oldest = kafka.beginningOffsets(List.of(partition)).get(partition);
      long offset = target.ask(Records.Action.BEGIN, number, oldest).offset();
      if (offset < oldest && skipsLost) {
        String error = "Kafka dropped the offsets up to " + (oldest - 1) + " before they ran";
        var _ =
            Target.await(
                target.send(Records.Action.SKIP, number, offset, oldest, List.of(), error));
        offset = target.ask(Records.Action.BEGIN, number, oldest).offset();
      }
      lanes.put(partition, new Lane(target, number, offset, notes));
      kafka.assign(lanes.keySet());
      kafka.seek(partition, offset);
    }
  }

  private void forEachFailed(BiConsumer<TopicPartition, JsonNode> visitor) {
    for (int number = 0; number < first.partitions().size(); number++) {
      JsonNode page = target.ask(Records.Action.LIST, number, 0).failures();
      while (!page.isEmpty()) {
        for (JsonNode failure : page) {
          visitor.accept(new TopicPartition(topic, number), failure);
        }
        long next = offsetOf(page.get(page.size() - 1)) + 1;
        page = target.ask(Records.Action.LIST, number, next).failures();
      }
    }
  }

  /** Returns why it has not run. */
  private Optional<String> retry(TopicPartition partition, long offset) {
    Pending record = fetch(partition, offset);
    if (record.error() != null) {
      return Optional.of(record.error());
    }
    int number = partition.partition();
    var answer = target.send(Records.Action.RETRY, number, offset, offset, List.of(record), null);
    return switch (Target.await(answer)) {
      case Target.Reached _ -> Optional.empty();
      case Target.Failed(String error) -> Optional.of(error);
      case Target.Unanswered(String reason, _) ->
          throw new UsageException("There was " + reason + ".");
    };
  }

  private Pending fetch(TopicPartition partition, long offset) {
    kafka.assign(List.of(partition));
    kafka.seek(partition, offset);
    try {
      while (kafka.position(partition) == offset
          && offset < kafka.endOffsets(List.of(partition)).get(partition)) {
        for (ConsumerRecord<byte[], byte[]> record : kafka.poll(IDLE_POLL)) {
          if (record.offset() == offset) {
            return Pending.of(record);
          }
        }
      }
    } catch (OffsetOutOfRangeException _) {
      // It is gone, as after a compaction.
    }
    return Pending.failed(offset, "Kafka no longer has it");
  }

  private KafkaFuture<TopicDescription> describe() {
    return admin.describeTopics(List.of(topic)).topicNameValues().get(topic);
  }

  private static TopicDescription await(KafkaFuture<TopicDescription> described)
      throws InterruptedException {
    try {
      return described.get();
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof KafkaException cause ? cause : new KafkaException(failed);
    }
  }

  private static long offsetOf(JsonNode failure) {
    return failure.path("offset").asLong();
  }
}
