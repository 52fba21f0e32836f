package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Appends through one Kafka producer at a time. Safe for several threads. */
final class KafkaAppender implements AutoCloseable {
  private final KafkaSettings settings;
  private final ProducerProfile profile;
  private final Runnable late;
  private final RenewableClient<Producer<byte[], byte[]>> producers;

  /** Runs {@code late} when an append is slow, or has failed. */
  KafkaAppender(KafkaSettings settings, ProducerProfile profile, Runnable late) {
    this.settings = settings;
    this.profile = profile;
    this.late = late;
    var bytes = new ByteArraySerializer();
    producers =
        new RenewableClient<>(
            settings.addresses(),
            MonotonicTime.INSTANCE::hiResClockMs,
            () ->
                AbortiveClose.applyTo(
                    new KafkaProducer<>(settings.forProducer(profile), bytes, bytes)),
            Producer::close);
  }

  long[] append(int stream, List<byte[]> records) {
    return append(stream, records, RecordDates.USUAL_MILLIS);
  }

  long[] append(int stream, List<byte[]> records, long timeMillis) {
    try {
      Producer<byte[], byte[]> producer = producer(); // Only one keeps the records in order.
      List<Future<RecordMetadata>> sent = new ArrayList<>(records.size());
      for (byte[] record : records) {
        sent.add(
            send(
                producer,
                new ProducerRecord<>(settings.topic(), stream, timeMillis, null, record)));
        if (sent.getLast().isDone()) {
          sent.getLast().get(); // Sending blocks before it fails, so do not wait for each in turn.
        }
      }
      long[] offsets = new long[sent.size()];
      for (int i = 0; i < offsets.length; i++) {
        offsets[i] = await(sent.get(i)).offset();
      }
      producers.succeeded();
      return offsets;
    } catch (ExecutionException | KafkaException failure) {
      producers.failed();
      late.run();
      throw new LogUnavailable("Cannot append: " + failure.getMessage(), failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new LogUnavailable("Interrupted", interrupted);
    }
  }

  private Future<RecordMetadata> send(
      Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record) {
    try {
      return producer.send(record);
    } catch (IllegalStateException refused) {
      throw producers.isCurrent(producer)
          ? refused
          : new LogUnavailable("The producer was closed", refused);
    }
  }

  private RecordMetadata await(Future<RecordMetadata> sent)
      throws ExecutionException, InterruptedException {
    try {
      return sent.get(profile.lateMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException notYet) {
      late.run();
      return sent.get();
    }
  }

  /** Connects and learns the leaders now, so that the first append is as quick as the others. */
  void warmUp() {
    producer().partitionsFor(settings.topic());
  }

  Producer<byte[], byte[]> producer() {
    return producers.get();
  }

  @Override
  public void close() {
    producers.close();
  }
}
