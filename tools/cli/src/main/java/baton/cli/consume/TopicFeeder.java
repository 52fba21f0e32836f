package baton.cli.consume;

import baton.Records;
import baton.command.UsageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Reads every partition of a topic, from the places that a consumer has stored. */
final class TopicFeeder {
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final long BUSY_POLL_MILLIS = 2;
  private static final long CHECK_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** For all lanes together. Calls that are under way hold some copies besides. */
  private static final long MAX_FETCHED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final InputTopic topic;
  private final KafkaConsumer<byte[], byte[]> kafka;
  private final Target target;
  private final FailedRecords failed;
  private final boolean skipsLost;
  private final Consumer<String> notes;
  private final Map<TopicPartition, Lane> lanes = new LinkedHashMap<>();
  private final Semaphore answers = new Semaphore(0);
  private long checkedAtNanos = System.nanoTime();
  private long checkCount;

  TopicFeeder(
      InputTopic topic,
      KafkaConsumer<byte[], byte[]> kafka,
      Target target,
      FailedRecords failed,
      boolean skipsLost,
      Consumer<String> notes) {
    this.topic = topic;
    this.kafka = kafka;
    this.target = target;
    this.failed = failed;
    this.skipsLost = skipsLost;
    this.notes = notes;
  }

  void feedForEver() throws InterruptedException {
    addLanes();
    while (true) {
      step();
    }
  }

  /** Returns once all that the topic now has is consumed. It does not wait for Baton to start. */
  void feedToTheEnd() throws InterruptedException {
    var _ = target.ask(Records.Action.LIST, 0, Long.MAX_VALUE);
    addLanes();
    Map<TopicPartition, Long> ends;
    do {
      ends = topic.ask(() -> kafka.endOffsets(lanes.keySet()));
      while (isBehind(ends)) {
        step();
      }
    } while (!arePlacesInKafka());
  }

  private boolean isBehind(Map<TopicPartition, Long> ends) {
    return ends.keySet().stream().anyMatch(each -> offsetOf(each) < ends.get(each));
  }

  /** A lane that begins at or beyond the end fetches nothing, so no poll has checked its place. */
  private boolean arePlacesInKafka() throws InterruptedException {
    Map<TopicPartition, Long> ends = topic.ask(() -> kafka.endOffsets(lanes.keySet()));
    try {
      for (TopicPartition partition : ends.keySet()) {
        // Kafka checks a place only if it knew the partition's leader at the seek, as it now does.
        kafka.seek(partition, lanes.get(partition).place().toPosition());
        var _ = kafka.position(partition);
        if (offsetOf(partition) > ends.get(partition)) {
          throw new OffsetOutOfRangeException(Map.of(partition, offsetOf(partition)));
        }
      }
      return true;
    } catch (OffsetOutOfRangeException lacking) {
      recoverFrom(lacking);
      return false;
    }
  }

  /** A poll cannot wait for answers too, so the two take turns while calls are under way. */
  private void step() throws InterruptedException {
    if (System.nanoTime() - checkedAtNanos > CHECK_NANOS) {
      topic.confirm();
      checkIdleLanes();
    }
    addLanes();
    boolean isFull =
        lanes.values().stream().mapToLong(Lane::fetchedBytes).sum() >= MAX_FETCHED_BYTES;
    for (var each : lanes.entrySet()) {
      advance(each.getKey());
      if (isFull || each.getValue().isFull()) {
        kafka.pause(List.of(each.getKey()));
      } else {
        kafka.resume(List.of(each.getKey()));
      }
    }
    boolean isBusy = lanes.values().stream().anyMatch(Lane::isBusy);
    try {
      if (!fetch(isBusy ? Duration.ZERO : IDLE_POLL) && isBusy) {
        var _ = answers.tryAcquire(BUSY_POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (OffsetOutOfRangeException lacking) {
      recoverFrom(lacking);
    }
    answers.drainPermits();
  }

  /** Returns whether any lane got further. */
  private boolean fetch(Duration patience) throws InterruptedException {
    ConsumerRecords<byte[], byte[]> records = kafka.poll(patience);
    if (records.nextOffsets().isEmpty()) {
      return false;
    }
    topic.confirm();
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                lanes
                    .get(partition)
                    .add(
                        records.records(partition).stream().map(Pending::of).toList(),
                        Place.of(next)));
    return true;
  }

  /**
   * One lane in turn asks under a new ID, since a new name changes the answer and takes no reply
   * away. A lane that finds a change has all the others ask anew.
   */
  private void checkIdleLanes() {
    new ArrayList<>(lanes.values()).get((int) (checkCount++ % lanes.size())).forgetQuery();
    lanes.values().forEach(Lane::checkPlaceIfIdle);
    checkedAtNanos = System.nanoTime();
  }

  private void advance(TopicPartition partition) throws InterruptedException {
    if (lanes.get(partition).advance(answers::release).orElse(null) instanceof Target.Reached at) {
      lanes.values().forEach(Lane::forgetQuery);
      goOnFrom(partition, at);
    }
  }

  private void addLanes() throws InterruptedException {
    List<TopicPartition> partitions = topic.partitions();
    if (partitions.size() > lanes.size()) {
      kafka.assign(partitions);
      for (TopicPartition partition : partitions.subList(lanes.size(), partitions.size())) {
        goOnFrom(partition, storedPlaceOf(partition));
      }
    }
  }

  /** A lane runs only what was fetched from its own place, so each other place gets a new one. */
  private void goOnFrom(TopicPartition partition, Target.Reached stored)
      throws InterruptedException {
    Place place = stored.hasBegun() ? stored.place() : begin(partition);
    lanes.put(partition, new Lane(target, partition.partition(), place, notes));
    kafka.seek(partition, place.toPosition());
  }

  /**
   * A new name begins every partition at its oldest record. It begins the first one last, so that
   * one stands for the topic: a partition that comes afterwards is owed all its records.
   */
  private Place begin(TopicPartition partition) throws InterruptedException {
    List<TopicPartition> partitions = topic.partitions();
    if (!storedPlaceOf(partitions.getFirst()).hasBegun()) {
      Map<TopicPartition, Long> oldest = topic.ask(() -> kafka.beginningOffsets(partitions));
      for (TopicPartition each : partitions.reversed()) {
        Place start = Place.at(oldest.get(each));
        var _ = await(Records.Action.BEGIN, each, start, start, null);
      }
    }
    return await(Records.Action.BEGIN, partition, Place.at(0), Place.at(0), null).place();
  }

  /** What was fetched runs first. Only a stored place that Kafka lacks is a loss. */
  private void recoverFrom(OffsetOutOfRangeException lacking) throws InterruptedException {
    for (var each : lacking.offsetOutOfRangePartitions().entrySet()) {
      TopicPartition partition = each.getKey();
      do {
        lanes.get(partition).awaitAnswer();
        advance(partition);
      } while (lanes.get(partition).isBusy());
      Place own = lanes.get(partition).place();
      Target.Reached stored = storedPlaceOf(partition);
      if (stored.hasBegun() && stored.place().mayBe(own) && own.offset() == each.getValue()) {
        OffsetAndMetadata divergence =
            lacking instanceof LogTruncationException cut
                ? cut.divergentOffsets().get(partition)
                : null;
        stored = passLoss(partition, stored.place(), divergence);
      }
      goOnFrom(partition, stored);
    }
  }

  /**
   * @param divergence where Kafka's history parts from the consumer's, or null if it does not say
   */
  private Target.Reached passLoss(
      TopicPartition partition, Place stored, OffsetAndMetadata divergence)
      throws InterruptedException {
    List<TopicPartition> one = List.of(partition);
    long oldest = topic.ask(() -> kafka.beginningOffsets(one)).get(partition);
    if (divergence == null && stored.offset() < oldest) {
      requireSkipsLost(
          "Kafka has dropped the offsets %d to %d of partition %d before they ran"
              .formatted(stored.offset(), oldest - 1, partition.partition()),
          "after them");
      String error = "Kafka dropped the offsets up to " + (oldest - 1) + " before they ran";
      return await(Records.Action.SKIP, partition, stored, Place.at(oldest), error);
    }
    long end = topic.ask(() -> kafka.endOffsets(one)).get(partition);
    Place next =
        divergence == null ? Place.at(Math.min(end, stored.offset())) : Place.of(divergence);
    requireSkipsLost(
        ("Kafka has lost the end of partition %d, which the consumer had run up to offset %d."
                + " Other records get the offsets from %d on%s")
            .formatted(
                partition.partition(),
                stored.offset() - 1,
                next.offset(),
                divergence == null ? ", and Kafka cannot tell whether earlier ones do too" : ""),
        "with those");
    failed.forgetLost(partition, next.offset());
    return await(Records.Action.RUN, partition, stored, next, null);
  }

  private void requireSkipsLost(String loss, String whereItGoesOn) {
    if (!skipsLost) {
      throw new UsageException("%s. --skip-lost goes on %s.".formatted(loss, whereItGoesOn));
    }
    notes.accept(loss + ".");
  }

  private Target.Reached storedPlaceOf(TopicPartition partition) {
    Place noFailures = Place.at(Long.MAX_VALUE);
    return await(Records.Action.LIST, partition, noFailures, noFailures, null);
  }

  private Target.Reached await(
      Records.Action action, TopicPartition partition, Place from, Place to, String error) {
    return target.insist(action, partition.partition(), from, to, error, notes);
  }

  private long offsetOf(TopicPartition partition) {
    return lanes.get(partition).place().offset();
  }
}
