package baton.engine.grid;

import baton.engine.grid.Packet.MessageBundle;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * One worker's end of the rounds. A round is an all-to-all exchange and a barrier: nothing is
 * delivered until every worker has finished sending. Write messages, call {@link #finishRound}, and
 * then {@link #poll} after each packet that arrives.
 */
public final class RoundExchange {
  /** Each packet must arrive exactly once, in any order. */
  public interface Sender {
    void send(int worker, byte[] packet);
  }

  /**
   * Combines all workers' reports. Several workers may each do so, so the result must be
   * deterministic, and independent of the reports' order.
   */
  public interface Summariser {
    ByteWriter summarise(List<ByteReader> reports);
  }

  /** The packets of one round. A neighbour can be one round ahead, but never two. */
  private final class Round {
    final long number;
    final LegArrivals[] arrivals = new LegArrivals[senderCounts.length];

    /** How many packets have gone ahead from here, by leg and place. */
    final int[][] earlyCounts = new int[senderCounts.length][];

    final List<ByteReader> reports = new ArrayList<>();
    int awaitedLeg;

    Round(long number) {
      this.number = number;
      for (int leg = 0; leg < senderCounts.length; leg++) {
        arrivals[leg] = new LegArrivals(senderCounts[leg]);
        earlyCounts[leg] = new int[grid.placeCount(leg)];
      }
    }
  }

  /** A few milliseconds of work, and about half a megabyte. */
  private static final int MESSAGES_PER_SENDING = 4096;

  /** One huge round must not pin its buffers for good. */
  private static final int KEPT_BUFFER_BYTES = 4 << 20;

  /** A relay that holds this much passes it on, since it may have a small heap. */
  private static final int MAX_HELD_BYTES = 1 << 20;

  private final Grid grid;
  private final int self;
  private final Sender sender;
  private final Summariser summariser;
  private final int[] senderCounts;
  private final int lastLeg;
  private final boolean isHub;
  private final ByteWriter[] outgoing;
  private final BitSet written = new BitSet();
  private final Queue<MessageBundle> atOnce = new ArrayDeque<>();
  private final ByteWriter scratch = new ByteWriter();
  private ByteWriter broadcasts = new ByteWriter();
  private ByteWriter report = new ByteWriter();
  private Round present;
  private Round next;

  public RoundExchange(Grid grid, int self, Sender sender, Summariser summariser) {
    this.grid = grid;
    this.self = self;
    this.sender = sender;
    this.summariser = summariser;
    senderCounts =
        IntStream.range(0, grid.legCount()).map(leg -> grid.senderCount(self, leg)).toArray();
    isHub = grid.isHub(self);
    lastLeg = grid.legCount() - 1;
    outgoing = new ByteWriter[grid.workerCount];
    present = new Round(0);
    next = new Round(1);
  }

  /** Where to write a message to that worker, which may be this one. */
  public ByteWriter to(int worker) {
    if (outgoing[worker] == null) {
      outgoing[worker] = new ByteWriter();
    }
    written.set(worker);
    return outgoing[worker];
  }

  /** Where to write a message to every worker, this one included. */
  public ByteWriter toEveryone() {
    return broadcasts;
  }

  /** Where to write something of which the workers need only a summary, with everyone else's. */
  public ByteWriter toSummariser() {
    return report;
  }

  /**
   * After how many messages {@link #sendEarly} is worth its cost, which is to wake every neighbour.
   */
  public int messagesPerSending() {
    return MESSAGES_PER_SENDING;
  }

  /** Sends what has been written so far, so that the network works while this worker does. */
  public void sendEarly() {
    sendAhead(present, 0, takeWritten());
  }

  public void finishRound(RoundCounts roundCounts) {
    finishLeg(0, takeWritten(), roundCounts);
  }

  public void receive(byte[] bytes) {
    Packet packet = Packet.decode(bytes);
    if (packet.leg() == Packet.AT_ONCE) {
      MessageBundle bundle = packet.bundles().getFirst();
      if (bundle.addressee() == self) {
        atOnce.add(bundle);
      } else {
        sender.send(grid.towards(self, bundle.addressee()), bytes);
      }
    } else if (packet.round() == present.number || packet.round() == next.number) {
      arrive(packet.round() == present.number ? present : next, packet);
    } else {
      throw new IllegalStateException(
          "a packet of round " + packet.round() + " in round " + present.number);
    }
  }

  /** Sends a message that belongs to no round. The worker may be this one. */
  public void sendAtOnce(int worker, ByteWriter message) {
    List<MessageBundle> bundles = List.of(MessageBundle.of(worker, message));
    post(grid.towards(self, worker), new Packet(0, Packet.AT_ONCE, 0, RoundCounts.ZERO, bundles));
  }

  /** Returns the next message that was sent at once, or null. */
  public ByteReader pollAtOnce() {
    return atOnce.isEmpty() ? null : atOnce.remove().open();
  }

  /** Returns the round's delivery and begins the next round, or null if packets are missing. */
  public RoundDelivery poll() {
    while (present.arrivals[present.awaitedLeg].isComplete()) {
      List<MessageBundle> bundles = present.arrivals[present.awaitedLeg].takeHeld();
      RoundCounts roundCounts = present.arrivals[present.awaitedLeg].roundCounts();
      if (present.awaitedLeg == grid.gatheringLeg() && !present.reports.isEmpty()) {
        bundles.add(MessageBundle.of(Packet.SUMMARY, summariser.summarise(present.reports)));
      }
      if (present.awaitedLeg == lastLeg) {
        present = next;
        next = new Round(present.number + 1);
        return RoundDelivery.of(roundCounts, bundles);
      }
      finishLeg(++present.awaitedLeg, bundles, roundCounts);
    }
    return null;
  }

  /** The bundles lie in the buffers, so they must be sent before anything more is written. */
  private List<MessageBundle> takeWritten() {
    List<MessageBundle> bundles = new ArrayList<>();
    if (broadcasts.size() > 0) {
      bundles.add(MessageBundle.of(Packet.EVERYONE, broadcasts));
      broadcasts = emptied(broadcasts);
    }
    if (report.size() > 0) {
      bundles.add(MessageBundle.of(Packet.REPORT, report));
      report = emptied(report);
    }
    for (int worker = written.nextSetBit(0); worker >= 0; worker = written.nextSetBit(worker + 1)) {
      bundles.add(MessageBundle.of(worker, outgoing[worker]));
      outgoing[worker] = emptied(outgoing[worker]);
    }
    written.clear();
    return bundles;
  }

  private void arrive(Round round, Packet packet) {
    int leg = packet.leg();
    LegArrivals arrivals = round.arrivals[leg];
    arrivals.count(packet);
    // A hub would turn each early packet into dozens of tiny ones.
    if (packet.isEarly() && leg < lastLeg && !isHub) {
      sendAhead(round, leg + 1, packet.bundles());
      return;
    }
    for (MessageBundle bundle : packet.bundles()) {
      if (bundle.addressee() == Packet.REPORT && leg == grid.gatheringLeg()) {
        round.reports.add(bundle.open());
      } else {
        arrivals.hold(bundle);
      }
    }
    if (leg < lastLeg && arrivals.heldBytes() > MAX_HELD_BYTES) {
      sendAhead(round, leg + 1, arrivals.takeHeld());
    }
  }

  private void sendAhead(Round round, int leg, List<MessageBundle> bundles) {
    List<List<MessageBundle>> byPlace = sort(leg, bundles);
    for (int turn = 1; turn <= byPlace.size(); turn++) {
      int place = placeInTurn(leg, turn);
      passEarly(round, leg, place, passAllButLastPacket(round, leg, place, byPlace.get(place)));
    }
  }

  private void finishLeg(int leg, List<MessageBundle> bundles, RoundCounts roundCounts) {
    if (leg > 0 && senderCounts[leg - 1] == 0) {
      return; // Nothing passes through this worker.
    }
    List<List<MessageBundle>> byPlace = sort(leg, bundles);
    for (int turn = 1; turn <= byPlace.size(); turn++) {
      int place = placeInTurn(leg, turn);
      List<MessageBundle> last = passAllButLastPacket(present, leg, place, byPlace.get(place));
      int earlyCount = present.earlyCounts[leg][place];
      pass(present, place, new Packet(present.number, leg, earlyCount, roundCounts, last));
    }
  }

  /** Returns the bundles that are left. */
  private List<MessageBundle> passAllButLastPacket(
      Round round, int leg, int place, List<MessageBundle> bundles) {
    int from = 0;
    long bytes = 0;
    for (int i = 0; i < bundles.size(); i++) {
      bytes += bundles.get(i).length();
      if (bytes > grid.maxPacketBytes()) {
        passEarly(round, leg, place, bundles.subList(from, i));
        from = i;
        bytes = bundles.get(i).length();
      }
    }
    return bundles.subList(from, bundles.size());
  }

  private void passEarly(Round round, int leg, int place, List<MessageBundle> bundles) {
    if (!bundles.isEmpty()) {
      round.earlyCounts[leg][place]++;
      pass(round, place, new Packet(round.number, leg, Packet.EARLY, RoundCounts.ZERO, bundles));
    }
  }

  /**
   * The order in which to send. Each worker starts at a different place, so that not all send to
   * one at once, and ends with its own.
   */
  private int placeInTurn(int leg, int turn) {
    return (grid.placeOf(self, leg) + turn) % grid.placeCount(leg);
  }

  private List<List<MessageBundle>> sort(int leg, List<MessageBundle> bundles) {
    List<List<MessageBundle>> byPlace = new ArrayList<>();
    for (int place = 0; place < grid.placeCount(leg); place++) {
      byPlace.add(new ArrayList<>());
    }
    for (MessageBundle bundle : bundles) {
      if (bundle.isForOneWorker()) {
        byPlace.get(grid.placeOf(bundle.addressee(), leg)).add(bundle);
      } else {
        byPlace.forEach(each -> each.add(bundle));
      }
    }
    return byPlace;
  }

  private void pass(Round round, int place, Packet packet) {
    int worker = grid.next(self, packet.leg(), place);
    // After the first leg, bundles have left the buffers. But each pins the packet that it came in,
    // which on a hub is mostly for others.
    if (worker == self && packet.leg() > 0 && !isHub) {
      arrive(round, packet);
    } else if (worker != Grid.NOBODY) {
      post(worker, packet);
    }
  }

  private void post(int worker, Packet packet) {
    byte[] bytes = packet.encode(scratch);
    if (worker == self) {
      receive(bytes);
    } else {
      sender.send(worker, bytes);
    }
  }

  private static ByteWriter emptied(ByteWriter buffer) {
    return buffer.array().length > KEPT_BUFFER_BYTES ? new ByteWriter() : buffer.clear();
  }
}
