package baton.server.kafka;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * A process's one list of the log nodes' addresses, which {@link BrokerWatch} keeps current. Those
 * that the operator listed are only a beginning, since every node may be replaced while the process
 * runs. Safe for several threads.
 */
public final class LogAddresses {
  private final List<String> listed;
  private final Map<Integer, String> lastByBroker = new TreeMap<>();
  private List<String> reachable = List.of();
  private volatile int moveCount;

  /** Takes addresses with commas between them. */
  LogAddresses(String listed) {
    this.listed = Stream.of(listed.split(",")).map(String::strip).toList();
  }

  static String of(Node broker) {
    return Utils.formatAddress(broker.host(), broker.port());
  }

  /** Takes the brokers that are up. The others keep their addresses, since they may come back. */
  synchronized void learn(Collection<Node> brokers) {
    for (Node broker : brokers) {
      String before = lastByBroker.put(broker.id(), of(broker));
      if (before != null && !before.equals(of(broker))) {
        moveCount++;
      }
    }
  }

  /** Where that broker was when it was last seen. */
  synchronized Optional<Node> broker(int id) {
    return Optional.ofNullable(lastByBroker.get(id))
        .map(address -> new Node(id, Utils.getHost(address), Utils.getPort(address)));
  }

  /** Takes the addresses that have just answered. */
  synchronized void reached(Collection<String> addresses) {
    reachable = List.copyOf(addresses);
  }

  /** Rises whenever a broker is found at another address. */
  int moveCount() {
    return moveCount;
  }

  /** Every address at which a log node may be. */
  synchronized List<String> all() {
    return Stream.concat(listed.stream(), lastByBroker.values().stream()).distinct().toList();
  }

  /** One address for each log node, or empty until as many have been seen as were listed. */
  synchronized Optional<List<String>> current() {
    return lastByBroker.size() < listed.size()
        ? Optional.empty()
        : Optional.of(List.copyOf(lastByBroker.values()));
  }

  /**
   * A client tries one address after another, so it gets only those that answer. One alone could be
   * the next to fail, so then it gets all.
   */
  synchronized List<String> forNewClient() {
    return reachable.size() < 2 ? all() : reachable;
  }
}
