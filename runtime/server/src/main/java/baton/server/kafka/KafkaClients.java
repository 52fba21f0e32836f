package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaReader.FetchTimeout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;

/**
 * A worker's Kafka producers and consumers. Each finds out for itself that a broker is gone,
 * through timeouts that add up to seconds, so after a failover they are all closed and replaced
 * together. Safe for several threads.
 */
final class KafkaClients implements AutoCloseable {
  private static final int MAX_IDLE_READERS = 4;

  /**
   * A broker serves one request of a connection at a time, fsync and replication included. So a
   * manifest must not share one with the next batch, nor either with a snapshot.
   */
  private record Appenders(KafkaAppender control, KafkaAppender input, KafkaAppender bulk) {
    List<KafkaAppender> all() {
      return List.of(control, input, bulk);
    }
  }

  private final KafkaSettings settings;
  private final ReplicaClient replicas;
  private final Runnable late;
  private final Map<FetchTimeout, BlockingDeque<KafkaReader>> idleReaders =
      Map.of(
          FetchTimeout.USUAL,
          new LinkedBlockingDeque<>(MAX_IDLE_READERS),
          FetchTimeout.SLOW_LINK,
          new LinkedBlockingDeque<>(1),
          FetchTimeout.PEEK,
          new LinkedBlockingDeque<>(1));
  private final LinkSpeed link = new LinkSpeed();
  private final Set<KafkaReader> busyReaders = ConcurrentHashMap.newKeySet();
  private final Patience patience = new Patience();
  private final Appenders usual;
  private final Appenders patient;
  private volatile boolean closed;

  /** Runs {@code late} when a call is slow or has failed. */
  KafkaClients(KafkaSettings settings, ReplicaClient replicas, Runnable late) {
    this.replicas = replicas;
    this.settings = settings;
    this.late = late;
    usual = appenders(ProducerProfile.URGENT, ProducerProfile.BULK, late);
    patient =
        appenders(
            ProducerProfile.URGENT.patient(),
            ProducerProfile.BULK.patient(),
            () -> {
              patience.wasSlow();
              late.run();
            });
  }

  private Appenders appenders(ProducerProfile urgent, ProducerProfile bulk, Runnable slow) {
    return new Appenders(
        new KafkaAppender(settings, urgent, slow),
        new KafkaAppender(settings, urgent.lingering(), slow),
        new KafkaAppender(settings, bulk, slow));
  }

  Patience patience() {
    return patience;
  }

  KafkaAppender appenderFor(int stream) {
    Appenders appenders = patience.isNeeded() ? patient : usual;
    return stream == Streams.CONTROL
        ? appenders.control()
        : Streams.isReplayed(stream) ? appenders.input() : appenders.bulk();
  }

  /** The usual ones. The others connect only if they are needed. */
  List<KafkaAppender> appenders() {
    return usual.all();
  }

  /**
   * Reads records that may be large. Once that has failed, the link is taken to be slow. A broker
   * that is gone still ends the wait, since these clients are then replaced.
   */
  List<byte[]> read(int stream, long[] offsets) {
    long startNanos = System.nanoTime();
    try {
      return reading(reader -> reader.read(stream, offsets));
    } catch (LogUnavailable failure) {
      if (System.nanoTime() - startNanos > FetchTimeout.USUAL.requestMillis * 1_000_000L) {
        link.timedOut();
      }
      throw failure;
    }
  }

  List<byte[]> peek(int stream, long[] offsets) {
    return reading(FetchTimeout.PEEK, reader -> reader.read(stream, offsets));
  }

  /** If the usual timeout cuts a fetch short, the read is made again with a long one. */
  <T> T reading(Function<KafkaReader, T> read) {
    FetchTimeout timeout = link.timeout();
    try {
      return reading(timeout, read);
    } catch (LogUnavailable failure) {
      if (timeout == FetchTimeout.SLOW_LINK
          || !(failure.getCause() instanceof KafkaReader.SlowFetch)) {
        throw failure;
      }
      link.timedOut();
      return reading(FetchTimeout.SLOW_LINK, read);
    }
  }

  private <T> T reading(FetchTimeout timeout, Function<KafkaReader, T> read) {
    KafkaReader reader = idleReaders.get(timeout).pollFirst();
    boolean answered = false;
    try {
      reader = reader == null ? new KafkaReader(settings, replicas, timeout, link, late) : reader;
      busyReaders.add(reader);
      if (closed) {
        throw new LogUnavailable("The connections to the log were closed");
      }
      T result = read.apply(reader);
      answered = true;
      return result;
    } catch (KafkaException failure) {
      throw new LogUnavailable("Cannot read: " + failure.getMessage(), failure);
    } finally {
      if (!answered) {
        late.run();
      }
      if (reader != null) {
        release(reader, timeout, answered);
      }
    }
  }

  private void release(KafkaReader reader, FetchTimeout timeout, boolean isReusable) {
    busyReaders.remove(reader);
    if (!isReusable || !idleReaders.get(timeout).offerFirst(reader)) {
      reader.close();
    } else if (closed) {
      closeIdleReaders();
    }
  }

  private void closeIdleReaders() {
    for (BlockingDeque<KafkaReader> idle : idleReaders.values()) {
      for (KafkaReader reader; (reader = idle.pollFirst()) != null; ) {
        reader.close();
      }
    }
  }

  /** Calls that are under way fail at once. */
  @Override
  public void close() {
    closed = true;
    busyReaders.forEach(KafkaReader::abort);
    usual.all().forEach(KafkaAppender::close);
    patient.all().forEach(KafkaAppender::close);
    closeIdleReaders();
  }
}
