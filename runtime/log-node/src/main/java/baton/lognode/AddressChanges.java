package baton.lognode;

import baton.server.kafka.status.AddressChange;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node start at a new address while its peers still have the old one in {@code --log}. It
 * tells each peer that looks for it elsewhere, for as long as it runs, so nothing is kept on a
 * disk.
 */
final class AddressChanges {
  static final int POLL_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);

  /** With certificates each question costs a handshake, so a peer that knows is asked seldom. */
  private static final long CERTIFIED_POLL_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<Integer, Long> informedNanos = new ConcurrentHashMap<>();
  private final Peers peers;
  private final int self;
  private final ReentrantLock deciding = new ReentrantLock();

  AddressChanges(Peers peers) {
    this.peers = peers;
    self = peers.settings().self();
  }

  /** Tells that peer where this node is, unless it knows. */
  void announceTo(int peer) {
    Address own = peers.addressOf(self);
    if (peers.tls().isPresent()
        && informedNanos.get(peer) instanceof Long then
        && System.nanoTime() - then < CERTIFIED_POLL_NANOS) {
      return;
    }
    Optional<NodeStatus> status = peers.ask(peer, Peers.PATIENT_MILLIS);
    if (status.isPresent() && !status.get().quorum().misplaces(self, own)) {
      informedNanos.put(peer, System.nanoTime());
    } else if (status.isPresent()) {
      try {
        StatusServer.request(
            LogNodePorts.status(peers.addressOf(peer)),
            peers.tls(),
            new AddressChange(self, own),
            3 * Peers.PATIENT_MILLIS);
      } catch (IOException failure) {
        LOG.debug("Log node {} will be told again", peer, failure);
      }
    }
  }

  /**
   * Adopts a peer's new address if that peer answers there and not at the old one, since two
   * processes must never act as one node. A request that finds another under way is dropped.
   */
  void consider(AddressChange change) throws IOException {
    int node = change.node();
    if (!peers.settings().others().contains(node) || !deciding.tryLock()) {
      return;
    }
    try {
      Address old = peers.addressOf(node);
      String ownLog = peers.own().status().clusterId();
      boolean hasMoved =
          peers.ask(old, Peers.PATIENT_MILLIS).stream().allMatch(there -> isAt(change, there))
              && peers
                  .ask(change.address(), Peers.PATIENT_MILLIS)
                  .filter(there -> isAt(change, there))
                  .map(NodeStatus::clusterId)
                  .filter(log -> log.isEmpty() || ownLog.isEmpty() || log.equals(ownLog))
                  .isPresent();
      if (hasMoved && !old.equals(change.address())) {
        peers.addresses().set(node, change.address());
        LOG.info("Log node {} has moved from {} to {}", node, old, change.address());
      }
    } finally {
      deciding.unlock();
    }
  }

  private boolean isAt(AddressChange change, NodeStatus status) {
    List<Address> theirs = status.quorum().addresses();
    return theirs.size() == peers.addresses().size()
        && theirs.get(change.node()).equals(change.address());
  }
}
