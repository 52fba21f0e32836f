package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.engine.cluster.port.SpoolNote.Loss;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The spools of three log nodes. A node may restart at any moment, and one of them then on an old,
 * empty or damaged disk. If the nodes take turns at that, each copies its peers' spools as it
 * starts. An append that fails may still land, unless its node restarts first.
 */
final class SimulatedSpools {
  static final List<Integer> NODES = List.of(0, 1, 2);

  interface Observer {
    /**
     * Told of each record that has only records of its own connection between it and their first.
     */
    void landedInTurn(int node, long epoch, byte[] record);

    /** Told of each record that a trim drops. */
    default void trimmed(byte[] record) {}

    /** No answer that the node gave before its last restart can still help to commit a record. */
    default void outlived(int node) {}
  }

  private record Disk(List<byte[]> records, int start) {}

  private static final class Node {
    final List<Disk> copies = new ArrayList<>(List.of(new Disk(List.of(), 0)));
    List<byte[]> records = new ArrayList<>();
    int start;
    long epoch;
    long runEpoch;
    boolean isFenced;
    Loss loss = Loss.NONE;
    int runCount;
    long downUntil;
    boolean isDown;

    /** The peers that have been down ever since it started. */
    final Set<Node> owed = new HashSet<>();
  }

  /** Lets other events run before each call, as they may between the calls of one job. */
  Runnable beforeCall = () -> {};

  private final EventLoop eventLoop;
  private final Observer observer;
  private final List<Node> nodes =
      IntStream.range(0, NODES.size()).mapToObj(_ -> new Node()).toList();

  /** The records that stand for notes. */
  private final Map<byte[], SpoolNote> notes = new IdentityHashMap<>();

  /** The protocol outlasts one node whose disk cannot be trusted. */
  private int unsound;

  /**
   * Whether any node may be the next such one, as soon as all are up and have copied each other.
   */
  private boolean takesTurns;

  private long faultsUntil;

  SimulatedSpools(EventLoop eventLoop, Observer observer) {
    this.observer = observer;
    this.eventLoop = eventLoop;
    unsound = eventLoop.random.nextInt(NODES.size());
  }

  /** Strikes nodes at random for that long. Each is back within a second of the end. */
  void sufferFor(long micros) {
    faultsUntil = eventLoop.now() + micros;
    for (int count = eventLoop.random.nextInt(12); count > 0; count--) {
      int node = eventLoop.random.nextInt(NODES.size());
      long delay = eventLoop.random.nextLong(micros);
      eventLoop.after(Math.max(0, delay - eventLoop.span(MILLI, SECOND)), () -> copyDisk(node));
      if (eventLoop.chance(0.2)) {
        eventLoop.after(delay, () -> fence(node));
      } else {
        eventLoop.after(delay, () -> restart(node, eventLoop.span(MILLI, SECOND)));
      }
    }
  }

  /** From then on, and for that long, replaces one disk after another as soon as that is safe. */
  void replaceInTurn(long delayMicros, long micros) {
    takesTurns = true;
    long end = eventLoop.now() + delayMicros + micros;
    eventLoop.after(delayMicros, () -> replaceNext(end));
  }

  private void replaceNext(long end) {
    if (areAllWhole()) {
      eventLoop.count("spools_replaced_in_turn", 1);
      restart(eventLoop.random.nextInt(NODES.size()), 0);
    }
    if (eventLoop.now() < end) {
      eventLoop.after(eventLoop.span(MILLI, 300 * MILLI), () -> replaceNext(end));
    }
  }

  /** Kafka fences the node for a moment, which leaves its connections open. */
  void fence(int index) {
    fenceForGood(index);
    long epoch = nodes.get(index).epoch;
    eventLoop.after(eventLoop.span(MILLI, 300 * MILLI), () -> unfence(index, epoch));
  }

  /** As a node does that stands aside. It lasts until the next restart. */
  void fenceForGood(int index) {
    nodes.get(index).isFenced = true;
    beginEpoch(index);
  }

  private void unfence(int index, long epoch) {
    if (nodes.get(index).epoch == epoch) {
      nodes.get(index).isFenced = false;
      beginEpoch(index);
    }
  }

  /** The note follows a moment later. */
  private void beginEpoch(int index) {
    Node node = nodes.get(index);
    long epoch = ++node.epoch;
    eventLoop.after(
        eventLoop.span(MILLI, 100 * MILLI),
        () -> {
          if (node.epoch == epoch && !node.isDown) {
            writeNote(index);
          }
        });
  }

  private void writeNote(int index) {
    Node node = nodes.get(index);
    byte[] record = SpooledManifest.seal();
    notes.put(record, new SpoolNote(index, node.epoch, node.runEpoch, node.loss));
    node.records.add(record);
  }

  /** These nodes restart on empty disks, which they know. */
  void loseDisks(List<Integer> indexes) {
    for (int index : indexes) {
      restart(index, SECOND);
      Node node = nodes.get(index);
      node.records = new ArrayList<>();
      node.start = 0;
      node.loss = new Loss(Extent.ANY_RECORD, node.epoch - 1, Set.of());
      writeNote(index);
    }
  }

  void trustDisk(int index) {
    restart(index, SECOND);
    nodes.get(index).loss = Loss.NONE;
    writeNote(index);
  }

  /** From now on no restart harms a disk. */
  void keepDisksSound() {
    unsound = -1;
  }

  void takeDownForGood(int index) {
    restart(index, Long.MAX_VALUE / 2);
  }

  void restart(int index, long micros) {
    Node node = nodes.get(index);
    if (takesTurns && areAllWhole()) {
      unsound = index;
    }
    // With one unsound node, the other rules must hold however quick a restart is.
    long downMicros = takesTurns ? Math.max(micros, Spool.COMMIT_MILLIS * MILLI) : micros;
    node.downUntil = Math.max(node.downUntil, eventLoop.now() + downMicros);
    node.isDown = true;
    eventLoop.after(downMicros, () -> comeBack(index));
    node.runCount++;
    node.runEpoch = ++node.epoch;
    node.isFenced = false;
    eventLoop.trace("fault", "log node " + index + " restarts");
    if (index == unsound) {
      Disk disk = harmedDisk(node);
      node.records = new ArrayList<>(disk.records());
      node.start = disk.start();
    }
  }

  /**
   * @param fails asked at each call, with the node
   * @param timedOut told of each call that would have taken long to fail
   */
  Spool connect(int node, IntPredicate fails, BooleanSupplier damages, Runnable timedOut) {
    return new Connection(node, fails, damages, timedOut);
  }

  private boolean areAllWhole() {
    return nodes.stream().noneMatch(node -> node.isDown);
  }

  /** It copies from every peer that is up, and so does each that started while this was down. */
  private void comeBack(int index) {
    Node node = nodes.get(index);
    if (!node.isDown || eventLoop.now() < node.downUntil) {
      return;
    }
    node.isDown = false;
    if (takesTurns) {
      observer.outlived(index);
      for (Node peer : nodes) {
        if (peer.isDown) {
          node.owed.add(peer);
        } else {
          copy(peer, node);
          node.owed.remove(peer);
          if (peer.owed.remove(node)) {
            copy(node, peer);
          }
        }
      }
    }
  }

  private static void copy(Node from, Node to) {
    Set<byte[]> held = Collections.newSetFromMap(new IdentityHashMap<>());
    held.addAll(to.records.subList(to.start, to.records.size()));
    to.records.addAll(from.records.stream().skip(from.start).filter(held::add).toList());
  }

  private void copyDisk(int index) {
    Node node = nodes.get(index);
    node.copies.add(new Disk(List.copyOf(node.records), node.start));
  }

  private Disk harmedDisk(Node node) {
    switch (eventLoop.random.nextInt(4)) {
      case 0 -> {
        eventLoop.count("spools_emptied", 1);
        return node.copies.getFirst();
      }
      case 1 -> {
        eventLoop.count("spools_damaged", 1); // Its node cuts it off at the damage.
        int end = Math.max(0, node.records.size() - eventLoop.random.nextInt(8));
        return new Disk(node.records.subList(0, end), Math.min(node.start, end));
      }
      default -> {
        eventLoop.count("spools_put_back", 1);
        return eventLoop.chance(0.7)
            ? node.copies.getLast()
            : node.copies.get(eventLoop.random.nextInt(node.copies.size()));
      }
    }
  }

  private final class Connection implements Spool {
    private static final int NONE = -1;

    private final int index;
    private final Node node;
    private final IntPredicate fails;
    private final BooleanSupplier damages;
    private final Runnable timedOut;
    private int runCount = NONE;
    private long epoch;
    private int nextOffset = NONE;
    private boolean isInTurn;
    private boolean isFenced;
    private boolean isBroken;

    Connection(int index, IntPredicate fails, BooleanSupplier damages, Runnable timedOut) {
      this.index = index;
      this.fails = fails;
      this.damages = damages;
      this.timedOut = timedOut;
      node = nodes.get(index);
    }

    @Override
    public long epoch() {
      call(() -> {});
      return epoch;
    }

    @Override
    public boolean isFenced() {
      call(() -> {});
      return isFenced;
    }

    @Override
    public long append(byte[] record) {
      call(
          () -> {
            if (!node.isFenced) {
              land(record);
            }
          });
      if (node.isFenced) {
        throw failure();
      }
      if (nextOffset == NONE
          && index == unsound
          && eventLoop.now() < faultsUntil
          && eventLoop.chance(0.1)) {
        // The worst moment: the disk comes back without a seal that was acknowledged.
        copyDisk(index);
        eventLoop.after(eventLoop.span(MILLI, 100 * MILLI), () -> restart(index, MILLI));
      }
      return land(record);
    }

    @Override
    public long appendInNewFile(byte[] record) {
      isInTurn = nextOffset == NONE; // Only a leader's own connection begins like this.
      return append(record);
    }

    @Override
    public void visitFrom(long offset, Consumer<Log.Entry> records, Consumer<SpoolNote> ownNotes) {
      call(() -> {});
      requireEpoch();
      for (int next = Math.toIntExact(Math.max(offset, node.start));
          next < node.records.size();
          next++) {
        byte[] record = node.records.get(next);
        if (!(notes.get(record) instanceof SpoolNote note)) {
          records.accept(new Log.Entry(next, fetch(record)));
        } else if (note.node() == index) {
          ownNotes.accept(note);
        }
      }
    }

    @Override
    public void trim(long beforeOffset) {
      call(() -> drop(beforeOffset));
      requireEpoch();
      drop(beforeOffset);
    }

    @Override
    public void close() {
      isBroken = true;
    }

    /** If the call fails, its request may still be under way. */
    private void call(Runnable request) {
      beforeCall.run();
      boolean isConnected = runCount != NONE;
      if (isBroken || node.isDown || (isConnected && runCount != node.runCount)) {
        throw failure();
      } else if (fails.test(index)) {
        if (isConnected && eventLoop.chance(0.5)) {
          eventLoop.after(eventLoop.span(MILLI, 3 * SECOND), () -> arrivesLate(request));
        }
        timedOut.run();
        throw failure();
      } else if (!isConnected) {
        runCount = node.runCount;
        epoch = node.epoch;
        isFenced = node.isFenced;
      }
    }

    private void requireEpoch() {
      if (node.epoch != epoch) {
        throw failure();
      }
    }

    private void arrivesLate(Runnable request) {
      if (runCount == node.runCount) {
        request.run();
      }
    }

    private long land(byte[] record) {
      int offset = node.records.size();
      isInTurn &= nextOffset == NONE || nextOffset == offset;
      nextOffset = offset + 1;
      node.records.add(record);
      if (isInTurn) {
        observer.landedInTurn(index, epoch, record);
      }
      return offset;
    }

    private void drop(long beforeOffset) {
      int start = Math.clamp(beforeOffset, node.start, node.records.size());
      node.records.subList(node.start, start).forEach(observer::trimmed);
      node.start = start;
    }

    private byte[] fetch(byte[] record) {
      if (!damages.getAsBoolean()) {
        return record;
      }
      byte[] damaged = record.clone();
      damaged[eventLoop.random.nextInt(damaged.length)] ^= 1;
      return damaged;
    }

    private LogUnavailable failure() {
      isBroken = true;
      return new LogUnavailable("the spool did not answer");
    }
  }
}
