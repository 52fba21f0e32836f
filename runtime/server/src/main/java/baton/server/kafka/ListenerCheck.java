package baton.server.kafka;

import baton.server.net.LocalUsers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selector;

/**
 * Keeps Kafka's clients, and those within a broker, from another user who has taken the loopback
 * port of a log node that is down. It cuts such a connection before its first byte.
 */
public record ListenerCheck() implements SelectorHook {
  /** Guards the clients that are made with these metrics from now on. */
  public static Metrics addTo(Metrics metrics) {
    if (!metrics.reporters().contains(new ListenerCheck())) {
      metrics.addReporter(new ListenerCheck());
    }
    return metrics;
  }

  @Override
  public void made(Selector selector, MetricName gauge) throws ReflectiveOperationException {
    Insides.field(selector, "connected").set(selector, new NewConnections(selector));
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
}
