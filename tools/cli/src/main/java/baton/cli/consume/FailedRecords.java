package baton.cli.consume;

import baton.Records;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** The consumer's list of the records that had no effect. */
final class FailedRecords {
  private static final Duration POLL = Duration.ofMillis(100);

  private final InputTopic topic;
  private final KafkaConsumer<byte[], byte[]> kafka;
  private final Target target;
  private final Consumer<String> notes;

  FailedRecords(
      InputTopic topic,
      KafkaConsumer<byte[], byte[]> kafka,
      Target target,
      Consumer<String> notes) {
    this.topic = topic;
    this.kafka = kafka;
    this.target = target;
    this.notes = notes;
  }

  void list(Consumer<JsonNode> lines) {
    for (TopicPartition partition : topic.partitions()) {
      for (JsonNode failure : failuresOf(partition, 0)) {
        ObjectNode line = JsonNodeFactory.instance.objectNode();
        lines.accept(line.put("partition", partition.partition()).setAll((ObjectNode) failure));
      }
    }
  }

  void forgetAll() {
    topic.partitions().forEach(partition -> forget(partition, 0, _ -> {}));
  }

  /** Takes off the failures from that offset on, since other records will have their offsets. */
  void forgetLost(TopicPartition partition, long fromOffset) {
    forget(
        partition,
        fromOffset,
        failure ->
            notes.accept(
                "Kafka has lost offset %d of partition %d, which had failed: %s"
                    .formatted(
                        offsetOf(failure), partition.partition(), failure.path("error").asText())));
  }

  /** Returns whether all have left the list. */
  boolean retryAll() throws InterruptedException {
    boolean isEmptied = true;
    for (TopicPartition partition : topic.partitions()) {
      for (JsonNode failure : failuresOf(partition, 0)) {
        Optional<String> error = retry(partition, offsetOf(failure));
        if (error.isPresent()) {
          isEmptied = false;
          notes.accept(
              "Offset %d of partition %d stays listed: %s"
                  .formatted(offsetOf(failure), partition.partition(), error.get()));
        }
      }
    }
    return isEmptied;
  }

  private void forget(TopicPartition partition, long fromOffset, Consumer<JsonNode> beforeEach) {
    for (JsonNode failure : failuresOf(partition, fromOffset)) {
      beforeEach.accept(failure);
      var _ = target.ask(Records.Action.FORGET, partition.partition(), offsetOf(failure));
    }
  }

  /** It asks for each page when the one before has been used. */
  private Iterable<JsonNode> failuresOf(TopicPartition partition, long fromOffset) {
    int number = partition.partition();
    Stream<JsonNode> pages =
        Stream.iterate(
            target.ask(Records.Action.LIST, number, fromOffset).failures(),
            page -> !page.isEmpty(),
            page -> {
              long next = offsetOf(page.get(page.size() - 1)) + 1;
              return target.ask(Records.Action.LIST, number, next).failures();
            });
    return () -> pages.flatMap(JsonNode::valueStream).iterator();
  }

  /** Returns why it has not run. */
  private Optional<String> retry(TopicPartition partition, long offset)
      throws InterruptedException {
    int number = partition.partition();
    Place consumed = target.ask(Records.Action.LIST, number, Long.MAX_VALUE).place();
    Pending record = fetch(partition, offset);
    topic.confirm();
    if (record.error() != null) {
      return Optional.of(record.error());
    } else if (offset >= endOfSharedHistory(partition, consumed)) {
      return Optional.of("Kafka has lost it, and given its offset to another record");
    }
    Place place = Place.at(offset);
    var answer = target.send(Records.Action.RETRY, number, place, place, List.of(record), null);
    return switch (Target.await(answer)) {
      case Target.Reached _ -> Optional.empty();
      case Target.Failed(String error) -> Optional.of(error);
      case Target.Unanswered(String reason, _) ->
          throw new UsageException("There was " + reason + ".");
    };
  }

  /** Below this offset, the records that Kafka has now are those that the consumer was given. */
  private long endOfSharedHistory(TopicPartition partition, Place consumed) {
    kafka.seek(partition, consumed.toPosition());
    try {
      return kafka.position(partition);
    } catch (LogTruncationException cut) {
      var divergence = cut.divergentOffsets().get(partition);
      return divergence == null ? 0 : divergence.offset();
    }
  }

  private Pending fetch(TopicPartition partition, long offset) {
    kafka.assign(List.of(partition));
    kafka.seek(partition, offset);
    try {
      while (kafka.position(partition) == offset
          && offset < kafka.endOffsets(List.of(partition)).get(partition)) {
        for (ConsumerRecord<byte[], byte[]> record : kafka.poll(POLL)) {
          if (record.offset() == offset) {
            return Pending.of(record);
          }
        }
      }
    } catch (OffsetOutOfRangeException _) {
      // It is gone, as after a compaction.
    }
    return Pending.failed(Place.at(offset), "Kafka no longer has it");
  }

  private static long offsetOf(JsonNode failure) {
    return failure.path("offset").asLong();
  }
}
