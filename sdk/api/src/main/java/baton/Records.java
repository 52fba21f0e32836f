package baton;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/**
 * Consecutive records of one partition of a Kafka topic. A static workflow that takes only this,
 * and returns what {@link #consume} gives, is a consumer, which {@code baton consume} feeds.
 *
 * <p>The components are for that command. A test makes one with {@link #of}.
 *
 * @param topicId tells the topic from an earlier one of its name
 * @param from the offset at which the sender takes the consumer to be
 * @param to the offset that follows the entries
 * @param error why the offsets are passed over, for {@link Action#SKIP}
 * @param fromEpoch Kafka's leader epoch at {@code from}, or null if it is unknown. It tells the
 *     offset from the same one after Kafka has lost the partition's end
 * @param toEpoch that at {@code to}
 * @param <V> what the JSON of a record's value is read as
 */
public record Records<V>(
    Action action,
    String topic,
    String topicId,
    int partition,
    long from,
    long to,
    List<Entry<V>> entries,
    String error,
    Integer fromEpoch,
    Integer toEpoch) {
  // The compiler copies these classes into each application that uses them. Stored state has the
  // names of the two indexes, and the components of a Failure.
  private static final String OFFSETS = "baton.offsets";
  private static final String FAILURES = "baton.failures";
  private static final int MAX_LISTED = 1_000;

  /** What the command asks for. */
  public enum Action {
    /** Puts a consumer that has not begun this partition at {@code from}. */
    BEGIN,
    /** Runs the entries, if the consumer is at {@code from}. */
    RUN,
    /** Lists {@code from} as failed and goes on to {@code to}, if the consumer is there. */
    SKIP,
    /** Runs those of the entries that are listed as failed, and takes them off the list. */
    RETRY,
    /** Takes {@code from} off the list. */
    FORGET,
    /** Changes nothing, and gives the first failures from {@code from} on. */
    LIST
  }

  /** One record. Its key and its value may be null. */
  public record Entry<V>(int partition, long offset, Instant time, String key, V value) {}

  /** A record that had no effect, and when that was found. */
  public record Failure(long offset, Instant time, String error) {}

  /**
   * Where a consumer is in one partition.
   *
   * @param topicId null until it has begun
   * @param offset of the next record
   * @param epoch Kafka's leader epoch at that offset, or null if it is unknown
   */
  public record Progress(String topicId, long offset, List<Failure> failures, Integer epoch) {
    /** With no epoch. */
    public Progress(String topicId, long offset, List<Failure> failures) {
      this(topicId, offset, failures, null);
    }
  }

  /** With no epochs. */
  public Records(
      Action action,
      String topic,
      String topicId,
      int partition,
      long from,
      long to,
      List<Entry<V>> entries,
      String error) {
    this(action, topic, topicId, partition, from, to, entries, error, null, null);
  }

  /** One record, for a test. Give them the offsets 0, 1 and so on. */
  public static <V> Records<V> of(long offset, String key, V value) {
    List<Entry<V>> one = List.of(new Entry<>(0, offset, Instant.EPOCH, key, value));
    return new Records<>(Action.RUN, "test", "test", 0, offset, offset + 1, one, null);
  }

  /**
   * Hands over each record that this consumer has not had, in order, and stores the next offset in
   * the same transaction. If the handler throws, let that end the workflow: the command then sends
   * fewer records at a time, until it can list the one that fails.
   *
   * @param name the offsets belong to it, so a new one begins the topic again
   */
  public Progress consume(String name, Consumer<Entry<V>> handler) {
    List<Object> group = List.of(name, topic, partition);
    Index<Object> place = Index.named(OFFSETS).of(group);
    Index<Failure> failures = Index.<Failure>named(FAILURES).of(group);
    String knownId = (String) place.find("topicId").orElse(null);
    long next = (Long) place.find("offset").orElse(action == Action.BEGIN ? from : 0L);
    Integer epoch = (Integer) place.find("epoch").orElse(null);
    if (knownId != null && (action == Action.BEGIN || !knownId.equals(topicId))) {
      return new Progress(knownId, next, List.of(), epoch);
    } else if (action == Action.LIST) {
      List<Failure> first = failures.between(from, null).page(null, MAX_LISTED).values();
      return new Progress(knownId, next, first, epoch);
    } else if (action == Action.FORGET) {
      failures.remove(from);
    } else if (action == Action.RETRY) {
      for (Entry<V> entry : entries) {
        if (failures.remove(entry.offset())) {
          handler.accept(entry);
        }
      }
    } else if (next == from && (epoch == null || fromEpoch == null || epoch.equals(fromEpoch))) {
      if (knownId == null) {
        place.put("topicId", topicId);
      }
      if (action == Action.SKIP) {
        failures.put(from, new Failure(from, Request.time(), error));
      }
      if (toEpoch == null) {
        place.remove("epoch");
      } else if (!toEpoch.equals(epoch)) {
        place.put("epoch", toEpoch);
      }
      run(handler, place);
      return new Progress(topicId, to, List.of(), toEpoch);
    }
    return new Progress(knownId, next, List.of(), epoch);
  }

  /** If a workflow catches the handler's exception, that record and those before it have run. */
  private void run(Consumer<Entry<V>> handler, Index<Object> place) {
    long next = from;
    try {
      for (Entry<V> entry : entries) {
        next = entry.offset() + 1;
        handler.accept(entry);
      }
      next = to;
    } finally {
      place.put("offset", next);
    }
  }
}
