package baton.lognode;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.common.utils.internals.Exit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a step half-way through Kafka's start, which has no hook for that. But the starting thread
 * adds metrics all along, and each of those is reported to us on the spot.
 */
final class StartHook implements MetricsReporter {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);

  private final Thread starter = Thread.currentThread();
  private final BooleanSupplier isTime;
  private final Watches.Work step;
  private boolean begun;

  /** Records depend on the step, so the node halts if it fails, or its time never comes. */
  StartHook(BooleanSupplier isTime, Watches.Work step) {
    this.isTime = isTime;
    this.step = step;
  }

  void during(Runnable start, Metrics metrics) {
    metrics.addReporter(this);
    start.run();
    metrics.removeReporter(this);
    if (!begun) {
      halt(new IllegalStateException("Kafka has started without it."));
    }
  }

  @Override
  public void metricChange(KafkaMetric metric) {
    if (Thread.currentThread().equals(starter) && !begun && isTime.getAsBoolean()) {
      begun = true;
      try {
        step.run();
      } catch (Exception | LinkageError failure) {
        halt(failure); // Kafka would only log an exception from here, and go on.
      }
    }
  }

  private static void halt(Throwable failure) {
    LOG.error("This node stops, because it cannot guard its records", failure);
    Exit.halt(1);
  }

  @Override
  public void init(List<KafkaMetric> metrics) {}

  @Override
  public void metricRemoval(KafkaMetric metric) {}

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
