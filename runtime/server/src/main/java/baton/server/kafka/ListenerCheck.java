package baton.server.kafka;

import baton.server.net.LocalUsers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selector;

/**
 * Keeps Kafka's clients, and those within a broker, from another user who has taken the loopback
 * port of a log node that is down. It cuts such a connection before its first byte.
 *
 * <p>Kafka has no hook for that, and its clients connect as soon as they are made. But each {@link
 * Selector} registers a gauge from its constructor, and reporters hear of that on the spot.
 */
public record ListenerCheck() implements MetricsReporter {
  /** Guards the clients that are made with these metrics from now on. */
  public static Metrics addTo(Metrics metrics) {
    if (!metrics.reporters().contains(new ListenerCheck())) {
      metrics.addReporter(new ListenerCheck());
    }
    return metrics;
  }

  @Override
  public void metricChange(KafkaMetric metric) {
    if (!metric.metricName().name().equals("connection-count")) {
      return;
    }
    try {
      Object gauge = metric.measurable();
      if (gauge.getClass().getNestHost() == Selector.class) {
        Selector selector = (Selector) Insides.follow(gauge, "arg$1");
        Insides.field(selector, "connected").set(selector, new NewConnections(selector));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Kafka's selector has changed its insides", e);
    }
  }

  /** The selector adds each connection that it has made to this list, and only then uses it. */
  private static final class NewConnections extends ArrayList<String> {
    private final transient Selector selector;

    NewConnections(Selector selector) {
      this.selector = selector;
    }

    @Override
    public boolean add(String id) {
      KafkaChannel channel = selector.channel(id);
      Socket socket = ((SocketChannel) channel.selectionKey().channel()).socket();
      if (asksForNoProof(channel)
          && !LocalUsers.trustsCallee(
              socket.getLocalSocketAddress(), socket.getRemoteSocketAddress())) {
        try { // Kafka then finds it broken, as if the node had died.
          socket.shutdownInput();
          socket.shutdownOutput();
        } catch (IOException broken) {
          throw new UncheckedIOException(broken);
        }
      }
      return super.add(id);
    }

    private static boolean asksForNoProof(KafkaChannel channel) {
      try {
        return Insides.follow(channel, "authenticator").getClass().getNestHost()
            == PlaintextChannelBuilder.class;
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("Kafka's channel has changed its insides", e);
      }
    }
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
