package baton.engine.grid;

import baton.engine.grid.Packet.Leg;
import baton.engine.grid.Packet.Parcel;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * One worker's end of the lock-step rounds. Write messages, {@link #finishRound}, and {@link #poll}
 * after each packet. No delivery is complete until every worker has finished that round.
 */
public final class Exchange {
  /** Each packet must arrive exactly once, in any order. */
  public interface Sender {
    void send(int worker, byte[] packet);
  }

  /** The packets of one round. A neighbour can be one round ahead, but never two. */
  private final class Arrivals {
    final LegArrivals alongRow = new LegArrivals(relayedCount);
    final LegArrivals downColumn = new LegArrivals(ownColumn.length - 1);
    final int[] earlyCountsByRow = new int[ownColumn.length];
    final Queue<Parcel> atOnce = new ArrayDeque<>();
    boolean isRelayed;
  }

  /** One huge round must not pin its buffers for good. */
  private static final int KEPT_BUFFER_BYTES = 4 << 20;

  private final Grid grid;
  private final int self;
  private final Sender sender;
  private final int relayedCount;
  private final int[][] columns;
  private final int[] ownColumn;
  private final ByteWriter[] outgoing;
  private ByteWriter broadcasts = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private Arrivals present;
  private Arrivals next;
  private int earlyCount;
  private long round;

  public Exchange(Grid grid, int self, Sender sender) {
    this.grid = grid;
    this.self = self;
    this.sender = sender;
    relayedCount = grid.relayedBy(self).length;
    columns = IntStream.range(0, grid.columnCount()).mapToObj(grid::column).toArray(int[][]::new);
    ownColumn = columns[grid.columnOf(self)];
    outgoing = new ByteWriter[grid.workerCount()];
    present = new Arrivals();
    next = new Arrivals();
  }

  /** Where to write a message to that worker, which may be this one. */
  public ByteWriter to(int worker) {
    if (outgoing[worker] == null) {
      outgoing[worker] = new ByteWriter();
    }
    return outgoing[worker];
  }

  /** Where to write a message to every worker, this one included. */
  public ByteWriter toEveryone() {
    return broadcasts;
  }

  /** Sends what has been written so far, so that the network works while this worker does. */
  public void sendEarly() {
    earlyCount++;
    sendAlongRow(Packet.EARLY, Tally.ZERO);
  }

  public void finishRound(Tally tally) {
    sendAlongRow(earlyCount, tally);
    earlyCount = 0;
  }

  private void sendAlongRow(int earlyMark, Tally tally) {
    for (int turn = 1; turn <= columns.length; turn++) {
      int column = (grid.columnOf(self) + turn) % columns.length; // Staggered, with our own last.
      Packet packet = new Packet(round, Leg.ROW, earlyMark, tally, parcelsFor(column));
      post(grid.relay(self, column), packet);
    }
    for (int worker = 0; worker < outgoing.length; worker++) {
      if (outgoing[worker] != null) {
        outgoing[worker] = emptied(outgoing[worker]);
      }
    }
    broadcasts = emptied(broadcasts);
  }

  public void receive(byte[] bytes) {
    Packet packet = Packet.decode(bytes);
    if (packet.round() != round && packet.round() != round + 1) {
      throw new IllegalStateException("a packet of round " + packet.round() + " in round " + round);
    }
    Arrivals arrivals = packet.round() == round ? present : next;
    switch (packet.leg()) {
      case ROW -> {
        arrivals.alongRow.add(packet);
        if (packet.earlyCount() == Packet.EARLY) {
          relayEarly(packet, arrivals);
        }
      }
      case COLUMN -> arrivals.downColumn.add(packet);
      case AT_ONCE -> {
        Parcel parcel = packet.parcels().getFirst();
        if (parcel.addressee() == self) {
          arrivals.atOnce.add(parcel);
        } else {
          sender.send(parcel.addressee(), bytes);
        }
      }
    }
  }

  /** Sends a message now. Some worker must hold the round open until it has been handled. */
  public void sendAtOnce(int worker, ByteWriter message) {
    Packet packet =
        new Packet(round, Leg.AT_ONCE, 0, Tally.ZERO, List.of(Parcel.of(worker, message)));
    post(grid.relay(self, grid.columnOf(worker)), packet);
  }

  /** Returns a message that was sent at once in this round, or null. */
  public ByteReader pollAtOnce() {
    return present.atOnce.isEmpty() ? null : present.atOnce.remove().open();
  }

  /** Returns the round's delivery and begins the next round, or null if packets are missing. */
  public Delivery poll() {
    if (!present.isRelayed && present.alongRow.isComplete()) {
      present.isRelayed = true;
      relayDown();
    }
    if (!present.isRelayed || !present.downColumn.isComplete()) {
      return null;
    }
    List<Packet> packets = present.alongRow.packets;
    packets.addAll(present.downColumn.packets);
    present = next;
    next = new Arrivals();
    round++;
    return deliver(packets);
  }

  private List<Parcel> parcelsFor(int column) {
    List<Parcel> parcels = new ArrayList<>();
    if (broadcasts.size() > 0) {
      parcels.add(Parcel.of(Packet.EVERYONE, broadcasts));
    }
    for (int worker : columns[column]) {
      if (outgoing[worker] != null && outgoing[worker].size() > 0) {
        parcels.add(Parcel.of(worker, outgoing[worker]));
      }
    }
    return parcels;
  }

  private void relayEarly(Packet packet, Arrivals arrivals) {
    for (int worker : ownColumn) {
      List<Parcel> parcels = parcelsFor(worker, List.of(packet));
      if (worker != self && !parcels.isEmpty()) {
        arrivals.earlyCountsByRow[grid.rowOf(worker)]++;
        post(worker, new Packet(packet.round(), Leg.COLUMN, Packet.EARLY, Tally.ZERO, parcels));
      }
    }
  }

  private void relayDown() {
    List<Packet> unrelayed =
        present.alongRow.packets.stream().filter(it -> it.earlyCount() != Packet.EARLY).toList();
    Tally tally = total(unrelayed);
    for (int turn = 1; turn < ownColumn.length; turn++) {
      int row = (grid.rowOf(self) + turn) % ownColumn.length;
      List<Parcel> parcels = parcelsFor(ownColumn[row], unrelayed);
      post(
          ownColumn[row],
          new Packet(round, Leg.COLUMN, present.earlyCountsByRow[row], tally, parcels));
    }
  }

  private static List<Parcel> parcelsFor(int worker, List<Packet> packets) {
    List<Parcel> parcels = new ArrayList<>();
    for (Packet packet : packets) {
      for (Parcel parcel : packet.parcels()) {
        if (parcel.addressee() == worker || parcel.addressee() == Packet.EVERYONE) {
          parcels.add(parcel);
        }
      }
    }
    return parcels;
  }

  private Delivery deliver(List<Packet> packets) {
    Delivery delivery = new Delivery(total(packets), new ArrayList<>(), new ArrayList<>());
    for (Packet packet : packets) {
      for (Parcel parcel : packet.parcels()) {
        if (parcel.addressee() == self) {
          delivery.messages().add(parcel.open());
        } else if (parcel.addressee() == Packet.EVERYONE) {
          delivery.broadcasts().add(parcel.open());
        }
      }
    }
    return delivery;
  }

  private void post(int worker, Packet packet) {
    byte[] bytes = packet.encode(scratch);
    if (worker == self) {
      receive(bytes);
    } else {
      sender.send(worker, bytes);
    }
  }

  private static Tally total(List<Packet> packets) {
    Tally total = Tally.ZERO;
    for (Packet packet : packets) {
      total = total.plus(packet.tally());
    }
    return total;
  }

  private static ByteWriter emptied(ByteWriter buffer) {
    return buffer.array().length > KEPT_BUFFER_BYTES ? new ByteWriter() : buffer.clear();
  }
}
