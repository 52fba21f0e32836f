package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The dates of the log's records, and the topic's settings that go with them. Kafka deletes a
 * segment once its latest date is older than the retention time, and begins one when a record's
 * date is {@code segment.ms} past that of the segment's first.
 *
 * <p>Every record has the same date, far in the future. So no retention time ever expires one, as
 * it would if they had true dates, since the code is needed for as long as the cluster lives. And
 * only a purge, which gives a later date, begins a segment by time.
 */
final class RecordDates {
  static final long USUAL_MILLIS = Instant.parse("9000-01-01T00:00:00Z").toEpochMilli();

  /** In the code's stream only the table of {@link CodeCopies} has it, so Kafka can find that. */
  static final long TABLE_MILLIS = USUAL_MILLIS + 1;

  private static final Logger LOG = LoggerFactory.getLogger(RecordDates.class);
  private static final long SEGMENT_MILLIS = 1_000;
  private static final String SEGMENT_TIME = "segment.ms";
  private static final String MAX_AHEAD = "message.timestamp.after.max.ms";
  private static final String OLDER_LIMIT = "message.timestamp.difference.max.ms";
  private static final String TYPE = "message.timestamp.type";
  private static final String UNLIMITED = Long.toString(Long.MAX_VALUE);

  /**
   * Kafka 3 takes the largest value for none, and then applies {@link #OLDER_LIMIT}. This is set
   * only where that limits anything, since 0.3.0 refuses such a topic.
   */
  private static final String ANY_LEAD = Long.toString(Long.MAX_VALUE - 1);

  /** Brokers learn of a new setting a moment after Kafka has accepted it. */
  private static final long SPREAD_MILLIS = 1_000;

  private RecordDates() {}

  static Map<String, String> settingsOfANewTopic() {
    return withSegmentTime(required(UNLIMITED), Long.toString(SEGMENT_MILLIS));
  }

  /** A Kafka before 3.6 lacks one of these settings, and by default takes any date. */
  static List<String> flaws(Config config) {
    return requiredOf(config).entrySet().stream()
        .filter(
            required ->
                config.get(required.getKey()) instanceof ConfigEntry entry
                    && !required.getValue().equals(entry.value())
                    && !ANY_LEAD.equals(entry.value()))
        .map(required -> required.getKey() + " must be " + required.getValue())
        .sorted()
        .toList();
  }

  /**
   * Gives these settings to a topic that an operator or an earlier release has made, if Kafka lets
   * it. Until {@link #resumeSegments} no segment begins by time, so that the records of 0.2, which
   * are dated 1970, come to share their segments with one of the usual date.
   *
   * @return whether it has changed the topic
   */
  static boolean adopt(Admin admin, KafkaSettings settings, Config config)
      throws ExecutionException, InterruptedException {
    if (!(config.get(MAX_AHEAD) instanceof ConfigEntry entry)) {
      return false;
    }
    boolean isIgnored = hasOlderLimit(config) && UNLIMITED.equals(entry.value());
    if (entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG && !isIgnored) {
      return false;
    }
    Map<String, String> required = requiredOf(config);
    try {
      alter(admin, settings, withSegmentTime(required, UNLIMITED));
      LOG.info("Set {} on {}", required, settings);
      return true;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RetriableException) {
        throw failure;
      }
      LOG.warn("Cannot set {} on {}: {}", required, settings, failure.getCause().getMessage());
      return false;
    }
  }

  static boolean areSegmentsHeld(Config config) {
    return config.get(SEGMENT_TIME).value().equals(UNLIMITED);
  }

  /** Lets a purge begin segments. Call it only once every stream has a record of the usual date. */
  static void resumeSegments(Admin admin, KafkaSettings settings, Config config)
      throws InterruptedException {
    if (Long.parseLong(config.get(SEGMENT_TIME).value()) > SEGMENT_MILLIS) {
      try {
        alter(admin, settings, Map.of(SEGMENT_TIME, Long.toString(SEGMENT_MILLIS)));
      } catch (ExecutionException failure) {
        throw new LogUnavailable(
            "A purge needs segment.ms=%d on %s: %s"
                .formatted(SEGMENT_MILLIS, settings, failure.getCause().getMessage()),
            failure);
      }
    }
  }

  /** A date that begins a new segment in every stream, whatever earlier purges have written. */
  static long ofNewSegments(Admin admin, KafkaSettings settings) throws InterruptedException {
    long latestMillis =
        find(admin, settings, OffsetSpec.maxTimestamp()).stream()
            .mapToLong(ListOffsetsResultInfo::timestamp)
            .reduce(USUAL_MILLIS, Math::max);
    return ofNewSegmentAfter(latestMillis);
  }

  /** Likewise in one partition, whose latest date that is. It is negative if there is none. */
  static long ofNewSegmentAfter(long latestMillis) {
    return Math.max(USUAL_MILLIS, latestMillis) + 2 * SEGMENT_MILLIS;
  }

  /**
   * For each stream, the offset of its first record of the usual date, or else its end. It is zero
   * if nothing lies before that. Kafka expires segments in order, so it stops at that record's.
   */
  static long[] expirableEnds(Admin admin, KafkaSettings settings) throws InterruptedException {
    // The ends come first, so that whatever lies before them is searched.
    var ends = find(admin, settings, OffsetSpec.latest());
    var lasting = find(admin, settings, OffsetSpec.forTimestamp(USUAL_MILLIS));
    var starts = find(admin, settings, OffsetSpec.earliest());
    return IntStream.range(0, Streams.COUNT)
        .mapToLong(
            stream -> {
              long end = (lasting.get(stream).offset() < 0 ? ends : lasting).get(stream).offset();
              return end > starts.get(stream).offset() ? end : 0;
            })
        .toArray();
  }

  /**
   * For each stream, the offset of its first record of that date or later. It is negative if there
   * is none.
   */
  static long[] firstOffsetsFrom(long dateMillis, Admin admin, KafkaSettings settings)
      throws InterruptedException {
    return find(admin, settings, OffsetSpec.forTimestamp(dateMillis)).stream()
        .mapToLong(ListOffsetsResultInfo::offset)
        .toArray();
  }

  /** Kafka's answer for the code's stream, which is negative if there is no such record. */
  static long findInCode(Admin admin, KafkaSettings settings, OffsetSpec wanted)
      throws InterruptedException {
    return find(admin, settings, wanted, IntStream.of(Streams.CODE)).getFirst().offset();
  }

  /** Returns Kafka's answer for each stream, in order. */
  private static List<ListOffsetsResultInfo> find(
      Admin admin, KafkaSettings settings, OffsetSpec wanted) throws InterruptedException {
    return find(admin, settings, wanted, IntStream.range(0, Streams.COUNT));
  }

  private static List<ListOffsetsResultInfo> find(
      Admin admin, KafkaSettings settings, OffsetSpec wanted, IntStream numbers)
      throws InterruptedException {
    List<TopicPartition> streams =
        numbers.mapToObj(stream -> new TopicPartition(settings.topic(), stream)).toList();
    try {
      var questions = streams.stream().collect(Collectors.toMap(stream -> stream, _ -> wanted));
      return streams.stream().map(admin.listOffsets(questions).all().get()::get).toList();
    } catch (ExecutionException failure) {
      throw new LogUnavailable("Cannot read the log's dates: " + failure.getMessage(), failure);
    }
  }

  private static boolean hasOlderLimit(Config config) {
    return config.get(OLDER_LIMIT) instanceof ConfigEntry entry && !UNLIMITED.equals(entry.value());
  }

  private static Map<String, String> requiredOf(Config config) {
    return required(hasOlderLimit(config) ? ANY_LEAD : UNLIMITED);
  }

  private static Map<String, String> required(String leadMillis) {
    return Map.of(MAX_AHEAD, leadMillis, TYPE, "CreateTime");
  }

  private static Map<String, String> withSegmentTime(Map<String, String> required, String millis) {
    Map<String, String> values = new HashMap<>(required);
    values.put(SEGMENT_TIME, millis);
    return values;
  }

  private static void alter(Admin admin, KafkaSettings settings, Map<String, String> values)
      throws ExecutionException, InterruptedException {
    List<AlterConfigOp> changes =
        values.entrySet().stream()
            .map(value -> new ConfigEntry(value.getKey(), value.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, settings.topic());
    admin.incrementalAlterConfigs(Map.of(topic, changes)).all().get();
    Thread.sleep(SPREAD_MILLIS);
  }
}
