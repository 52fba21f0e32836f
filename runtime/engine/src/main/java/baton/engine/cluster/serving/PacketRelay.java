package baton.engine.cluster.serving;

import baton.engine.cluster.layout.PacketRoutes;
import baton.engine.cluster.wire.Message;
import baton.engine.scheduler.common.ActorContext;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * Gathers the packets for each neighbour into bundles, since a peer message costs more than a
 * request. It also passes on the packets whose {@link PacketRoutes} go through this worker. Each
 * pair of workers has one route, so its packets stay in order.
 *
 * <p>The links share one budget of time, from which each bundle takes its price. The link that has
 * been silent the longest sends first. So busy links take turns, and a packet on a quiet one leaves
 * at once. A link with an urgent packet has its turn sooner. No link takes more than a share of the
 * budget, or a worker for which many others have much would get all that they can spare.
 *
 * <p>A packet for all workers crosses each link once, and barriers that meet on a link are added
 * up. The gains are in journal pages 258, 259 and 651.
 */
final class PacketRelay {
  /** Is given what is for this worker. */
  interface Receiver {
    /** {@code from} is the worker that first sent it. */
    void receive(int from, Message.Packet packet);

    /**
     * That many actors have each sent a barrier, after all that they sent this worker before it.
     */
    void barriersArrived(int epoch, int count);
  }

  /** Barriers for all workers, which go the same ways from the next one. */
  private record BarrierGroup(int epoch, boolean isOwn) {}

  /** What waits for one neighbour. */
  private final class Link {
    final int neighbour;
    final Map<BarrierGroup, Integer> barrierCounts = new LinkedHashMap<>();

    // Where a packet for all goes next, if the neighbour is its sender, and if another is.
    final int[] branchesOfItsOwn;
    final int[] branchesOfOthers;

    ByteWriter bundle = new ByteWriter();
    boolean isUrgent;
    long sentAtNanos = Long.MIN_VALUE;

    Link(int neighbour) {
      this.neighbour = neighbour;
      branchesOfItsOwn = routes.laterBranches(neighbour, self, true);
      branchesOfOthers = routes.laterBranches(neighbour, self, false);
    }

    int[] branches(boolean isItsOwn) {
      return isItsOwn ? branchesOfItsOwn : branchesOfOthers;
    }

    boolean isEmpty() {
      return bundle.size() == 0 && barrierCounts.isEmpty();
    }

    long claimAt(long nowNanos) {
      long silentNanos = nowNanos - Math.max(sentAtNanos, nowNanos - MAX_COUNTED_SILENCE_NANOS);
      return isUrgent ? URGENT_FACTOR * silentNanos : silentNanos;
    }

    long mayGoAtNanos(long priceNanos) {
      return sentAtNanos + pricesInAGap * priceNanos / (isUrgent ? URGENT_FACTOR : 1);
    }

    void add(int from, int to, Message.Packet packet) {
      packet
          .payload()
          .writeTo(bundle.writeSigned(to).writeUnsigned(from).writeUnsigned(packet.kind()));
      isUrgent |= isUrgentKind.test(packet.kind());
      if (bundle.size() >= FULL_BUNDLE_BYTES) {
        send();
      }
    }

    /** Barriers go last, since each must follow all that its sender sent before it. */
    void send() {
      barrierCounts.forEach(
          (group, count) ->
              bundle
                  .writeSigned(MARKS)
                  .writeUnsigned(group.epoch)
                  .writeUnsigned(count)
                  .writeBoolean(group.isOwn));
      barrierCounts.clear();
      isUrgent = false;
      sentCount++;
      sender.accept(ByteSlice.of(bundle), neighbour);
      bundle = bundle.array().length > FULL_BUNDLE_BYTES ? new ByteWriter() : bundle.clear();
    }
  }

  /**
   * A bundle leaves at once when it has this much, so that no peer message is far larger than a
   * packet.
   */
  private static final int FULL_BUNDLE_BYTES = 256 << 10;

  /** A link whose packets are urgent sends this many times as often as another. */
  private static final int URGENT_FACTOR = 3;

  private static final long MAX_COUNTED_SILENCE_NANOS = 1_000_000_000;

  // An entry of a bundle begins with its addressee, or with one of these.
  private static final int ALL = -1;
  private static final int MARKS = -2;

  private final int self;
  private final int workerCount;
  private final PacketRoutes routes;
  private final int[] firstBranches;
  private final int pricesInAGap;
  private final IntPredicate isUrgentKind;
  private final ObjIntConsumer<ByteSlice> sender;
  private final Link[] linksByNeighbour;
  private final List<Link> linksInUse = new ArrayList<>();
  private long sentCount;

  /** The budget is spent up to this time. */
  private long paidUntilNanos = Long.MIN_VALUE;

  /**
   * {@code sender} is given each bundle, which it must not keep, and the neighbour that it is for.
   */
  PacketRelay(
      int self,
      int workerCount,
      PacketRoutes routes,
      IntPredicate isUrgentKind,
      ObjIntConsumer<ByteSlice> sender) {
    this.self = self;
    this.workerCount = workerCount;
    this.routes = routes;
    this.isUrgentKind = isUrgentKind;
    this.sender = sender;
    linksByNeighbour = new Link[workerCount];
    firstBranches = routes.firstBranches(self);
    pricesInAGap = routes.fanIn();
  }

  /** It must be for another worker, and waits for a flush, as do those of the next two methods. */
  void send(int worker, Message.Packet packet) {
    linkTo(routes.next(self, worker)).add(self, worker, packet);
  }

  void sendToOthers(Message.Packet packet) {
    spread(firstBranches, self, packet);
  }

  void sendBarrierToOthers(int epoch) {
    spread(firstBranches, new BarrierGroup(epoch, true), 1);
  }

  void receive(int neighbour, ByteSlice bundle, Receiver receiver) {
    for (ByteReader in = bundle.reader(); in.hasMore(); ) {
      int to = Math.toIntExact(in.readSigned());
      if (to < MARKS || to >= workerCount) {
        throw new MalformedBytes("a packet is for no worker");
      } else if (to == MARKS) {
        int epoch = in.readBelow(Integer.MAX_VALUE);
        int count = in.readBelow(Integer.MAX_VALUE);
        spread(linkTo(neighbour).branches(in.readBoolean()), new BarrierGroup(epoch, false), count);
        receiver.barriersArrived(epoch, count);
        continue;
      }
      int from = in.readBelow(workerCount);
      Message.Packet packet =
          new Message.Packet(in.readBelow(Integer.MAX_VALUE), ByteSlice.readFrom(in));
      if (to == ALL) {
        spread(linkTo(neighbour).branches(from == neighbour), from, packet);
      }
      if (to == ALL || to == self) {
        receiver.receive(from, packet);
      } else {
        linkTo(routes.next(self, to)).add(from, to, packet);
      }
    }
  }

  /** Like {@link #flush}, but it stops at the first link that is not urgent. */
  void flushUrgent(long nowNanos, long priceNanos) {
    while (nextLink(nowNanos, priceNanos) instanceof Link link && link.isUrgent) {
      pay(link, nowNanos, priceNanos);
    }
  }

  /** Sends as many bundles as the budget allows, and returns when it could send one more. */
  long flush(long nowNanos, long priceNanos) {
    while (nextLink(nowNanos, priceNanos) instanceof Link link) {
      pay(link, nowNanos, priceNanos);
    }
    long dueNanos = ActorContext.NEVER;
    for (Link link : linksInUse) {
      dueNanos = link.isEmpty() ? dueNanos : Math.min(dueNanos, link.mayGoAtNanos(priceNanos));
    }
    return Math.max(dueNanos, paidUntilNanos);
  }

  /** Sends at once what waits on the way to that worker. */
  void flushTowards(int worker) {
    Link link = linkTo(routes.next(self, worker));
    if (!link.isEmpty()) {
      link.send();
    }
  }

  /** How many links have something to send. */
  int waitingCount() {
    int count = 0;
    for (Link link : linksInUse) {
      count += link.isEmpty() ? 0 : 1;
    }
    return count;
  }

  long sentCount() {
    return sentCount;
  }

  /** Null if the budget is spent, or nothing may go yet. */
  private Link nextLink(long nowNanos, long priceNanos) {
    Link next = null;
    for (int i = 0; paidUntilNanos <= nowNanos && i < linksInUse.size(); i++) {
      Link link = linksInUse.get(i);
      if (!link.isEmpty()
          && link.mayGoAtNanos(priceNanos) <= nowNanos
          && (next == null || link.claimAt(nowNanos) > next.claimAt(nowNanos))) {
        next = link;
      }
    }
    return next;
  }

  private void pay(Link link, long nowNanos, long priceNanos) {
    paidUntilNanos = Math.max(paidUntilNanos, nowNanos - TurnPacer.MAX_SAVED_NANOS) + priceNanos;
    link.sentAtNanos = nowNanos;
    link.send();
  }

  private void spread(int[] neighbours, int from, Message.Packet packet) {
    for (int neighbour : neighbours) {
      linkTo(neighbour).add(from, ALL, packet);
    }
  }

  private void spread(int[] neighbours, BarrierGroup group, int count) {
    for (int neighbour : neighbours) {
      linkTo(neighbour).barrierCounts.merge(group, count, Integer::sum);
    }
  }

  private Link linkTo(int neighbour) {
    if (linksByNeighbour[neighbour] == null) {
      linksByNeighbour[neighbour] = new Link(neighbour);
      linksInUse.add(linksByNeighbour[neighbour]);
    }
    return linksByNeighbour[neighbour];
  }
}
