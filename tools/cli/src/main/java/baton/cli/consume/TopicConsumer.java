package baton.cli.consume;

import baton.client.BatonClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A workflow and the topic that it consumes, with the connections to both. */
public final class TopicConsumer implements AutoCloseable {
  /** These decide what runs, so no file may change them. It joins no group. */
  private static final Map<String, String> FIXED =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "5000");

  private final Consumer<String> notes;
  private final InputTopic topic;
  private final KafkaConsumer<byte[], byte[]> kafka;
  private final Target target;
  private final FailedRecords failed;

  /**
   * @param waitsForKafka whether to wait if no broker answers
   * @throws KafkaException if the brokers or the topic cannot be found
   */
  public TopicConsumer(
      Properties settings,
      String topicName,
      boolean waitsForKafka,
      BatonClient client,
      String className,
      String method,
      Consumer<String> notes)
      throws InterruptedException {
    this.notes = notes;
    Properties all = new Properties();
    all.putAll(settings);
    all.putAll(FIXED);
    topic = new InputTopic(settings, topicName, waitsForKafka, notes);
    try {
      kafka = new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    } catch (RuntimeException failure) {
      topic.close();
      throw failure;
    }
    target = new Target(client, className, method, topicName, topic.id());
    failed = new FailedRecords(topic, kafka, target, notes);
  }

  /**
   * @param stopsAtTheEnd whether to return once all that the topic now has is consumed
   * @param skipsLost whether to go on if Kafka has lost records
   */
  public void feed(boolean stopsAtTheEnd, boolean skipsLost) throws InterruptedException {
    TopicFeeder feeder = new TopicFeeder(topic, kafka, target, failed, skipsLost, notes);
    if (stopsAtTheEnd) {
      feeder.feedToTheEnd();
    } else {
      feeder.feedForEver();
    }
  }

  /** Gives each record that is listed as failed, with its partition, offset, time and error. */
  public void listFailed(Consumer<JsonNode> lines) {
    failed.list(lines);
  }

  public void forgetFailed() {
    failed.forgetAll();
  }

  /** Runs each again, alone. Returns whether all have left the list. */
  public boolean retryFailed() throws InterruptedException {
    return failed.retryAll();
  }

  @Override
  public void close() {
    topic.close();
    kafka.close();
  }
}
