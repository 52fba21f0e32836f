package baton.lognode;

import baton.server.kafka.SelectorHook;
import java.io.IOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.network.Selector;

/**
 * The connections that the broker has accepted. A proxy may hold an append of a worker that has
 * long gone, and deliver it after a purge. It can do so only over the same connection, so a purge
 * has them all closed. Clients that are alive connect again, and repeat what was under way.
 */
final class ClientConnections implements SelectorHook {
  private final Set<java.nio.channels.Selector> selectors = ConcurrentHashMap.newKeySet();

  @Override
  public void made(Selector selector, MetricName gauge) throws ReflectiveOperationException {
    if (gauge.group().equals("socket-server-metrics")
        && !LogNodeSettings.CONTROLLER_LISTENER.equals(gauge.tags().get("listener"))) {
      selectors.add(
          (java.nio.channels.Selector)
              RunningKafka.opened(Selector.class, "nioSelector").get(selector));
    }
  }

  /** Only Kafka's threads may close one, which they do once they read its end. */
  void closeAll() {
    for (var selector : selectors) {
      try {
        List.copyOf(selector.keys()).forEach(ClientConnections::endInput);
      } catch (ClosedSelectorException _) {
        selectors.remove(selector);
      }
    }
  }

  private static void endInput(SelectionKey key) {
    try {
      ((SocketChannel) key.channel()).shutdownInput();
    } catch (IOException _) {
      // It is closed already.
    }
  }
}
