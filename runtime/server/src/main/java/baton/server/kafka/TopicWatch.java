package baton.server.kafka;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the topic's settings and replicas again and again, since they can be changed under a
 * running worker. While they could lose a write, nothing is appended, and so nothing is
 * acknowledged. These calls also show when the admin client has lost its brokers.
 */
final class TopicWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicWatch.class);
  private static final int POLL_MILLIS = 2_000;

  private final KafkaSettings settings;
  private final RenewableClient<Admin> admin;
  private final Thread thread;
  private volatile List<String> flaws = List.of();
  private volatile boolean appending;

  /** That of the topic to which this process began to append. Null until it is known. */
  private final AtomicReference<Uuid> firstId = new AtomicReference<>();

  TopicWatch(KafkaSettings settings, RenewableClient<Admin> admin) {
    this.settings = settings;
    this.admin = admin;
    thread = Thread.ofPlatform().name("topic-watch").daemon().start(this::run);
  }

  /** Call it before each append. The first call begins the checks, which readers do not need. */
  void requireSafe() {
    appending = true;
    List<String> known = flaws;
    if (!known.isEmpty()) {
      throw new LogUnavailable(Topic.refusal(settings, known));
    }
  }

  /**
   * Blocks. Call it just before a trim. Kafka takes that by the topic's name, which a restore may
   * have given to another log while this process was paused.
   */
  void requireSameTopic() throws ExecutionException, InterruptedException {
    if (!describe().topicId().equals(firstId.get())) {
      throw new FatalException(
          "The topic %s has been replaced since this process began to write to it. Start it again."
              .formatted(settings.topic()));
    }
  }

  private TopicDescription describe() throws ExecutionException, InterruptedException {
    TopicDescription topic = Topic.describe(admin.get(), settings);
    firstId.compareAndSet(null, topic.topicId());
    return topic;
  }

  private void run() {
    try {
      for (; ; Thread.sleep(POLL_MILLIS)) {
        if (appending) {
          check();
        }
      }
    } catch (InterruptedException closed) {
      // The thread ends.
    }
  }

  /** Without an answer the last one stands, so a failover delays no append. */
  private void check() throws InterruptedException {
    try {
      List<String> found = Topic.flaws(describe(), Topic.configOf(admin.get(), settings));
      admin.succeeded();
      if (found.equals(flaws)) {
        return;
      }
      flaws = found;
      if (found.isEmpty()) {
        LOG.info("The settings of {} are safe again", settings);
      } else {
        LOG.error("{} This worker goes on once that is mended.", Topic.refusal(settings, found));
      }
    } catch (ExecutionException | KafkaException | LogUnavailable failure) {
      admin.failed();
      LOG.debug("Cannot read the topic's settings: {}", failure.getMessage());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
