package baton.server.kafka;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that probes every broker while calls to the log are slow. It gives the results to {@link
 * LeaderReassignment}, which moves streams away from a broker that this worker cannot reach, and to
 * {@link FailoverDetector}. It is idle while the log is prompt.
 */
final class BrokerProber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerProber.class);

  private final KafkaSettings settings;
  private final LeaderReassignment reassignment = new LeaderReassignment();
  private final FailoverDetector failoverDetector = new FailoverDetector();
  private final Consumer<Set<String>> failedOver;
  private final Semaphore alarms = new Semaphore(0);
  private final Thread thread;
  private volatile IntSupplier workerCount = () -> 1;

  /** After a failover, {@code failedOver} gets the addresses of the brokers that are left. */
  BrokerProber(KafkaSettings settings, Consumer<Set<String>> failedOver) {
    this.failedOver = failedOver;
    this.settings = settings;
    thread = Thread.ofPlatform().name("broker-prober").daemon().start(this::run);
  }

  void countWorkersWith(IntSupplier workerCount) {
    this.workerCount = workerCount;
  }

  /** Says that the log is late. Any thread may call it. */
  void alarm() {
    if (alarms.availablePermits() == 0) {
      alarms.release();
    }
  }

  private void run() {
    try {
      while (true) {
        alarms.acquire();
        try (BrokerConnections brokers = new BrokerConnections(settings, this::heard)) {
          do {
            probeAll(brokers);
          } while (alarms.drainPermits() > 0 || reassignment.isWatching());
        } catch (KafkaException failure) {
          LOG.warn("Cannot tell which log nodes answer: {}", failure.getMessage());
        }
      }
    } catch (InterruptedException closed) {
      // The thread ends.
    }
  }

  private void probeAll(BrokerConnections brokers) throws InterruptedException {
    BrokerConnections.ProbeResult probeResult = brokers.probeAll(LeaderReassignment.PROBE_MILLIS);
    if (probeResult.streams().isEmpty()) {
      return;
    }
    LeaderReassignment.Move move =
        reassignment.after(probeResult.answered(), probeResult.streams(), workerCount.getAsInt());
    if (move.orders().isEmpty() || !brokers.reorder(move.orders())) {
      return;
    }
    reassignment.made(move);
    if (move.avoided().isEmpty()) {
      LOG.info("Every log node answers again, and is asked to lead its share");
    } else {
      LOG.warn("Log node {} does not answer; the others are asked to lead", move.avoided());
    }
  }

  private void heard(BrokerConnections.View view) {
    Map<Integer, String> reachable = new TreeMap<>();
    for (Node broker : view.brokers()) {
      if (!reassignment.isSilent(broker.id())) {
        reachable.put(broker.id(), Utils.formatAddress(broker.host(), broker.port()));
      }
    }
    if (failoverDetector.isNew(view.epochSum(), view.streams(), reachable.keySet())) {
      failedOver.accept(new TreeSet<>(reachable.values()));
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
