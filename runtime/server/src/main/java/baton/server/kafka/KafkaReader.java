package baton.server.kafka;

import baton.engine.cluster.port.Log.Entry;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Kafka consumer, with no group, used for reads at chosen offsets. One thread at a time. */
final class KafkaReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaReader.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LATE = Duration.ofMillis(100);

  /** More than the answers to a consumer's other requests take. */
  private static final int FLOWING_BYTES = 8 << 10;

  /** A fetch was cut short while its bytes were still coming, so another replica would not help. */
  static final class SlowFetch extends KafkaException {
    SlowFetch(String message) {
      super(message);
    }
  }

  /**
   * How long a fetch may take, and how long no byte may come. The bytes of one that times out are
   * thrown away.
   */
  enum FetchTimeout {
    /** A broker that has stopped answering costs little time. */
    USUAL(700, TIMEOUT, KafkaSettings.FETCH_BYTES),
    /** A record of a megabyte crosses even a slow and shared link. */
    SLOW_LINK(120_000, Duration.ofSeconds(10), KafkaSettings.FETCH_BYTES),
    /** Every worker peeks at once, so each gets one large record, or a few small ones. */
    PEEK(120_000, Duration.ofSeconds(10), 8 << 10);

    final int requestMillis;
    private final Duration silence;
    private final int fetchBytes;

    FetchTimeout(int requestMillis, Duration silence, int fetchBytes) {
      this.fetchBytes = fetchBytes;
      this.requestMillis = requestMillis;
      this.silence = silence;
    }
  }

  private final FetchTimeout timeout;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final List<TopicPartition> partitions;
  private final ReplicaClient replicas;
  private final Runnable late;
  private final LinkSpeed link;

  /** Whether the consumer is about to call an answer corrupt that only needs a second replica. */
  private boolean isUnchecked;

  /** Runs {@code late} when an answer is slow to come. */
  KafkaReader(
      KafkaSettings settings,
      ReplicaClient replicas,
      FetchTimeout timeout,
      LinkSpeed link,
      Runnable late) {
    this.link = link;
    this.timeout = timeout;
    this.replicas = replicas;
    this.late = late;
    consumer =
        new KafkaConsumer<>(
            settings.forConsumer(timeout.requestMillis, timeout.fetchBytes),
            new ByteArrayDeserializer(),
            (_, value) -> pauseAfter(value));
    BaseOffsets.guard(
        consumer,
        timeout.fetchBytes,
        /* needsCheck= */ timeout != FetchTimeout.PEEK,
        verdict -> isUnchecked = verdict == BaseOffsets.Verdict.UNCHECKED);
    partitions =
        IntStream.range(0, Streams.COUNT)
            .mapToObj(stream -> new TopicPartition(settings.topic(), stream))
            .toList();
  }

  List<byte[]> read(int stream, long[] offsets) {
    TopicPartition partition = turnTo(stream);
    List<byte[]> records = new ArrayList<>(offsets.length);
    while (records.size() < offsets.length) {
      long next = offsets[records.size()];
      List<Entry> entries;
      try {
        entries = recordsAt(partition, next);
      } catch (OffsetOutOfRangeException notOnTheLeader) {
        entries = replicas.fetch(stream, next);
      }
      for (Entry entry : entries) {
        while (records.size() < offsets.length && entry.offset() == offsets[records.size()]) {
          records.add(entry.bytes());
        }
      }
    }
    return records;
  }

  /** What {@link #visitFrom} visits after the last gap. */
  List<Entry> readFrom(int stream, long offset, long knownEnd) {
    List<Entry> entries = new ArrayList<>();
    visitFrom(
        stream,
        offset,
        knownEnd,
        entry -> {
          if (!entries.isEmpty() && entry.offset() != entries.getLast().offset() + 1) {
            entries.clear();
          }
          entries.add(entry);
        });
    return entries;
  }

  /** It skips what is trimmed meanwhile, and fails if the broker shows less than the known end. */
  void visitFrom(int stream, long offset, long knownEnd, Consumer<Entry> visitor) {
    long end = end(stream, knownEnd);
    TopicPartition partition = turnTo(stream);
    try {
      visitRange(partition, offset, end, visitor);
    } catch (OffsetOutOfRangeException trimmed) {
      long first = startOf(partition);
      // The trim may have gone past the end that was read before it.
      visitRange(partition, Math.max(offset, first), Math.max(end, endOf(partition)), visitor);
    }
  }

  /** Fails if the broker shows less than the known end. */
  long end(int stream, long knownEnd) {
    TopicPartition partition = turnTo(stream);
    long end = endOf(partition);
    if (end < knownEnd) {
      throw new LogUnavailable(
          "A log node ends %s at offset %d, although it has reached %d"
              .formatted(partition, end, knownEnd));
    }
    return end;
  }

  /** Empty if that record has been trimmed. */
  Optional<byte[]> find(int stream, long offset) {
    return isTrimmed(stream, offset)
        ? Optional.empty()
        : Optional.of(read(stream, new long[] {offset}).getFirst());
  }

  boolean isTrimmed(int stream, long offset) {
    return offset < startOf(turnTo(stream));
  }

  private long startOf(TopicPartition partition) {
    return consumer.beginningOffsets(List.of(partition), TIMEOUT).get(partition);
  }

  private long endOf(TopicPartition partition) {
    try {
      return consumer.endOffsets(List.of(partition), LATE).get(partition);
    } catch (TimeoutException notYet) {
      late.run();
      return consumer.endOffsets(List.of(partition), TIMEOUT.minus(LATE)).get(partition);
    }
  }

  private void visitRange(TopicPartition partition, long from, long end, Consumer<Entry> visitor) {
    for (long next = from; next < end; ) {
      List<Entry> some = recordsAt(partition, next);
      some.forEach(visitor);
      next = some.getLast().offset() + 1;
    }
  }

  /**
   * At least the record at that offset, and those after it up to any gap. Streams have no gaps, so
   * if the leader skips that record or cannot give it, its files are damaged and a follower must.
   */
  private List<Entry> recordsAt(TopicPartition partition, long offset) {
    consumer.seek(partition, offset);
    consumer.resume(List.of(partition));
    List<Entry> entries = new ArrayList<>();
    long beganMillis = MonotonicTime.INSTANCE.hiResClockMs();
    try {
      for (ConsumerRecord<byte[], byte[]> record : poll()) {
        if (record.offset() == offset + entries.size()) {
          entries.add(new Entry(record.offset(), record.value()));
        }
      }
    } catch (OffsetOutOfRangeException
        | SlowFetch
        | WakeupException
        | InterruptException notDamage) {
      throw notDamage;
    } catch (KafkaException damaged) {
      if (!isUnchecked) {
        LOG.warn("Cannot read {} from its leader: {}", partition, damaged.getMessage());
      }
    } finally {
      isUnchecked = false;
    }
    link.fetched(
        entries.stream().mapToLong(entry -> entry.bytes().length).sum(),
        MonotonicTime.INSTANCE.hiResClockMs() - beganMillis);
    return entries.isEmpty() ? replicas.fetch(partition.partition(), offset) : entries;
  }

  /**
   * A poll that has records asks for the next ones before it returns, unless its stream is paused.
   * Most reads do not want those, and they would double the log nodes' traffic. Only the
   * deserializer runs early enough to pause it.
   */
  private byte[] pauseAfter(byte[] value) {
    consumer.pause(consumer.assignment());
    return value;
  }

  /** Connects to the leader of every stream. */
  void warmUp() {
    consumer.endOffsets(partitions, TIMEOUT);
  }

  private TopicPartition turnTo(int stream) {
    consumer.assign(List.of(partitions.get(stream)));
    return partitions.get(stream);
  }

  /** Empty after a silence. It never waits for the same fetch to be made again. */
  private ConsumerRecords<byte[], byte[]> poll() {
    long beganMillis = MonotonicTime.INSTANCE.hiResClockMs();
    long heardMillis = beganMillis;
    ConsumerRecords<byte[], byte[]> records = consumer.poll(LATE);
    if (!records.isEmpty()) {
      return records;
    }
    late.run();
    double received = receivedBytes();
    while ((records = consumer.poll(LATE)).isEmpty()) {
      long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
      if (receivedBytes() - received >= FLOWING_BYTES) {
        received = receivedBytes();
        heardMillis = nowMillis;
      }
      if (heardMillis > beganMillis && nowMillis - beganMillis >= timeout.requestMillis) {
        throw new SlowFetch("a fetch takes over " + timeout.requestMillis + " ms");
      } else if (nowMillis - heardMillis >= timeout.silence.toMillis()) {
        break;
      }
    }
    return records;
  }

  /** Kafka counts these as they come, and not only once an answer is whole. */
  private double receivedBytes() {
    return consumer.metrics().entrySet().stream()
        .filter(metric -> metric.getKey().name().equals("incoming-byte-total"))
        .filter(metric -> metric.getKey().group().equals("consumer-metrics"))
        .mapToDouble(metric -> (Double) metric.getValue().metricValue())
        .sum();
  }

  /** Makes the present or the next call fail. Any thread may call it. */
  void abort() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
