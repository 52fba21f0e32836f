package baton.server.kafka;

import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that asks every broker about the log again and again, and keeps the {@link LogAddresses}
 * current. It runs in an idle process too, which must learn a new address while an old one still
 * answers.
 */
final class BrokerWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerWatch.class);
  private static final int PROBE_MILLIS = 250;
  private static final int PAUSE_MILLIS = 750;

  private final KafkaSettings settings;
  private final Consumer<List<Replicas>> heard;
  private final Thread thread;

  /** {@code heard} gets the streams after each probe, or none if no broker has answered. */
  BrokerWatch(KafkaSettings settings, Consumer<List<Replicas>> heard) {
    this.heard = heard;
    this.settings = settings;
    thread = Thread.ofPlatform().name("broker-watch").daemon().start(this::run);
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(PAUSE_MILLIS);
        try (BrokerConnections brokers = new BrokerConnections(settings, _ -> {})) {
          while (true) {
            // Connections advance only during a probe, so a pause could time them all out.
            Thread.sleep(probeAll(brokers) ? PAUSE_MILLIS : 0);
          }
        } catch (KafkaException failure) {
          LOG.debug("Cannot list the brokers: {}", failure.getMessage());
        }
      }
    } catch (InterruptedException closed) {
      // The thread ends.
    }
  }

  /** Returns whether all is well. */
  private boolean probeAll(BrokerConnections brokers) throws InterruptedException {
    BrokerConnections.ProbeResult result = brokers.probeAll(PROBE_MILLIS);
    List<String> reachable =
        brokers.known().stream()
            .filter(broker -> result.answered().contains(broker.id()))
            .map(LogAddresses::of)
            .toList();
    settings.addresses().learn(brokers.known());
    settings.addresses().reached(reachable);
    heard.accept(result.streams());
    return !result.streams().isEmpty()
        && result.streams().stream().allMatch(stream -> stream.leader() >= 0)
        && reachable.size() == brokers.known().size();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
