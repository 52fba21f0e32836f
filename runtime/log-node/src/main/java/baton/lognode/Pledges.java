package baton.lognode;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.RaftPosition;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other two nodes. While one of them is down, it exchanges a {@link Pledge} with the
 * other, so that either can restart. No record depends on whether a node is rightly taken for down.
 * Other logs than those of three nodes have none: see {@link RejoinCheck#areEnoughServingWithout}.
 */
final class Pledges {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLL_MILLIS = 100;
  private static final int ASK_MILLIS = 500;
  private static final long REMINDER_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int STOP_MILLIS = 5_000;

  /**
   * A node that is only cut off or frozen could replace either of the others at once, and a pledge
   * prevents that. So silence counts only once it looks like the loss of a machine. A node that has
   * died must hear both others anyway. Tests shorten this.
   */
  private static final long SILENCE_NANOS =
      Duration.ofSeconds(Long.getLong("baton.logNodeSilenceSeconds", 60)).toNanos();

  /** A tentative pledge prevents nothing, so this only keeps one from being given all the time. */
  private static final long BRIEF_SILENCE_NANOS = Duration.ofMillis(500).toNanos();

  private final int self;
  private final Peers peers;
  private final RaftFilter filter;
  private final PledgeMarker marker;
  private final Supplier<Optional<RaftPosition>> position;
  private final SecureRandom serials = new SecureRandom();
  private final Map<Integer, HeldPledge> held = new HashMap<>();
  private final Map<Integer, NodeStatus> latest = new HashMap<>();
  private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
  private final Map<Integer, IdleConnection> connections = new ConcurrentHashMap<>();
  private final Map<Integer, Long> answeredNanos = new ConcurrentHashMap<>();
  private final Set<Integer> missing;
  private final boolean isEnabled;
  private Pledge pledge;
  private boolean isRecalling;
  private long changedNanos = System.nanoTime();
  private volatile int holderAtStop = PledgeStatus.NOBODY;
  private volatile Optional<PledgeStatus> status = Optional.empty();

  /**
   * @param position empty until this node's controller runs
   */
  Pledges(Peers peers, RaftFilter filter, Supplier<Optional<RaftPosition>> position) {
    this.peers = peers;
    this.filter = filter;
    this.position = position;
    self = peers.settings().self();
    marker = PledgeMarker.of(peers.settings());
    isEnabled = peers.settings().nodes().size() == Pledge.NODE_COUNT;
    missing = new HashSet<>(peers.settings().others());
    pledge = Pledge.atStart(self, serials.nextLong());
    publish();
  }

  /** Call it once the folder is locked, and before the node answers anybody. */
  synchronized void takeOverFromLastRun() {
    marker.take().ifPresent(kept -> pledge = Pledge.atStart(self, Pledge.serialAfterKept(kept)));
    publish();
  }

  void start() {
    if (isEnabled) {
      for (int peer : peers.settings().others()) {
        Watches.repeated("pledges-" + peer, POLL_MILLIS, () -> poll(peer));
      }
    }
  }

  /** Read it before the position and the election that go with it. */
  Optional<PledgeStatus> status() {
    return status;
  }

  synchronized void admitted(RaftPosition mark) {
    pledge = pledge.admitted(mark, serials.nextLong());
    publish();
  }

  synchronized void admittedBy(int peer, RaftPosition mark) {
    pledge = pledge.admittedBy(peer, mark, serials.nextLong());
    publish();
  }

  synchronized void trusted() {
    pledge = pledge.trusted(serials.nextLong());
    publish();
  }

  /**
   * Call it while the controller still runs. If just one peer answers, this node gives it a pledge
   * without waiting out the other's silence. That costs nothing, since it is about to go anyway.
   */
  void prepareToStop() {
    if (!isEnabled || position.get().isEmpty()) {
      return;
    }
    List<Integer> answering =
        peers.settings().others().stream()
            .filter(peer -> peers.askIfReachable(peer, ASK_MILLIS).isPresent())
            .toList();
    if (answering.size() != 1) {
      return;
    }
    holderAtStop = answering.getFirst();
    long sinceNanos = System.nanoTime();
    while (System.nanoTime() - sinceNanos < Duration.ofMillis(STOP_MILLIS).toNanos()
        && peers.askIfReachable(holderAtStop, ASK_MILLIS).filter(this::isYetToHold).isPresent()) {
      LockSupport.parkNanos(Duration.ofMillis(POLL_MILLIS).toNanos());
    }
  }

  private boolean isYetToHold(NodeStatus peer) {
    return peer.serving()
        && peer.pledge().filter(theirs -> !theirs.receiptFor(self).held()).isPresent();
  }

  /** One thread for each peer, so that its answers are taken in order. */
  void poll(int peer) throws IOException, InterruptedException {
    IdleConnection connection = connections.computeIfAbsent(peer, _ -> new IdleConnection());
    long askedNanos = System.nanoTime();
    boolean isAlive = filter.takeSignOfLife(peer);
    Optional<NodeStatus> answer = peers.askIfReachable(peer, ASK_MILLIS);
    if (answer.isPresent()) {
      answeredNanos.put(peer, System.nanoTime());
    }
    if (answer.filter(NodeStatus::running).isPresent()) {
      connection.renew(peers.controller(peer));
    }
    if (answer.isPresent() && peers.tls().isPresent()) {
      if (isNothingNew(peer, answer.get())) {
        return; // That saves a handshake, and a stranger gains nothing by it.
      }
      answer = peers.ask(peer, Peers.PATIENT_MILLIS);
    }
    if (answer.isPresent()) {
      heard(peer, answer.get());
    } else if (isAlive) {
      found(peer); // Only its status port fails. To ignore it would leave its broker in the dark.
    } else if (!isMissing(peer)) {
      missed(peer, askedNanos, !connection.isOpen() && peers.refuses(peer, ASK_MILLIS));
    }
  }

  private synchronized boolean isNothingNew(int peer, NodeStatus answer) {
    return missing.isEmpty()
        && silentSinceNanos.isEmpty()
        && pledge.ignored().isEmpty()
        && holderAtStop == PledgeStatus.NOBODY
        && !isBrieflySilent(pledge.besides(peer))
        && !pledge.isTentative()
        && answer.pledge().filter(theirs -> theirs.isGivenTo(self)).isEmpty()
        && latest.containsKey(peer)
        && answer.pledge().equals(latest.get(peer).pledge());
  }

  private synchronized boolean isMissing(int peer) {
    return missing.contains(peer);
  }

  private synchronized void missed(int peer, long askedNanos, boolean hasDied) {
    long sinceNanos = silentSinceNanos.computeIfAbsent(peer, _ -> askedNanos);
    if (hasDied || System.nanoTime() - sinceNanos >= SILENCE_NANOS) {
      missing.add(peer);
      latest.remove(peer);
      publish();
    }
  }

  private synchronized void found(int peer) {
    latest.remove(peer);
    missing.remove(peer);
    silentSinceNanos.remove(peer);
    publish();
  }

  private synchronized void heard(int peer, NodeStatus answer) throws InterruptedException {
    latest.put(peer, answer);
    missing.remove(peer);
    silentSinceNanos.remove(peer);
    Optional<RaftPosition> own = position.get();
    HeldPledge before = held.getOrDefault(peer, HeldPledge.NONE);
    HeldPledge after = before.heard(self, answer, own.filter(at -> at.reaches(pledge.mark())));
    held.put(peer, after);
    if (after.receipt().held() && !before.receipt().held()) {
      LOG.info("Log node {} is down; this node can now vouch for {}", pledge.besides(peer), peer);
    }
    pledge = pledge.heard(peer, answer);
    if (isRecalling && pledge.ignored().isEmpty()) {
      isRecalling = false;
      LOG.info("Log node {} has its pledge back, and works with both others again", self);
    }
    if (own.isPresent()) {
      reconsider(peer, own.get());
      reconsiderTentative(peer, own.get());
    }
    publish();
  }

  private void reconsider(int peer, RaftPosition own) throws InterruptedException {
    int holder = pledge.holder();
    if (holder >= 0) {
      int third = pledge.besides(holder);
      RaftPosition theirs =
          latest.containsKey(third) ? latest.get(third).position() : RaftPosition.NONE;
      if (latest.containsKey(third) && latest.containsKey(holder)) {
        pledge = pledge.loweredTo(List.of(own, theirs, latest.get(holder).position()));
      }
      if (!isDueTo(holder) && pledge.canBeRecalled(own, theirs)) {
        pledge = pledge.recalled(serials.nextLong());
        isRecalling = true;
        changedNanos = System.nanoTime();
      }
    } else if (isDueTo(peer)
        && latest.get(peer).running()
        && latest.get(peer).voting()
        && pledge.canBeGivenTo(peer, own)) {
      if (pledge.holder() != PledgeStatus.tentativelyTo(peer)) {
        filter.unmark(); // Or both peers could come to hold a pledge, each against the other.
      }
      Pledge given = pledge.givenTo(peer, serials.nextLong());
      filter.ignore(given.ignored());
      filter.awaitEffect();
      pledge = given;
    } else if (pledge.ignored().contains(peer)
        && System.nanoTime() - changedNanos >= REMINDER_NANOS) {
      changedNanos = System.nanoTime();
      LOG.warn(
          "Waiting for the log node at {}, which may vouch for this one, before working with log"
              + " node {}. Start it, on an empty folder if need be. If it has stopped for good and"
              + " this disk is current, you can restart this node after `baton trust-disk` instead.",
          peers.addressOf(pledge.besides(peer)),
          peer);
    }
  }

  private void reconsiderTentative(int peer, RaftPosition own) throws InterruptedException {
    int third = pledge.besides(peer);
    boolean isBack = pledge.holder() == PledgeStatus.tentativelyTo(third);
    if (pledge.isTentative() && (isBack || !filter.isMarked())) {
      pledge = pledge.recalled(serials.nextLong());
    }
    if (pledge.holder() != PledgeStatus.NOBODY) {
      return;
    }
    filter.unmark();
    long serial = serials.nextLong();
    // While it ignores a node it waits for a receipt, which each new serial would make stale.
    if (isBrieflySilent(third)
        && pledge.ignored().isEmpty()
        && pledge.canBeGivenTo(peer, own)
        && filter.markUntilHeard(third, marker, serial)) {
      filter.awaitEffect();
      pledge = pledge.givenTentativelyTo(peer, serial);
    }
  }

  private boolean isBrieflySilent(int peer) {
    Long sinceNanos = answeredNanos.get(peer);
    return sinceNanos == null || System.nanoTime() - sinceNanos >= BRIEF_SILENCE_NANOS;
  }

  private boolean isDueTo(int peer) {
    return peer == holderAtStop || isMissedByBoth(pledge.besides(peer), peer);
  }

  private boolean isMissedByBoth(int third, int peer) {
    return missing.contains(third)
        && Optional.ofNullable(latest.get(peer))
            .flatMap(NodeStatus::pledge)
            .filter(theirs -> theirs.missing().contains(third))
            .isPresent();
  }

  private void publish() {
    if (isEnabled) {
      filter.ignore(pledge.ignored());
      Map<Integer, Receipt> receipts = new HashMap<>();
      held.forEach((peer, theirs) -> receipts.put(peer, theirs.receipt()));
      status =
          Optional.of(
              new PledgeStatus(pledge.serial(), pledge.holder(), Set.copyOf(missing), receipts));
    }
  }
}
