package baton.cli.consume;

import baton.command.UsageException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * One topic, as opposed to a later one of its name. Kafka's consumer passes from one to the other
 * in silence, so what it gives counts only after {@link #confirm}.
 */
final class InputTopic implements AutoCloseable {
  /** It is short at first, since the broker that was asked may be frozen while others answer. */
  private static final int FIRST_TIMEOUT_MILLIS = 2_000;

  private static final int LONGEST_TIMEOUT_MILLIS = 60_000;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final String name;
  private final Consumer<String> notes;
  private final Admin admin;
  private TopicDescription description;

  /** Throws {@link KafkaException} if there is no such topic, or no answer and it may not wait. */
  InputTopic(Properties settings, String name, boolean waits, Consumer<String> notes)
      throws InterruptedException {
    this.name = name;
    this.notes = notes;
    admin = Admin.create(settings);
    try {
      while (description == null) {
        try {
          description = describe(new DescribeTopicsOptions());
        } catch (TimeoutException down) {
          if (!waits) {
            throw down;
          }
          pauseAfter(down);
        }
      }
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  String id() {
    return description.topicId().toString();
  }

  /** In the order of their numbers, as last confirmed. */
  List<TopicPartition> partitions() {
    return IntStream.range(0, description.partitions().size())
        .mapToObj(number -> new TopicPartition(name, number))
        .toList();
  }

  /** Waits until Kafka shows the topic, and throws {@link UsageException} if it is another. */
  void confirm() throws InterruptedException {
    for (int millis = FIRST_TIMEOUT_MILLIS;
        ;
        millis = Math.min(2 * millis, LONGEST_TIMEOUT_MILLIS)) {
      try {
        TopicDescription now = describe(new DescribeTopicsOptions().timeoutMs(millis));
        if (!now.topicId().equals(description.topicId())) {
          throw new UsageException("The topic " + name + " has been deleted, and made anew.");
        }
        // A broker that lags may not know the newest partitions.
        description = now.partitions().size() < description.partitions().size() ? description : now;
        return;
      } catch (RetriableException passing) {
        pauseAfter(passing);
      }
    }
  }

  /** Repeats a question to Kafka until there is an answer, and confirms that. */
  <T> T ask(Supplier<T> question) throws InterruptedException {
    while (true) {
      try {
        T answer = question.get();
        confirm();
        return answer;
      } catch (RetriableException passing) {
        pauseAfter(passing);
      }
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private void pauseAfter(RetriableException passing) throws InterruptedException {
    notes.accept("Kafka does not show the topic: " + passing.getMessage());
    Thread.sleep(RETRY_PAUSE);
  }

  private TopicDescription describe(DescribeTopicsOptions options) throws InterruptedException {
    try {
      return admin.describeTopics(List.of(name), options).topicNameValues().get(name).get();
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof KafkaException cause ? cause : new KafkaException(failed);
    }
  }
}
