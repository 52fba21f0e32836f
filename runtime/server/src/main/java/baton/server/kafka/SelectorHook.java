package baton.server.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.common.network.Selector;

/**
 * Meets each of Kafka's selectors before it has a connection. Kafka has no hook for that, and its
 * clients connect as soon as they are made. But each {@link Selector} registers a gauge from its
 * constructor, and reporters hear of that on the spot.
 */
public interface SelectorHook extends MetricsReporter {
  /** The gauge's group and tags say what the selector is for. */
  void made(Selector selector, MetricName gauge) throws ReflectiveOperationException;

  @Override
  default void metricChange(KafkaMetric metric) {
    if (!metric.metricName().name().equals("connection-count")) {
      return;
    }
    try {
      Object gauge = metric.measurable();
      if (gauge.getClass().getNestHost() == Selector.class) {
        made((Selector) Insides.follow(gauge, "arg$1"), metric.metricName());
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Kafka's selector has changed its insides", e);
    }
  }

  @Override
  default void init(List<KafkaMetric> metrics) {}

  @Override
  default void metricRemoval(KafkaMetric metric) {}

  @Override
  default void configure(Map<String, ?> settings) {}

  @Override
  default void close() {}
}
