package baton.server.kafka;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/**
 * Asks the log nodes how they are, for the console and for metrics. It has a thread and connections
 * only while somebody keeps looking.
 */
public final class LogNodeMonitor implements AutoCloseable {
  private static final int PROBE_MILLIS = 1_000;
  private static final long PAUSE_MILLIS = 2_000;

  /** Longer than the time between two scrapes. */
  private static final long INTEREST_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * One log node, as this worker sees it.
   *
   * @param address null if it has not been up since this worker began to look
   * @param hasCurrentCounts false unless a majority of the nodes answers, since it takes one to
   *     record that a stream has lost a replica or its leader
   */
  public record LogNode(
      int id,
      String address,
      boolean up,
      int streams,
      int streamsInSync,
      int streamsLed,
      boolean hasCurrentCounts) {}

  private final KafkaSettings settings;
  private volatile List<LogNode> latest = List.of();
  private long lookedNanos;
  private Thread thread;

  // Only the thread uses these.
  private final Map<Integer, String> addresses = new TreeMap<>();
  private List<Replicas> streams = List.of();

  LogNodeMonitor(KafkaSettings settings) {
    this.settings = settings;
  }

  /** Never blocks, so it is empty for the first second that anybody looks. */
  public synchronized List<LogNode> nodes() {
    lookedNanos = System.nanoTime();
    if (thread == null) {
      thread = Thread.ofPlatform().name("log-node-monitor").daemon().start(this::run);
    }
    return latest;
  }

  private void run() {
    try {
      while (!stopIfUnwanted()) {
        // A client forgets the nodes that are down, so a new one is needed once none answers.
        try (BrokerConnections brokers = new BrokerConnections(settings, _ -> {})) {
          while (probeAll(brokers) && isWanted()) {
            Thread.sleep(PAUSE_MILLIS);
          }
        } catch (KafkaException unreachable) {
          publish(_ -> false);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (InterruptedException closed) {
      // The thread ends.
    }
  }

  private synchronized boolean isWanted() {
    return System.nanoTime() - lookedNanos < INTEREST_NANOS;
  }

  private synchronized boolean stopIfUnwanted() {
    if (!isWanted()) {
      thread = null;
      latest = List.of();
    }
    return thread == null;
  }

  /** Returns whether any node knew the topic. */
  private boolean probeAll(BrokerConnections brokers) throws InterruptedException {
    BrokerConnections.ProbeResult probeResult = brokers.probeAll(PROBE_MILLIS);
    if (!probeResult.streams().isEmpty()) {
      streams = probeResult.streams();
    }
    for (Node node : brokers.known()) {
      addresses.put(node.id(), node.host() + ":" + node.port());
    }
    publish(probeResult.answered()::contains);
    return !probeResult.streams().isEmpty();
  }

  private void publish(Predicate<Integer> isUp) {
    List<Integer> ids =
        streams.stream().flatMap(stream -> stream.order().stream()).distinct().sorted().toList();
    boolean hasMajority = 2 * ids.stream().filter(isUp).count() > ids.size();
    latest =
        ids.stream()
            .map(
                id ->
                    new LogNode(
                        id,
                        addresses.get(id),
                        isUp.test(id),
                        count(stream -> stream.order().contains(id)),
                        count(stream -> stream.inSync().contains(id)),
                        count(stream -> stream.leader() == id),
                        hasMajority))
            .toList();
  }

  private int count(Predicate<Replicas> test) {
    return (int) streams.stream().filter(test).count();
  }

  @Override
  public synchronized void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }
}
