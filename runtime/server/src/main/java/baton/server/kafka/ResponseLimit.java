package baton.server.kafka;

import java.lang.reflect.Field;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;

/**
 * Bounds the responses that Kafka's clients accept. They take the first four bytes of any answer
 * for its size, and allocate that much, so a TLS or HTTP server at a log node's old address would
 * exhaust the heap. With a bound they close the connection instead. Kafka has no such setting.
 */
public final class ResponseLimit implements SelectorHook {
  /** Kafka's own bound on a request. A fetch asks for half of that at most. */
  private static final int MAX_BYTES = 100 << 20;

  /** Bounds the clients that are made with these metrics from now on. */
  public static Metrics applyTo(Metrics metrics) {
    metrics.addReporter(new ResponseLimit());
    return metrics;
  }

  @Override
  public void made(Selector selector, MetricName gauge) throws ReflectiveOperationException {
    Field limit = Insides.field(selector, "maxReceiveSize");
    if (limit.getInt(selector) == NetworkReceive.UNLIMITED) {
      limit.setInt(selector, MAX_BYTES);
    }
  }
}
