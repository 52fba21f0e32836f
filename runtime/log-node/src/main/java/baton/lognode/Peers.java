package baton.lognode;

import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import baton.server.net.PeerTls;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the log nodes for their status. Lists are in the order of their IDs, with this node's.
 *
 * @param addresses those of the settings, until {@link AddressChanges} replaces one
 */
record Peers(
    LogNodeSettings settings,
    Optional<PeerTls> tls,
    StatusServer.Source own,
    List<Address> addresses) {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLL_MILLIS = 50;
  private static final int POLLS_BETWEEN_REMINDERS = 200;
  private static final long REMINDER_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int OWN_STATUS_TRIES = 600;
  static final int PATIENT_MILLIS = 2_000;

  Peers(LogNodeSettings settings, Optional<PeerTls> tls, StatusServer.Source own) {
    this(settings, tls, own, new CopyOnWriteArrayList<>(settings.nodes()));
  }

  Address addressOf(int node) {
    return addresses.get(node);
  }

  Address controller(int node) {
    return LogNodePorts.controller(addressOf(node));
  }

  Address statusServer(int node) {
    return LogNodePorts.status(addressOf(node));
  }

  /** Empty if it does not answer in time. With certificates, no stranger can answer for it. */
  Optional<NodeStatus> ask(int node, int timeoutMillis) {
    return ask(addressOf(node), timeoutMillis);
  }

  Optional<NodeStatus> ask(Address node, int timeoutMillis) {
    return tls.isPresent()
        ? StatusServer.askCertified(LogNodePorts.status(node), tls.get(), timeoutMillis)
        : StatusServer.ask(LogNodePorts.status(node), timeoutMillis).filter(NodeStatus::isWhole);
  }

  /** Without a handshake, for answers on which only time depends. They may not be whole. */
  Optional<NodeStatus> askQuickly(int node, int timeoutMillis) {
    return StatusServer.ask(statusServer(node), tls.isEmpty(), timeoutMillis, timeoutMillis);
  }

  /** Likewise, but a node whose host takes the connection is only slow, and is waited for. */
  Optional<NodeStatus> askIfReachable(int node, int connectMillis) {
    return StatusServer.ask(statusServer(node), tls.isEmpty(), connectMillis, PATIENT_MILLIS);
  }

  List<LogNodeHealth> healthOfOthers(int timeoutMillis) {
    return settings.others().stream()
        .map(node -> ask(node, timeoutMillis).map(NodeStatus::health).orElse(LogNodeHealth.ABSENT))
        .toList();
  }

  List<Optional<NodeStatus>> askAll(int timeoutMillis) throws IOException {
    List<Optional<NodeStatus>> nodes = new ArrayList<>();
    for (int node = 0; node < settings.nodes().size(); node++) {
      nodes.add(node == settings.self() ? Optional.of(ownStatus()) : ask(node, timeoutMillis));
    }
    return nodes;
  }

  /** While Kafka installs a snapshot of the controller's log, it deletes the files being read. */
  private NodeStatus ownStatus() throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return own.status();
      } catch (NoSuchFileException | KafkaException changing) {
        if (tries == OWN_STATUS_TRIES) {
          throw changing;
        }
        LockSupport.parkNanos(Duration.ofMillis(POLL_MILLIS).toNanos());
      }
    }
  }

  boolean refuses(int node, int timeoutMillis) {
    return StatusServer.refuses(statusServer(node), timeoutMillis);
  }

  /**
   * Asks until all answer in one round, or enough of them. Earlier answers do not count, since a
   * node may have come back on another disk after it answered.
   *
   * @return empty for those that have not answered
   */
  List<Optional<NodeStatus>> hearAll(Predicate<List<Optional<NodeStatus>>> areEnough)
      throws IOException, InterruptedException {
    for (long remindedNanos = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      List<Optional<NodeStatus>> heard = askAll(PATIENT_MILLIS);
      if (!heard.contains(Optional.empty()) || areEnough.test(heard)) {
        return heard;
      }
      if (System.nanoTime() - remindedNanos >= REMINDER_NANOS) {
        remindedNanos = System.nanoTime();
        remindOf(heard.indexOf(Optional.empty()));
      }
    }
  }

  NodeStatus hear(int node) throws InterruptedException {
    for (int polls = 1; ; polls++) {
      Optional<NodeStatus> answer = ask(node, PATIENT_MILLIS);
      if (answer.isPresent()) {
        return answer.get();
      }
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        remindOf(node);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void remindOf(int node) {
    LOG.warn(
        "Waiting for the log node at {}, which may know of writes that this disk lacks. Start"
            + " it, on an empty folder if need be, or restart this one after `baton trust-disk`.",
        addressOf(node));
  }
}
