package baton.engine.cluster.storage;

import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * Fetches partitions of which this disk has nothing from their owners. In the log they lie in small
 * pieces between all the others, so reading them there would take the bandwidth that commits need.
 * If an owner stops answering or a part is lost, the log still supplies them.
 */
final class FillReceiver {
  private static final long REPEAT_MILLIS = 250;

  /** The partitions that are coming from one owner. */
  private final class Fill {
    final String address;
    final BitSet partitions;
    final long id = link.newId().getAsLong();
    final Periodic repeat = new Periodic(clock);
    final ArrayDeque<FillMessage.Part> unwritten = new ArrayDeque<>();
    long sessionId;
    int writtenCount;

    /** The highest of the parts that have been written. */
    long watermark;

    long activeAt = clock.now();
    boolean isUnwanted;

    Fill(String address, BitSet partitions) {
      this.address = address;
      this.partitions = partitions;
    }
  }

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final FillLink link;
  private final FillWriter writer;
  private final Supplier<Snapshot> latest;
  private final ObjLongConsumer<BitSet> ended;

  /** By their owner's address. The first has waited longest for the disk. */
  private final SequencedMap<String, Fill> fills = new LinkedHashMap<>();

  /** Those whose fill has failed under the present roster. */
  private final BitSet leftToTheLog = new BitSet();

  private List<PartitionAssignment> assignments = List.of();

  /** Null unless one of its parts is on its way to the disk. */
  private Fill writing;

  private int filledCount;
  private long receivedBytes;

  /**
   * @param ended told the partitions of each fill that ends, and their watermark. That is zero if
   *     it was given up.
   */
  FillReceiver(
      WorkerClock clock,
      Telemetry telemetry,
      Jobs jobs,
      FillLink link,
      FillWriter writer,
      Supplier<Snapshot> latest,
      ObjLongConsumer<BitSet> ended) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.link = link;
    this.writer = writer;
    this.latest = latest;
    this.ended = ended;
  }

  /** A fill goes on under a new roster if its source still owns all of its partitions. */
  void placed(List<PartitionAssignment> next) {
    assignments = next;
    leftToTheLog.clear();
    for (Fill fill : fills.values()) {
      fill.isUnwanted |=
          next.stream()
              .filter(each -> each.member().address().equals(fill.address))
              .noneMatch(each -> fill.partitions.stream().allMatch(each.owned()::get));
    }
  }

  void want(BitSet owned, BitSet wanted) {
    for (Fill fill : fills.values()) {
      fill.isUnwanted |= fill.partitions.intersects(owned) || !fill.partitions.intersects(wanted);
    }
    endUnwanted();
  }

  /** Those of these partitions that should come from their owners, now or after another fill. */
  BitSet offered(BitSet empty) {
    BitSet offered = assignments.isEmpty() ? new BitSet() : (BitSet) empty.clone();
    offered.andNot(leftToTheLog);
    return offered;
  }

  void offerAgain(BitSet partitions) {
    leftToTheLog.andNot(partitions);
  }

  /**
   * Returns those that it has asked for. Nothing else may write them until their fill has ended.
   */
  BitSet start(BitSet offered) {
    BitSet started = new BitSet();
    for (PartitionAssignment owner : assignments) {
      String address = owner.member().address();
      if (owner.owned().intersects(offered) && !fills.containsKey(address)) {
        Fill fill = new Fill(address, (BitSet) offered.clone());
        fill.partitions.and(owner.owned());
        fills.put(address, fill);
        started.or(fill.partitions);
        telemetry.count("fills_begun", 1);
        ask(fill);
      }
    }
    return started;
  }

  void received(String from, FillMessage.Part part) {
    if (fills.get(from) instanceof Fill fill
        && part.fillId() == fill.id
        && part.index() == fill.writtenCount + fill.unwritten.size()
        && (part.index() == 0 || part.sessionId() == fill.sessionId)) {
      fill.sessionId = part.sessionId();
      fill.unwritten.add(part);
      fill.activeAt = clock.now();
      long bytes = part.chunks().stream().mapToLong(chunk -> chunk.length).sum();
      receivedBytes += bytes;
      telemetry.count("filled_bytes", bytes);
      writeNext();
    }
  }

  void tick() {
    for (Fill fill : fills.values()) {
      if (fill != writing && clock.now() - fill.activeAt > FillMessage.TIMEOUT_MILLIS) {
        fail(fill);
      } else if (fill.repeat.isDue(REPEAT_MILLIS)) {
        ask(fill);
      }
    }
    endUnwanted();
    writeNext();
  }

  private void endUnwanted() {
    for (Fill fill : List.copyOf(fills.values())) {
      if (fill.isUnwanted && fill != writing) {
        fills.remove(fill.address);
        telemetry.count("fills_abandoned", 1);
        ended.accept(fill.partitions, 0);
      }
    }
  }

  private void writeNext() {
    if (writing == null) {
      fills.values().stream().filter(this::canWrite).findFirst().ifPresent(this::write);
    }
  }

  /** The disk must be stamped with a snapshot before it takes any of that snapshot's values. */
  private boolean canWrite(Fill fill) {
    return !fill.isUnwanted
        && fill.unwritten.peek() instanceof FillMessage.Part part
        && part.latestNumber() <= latest.get().number();
  }

  private void write(Fill fill) {
    if (fill.watermark > 0 && fill.watermark < latest.get().spare().lastNumber()) {
      fail(fill); // The log has dropped deltas that it may need.
      return;
    }
    FillMessage.Part part = fill.unwritten.element();
    writing = fill;
    fills.putLast(fill.address, fill);
    jobs.attempt(
        writer.prepare(latest.get(), fill.partitions, fill.watermark, part),
        watermark -> {
          writing = null;
          fill.watermark = watermark;
          wrote(fill);
          endUnwanted();
          writeNext();
        },
        () -> {
          writing = null;
          fail(fill);
        });
  }

  private void wrote(Fill fill) {
    fill.writtenCount++;
    fill.activeAt = clock.now();
    if (!fill.unwritten.remove().isLast()) {
      ask(fill);
      return;
    }
    fills.remove(fill.address);
    filledCount += fill.partitions.cardinality();
    if (fills.isEmpty()) {
      telemetry.notice(
          LifecycleEvent.RESTORED_FROM_OWNERS,
          "%d partitions to snapshot %d, from %d bytes"
              .formatted(filledCount, fill.watermark, receivedBytes));
      filledCount = 0;
      receivedBytes = 0;
    }
    ended.accept(fill.partitions, fill.watermark);
  }

  private void fail(Fill fill) {
    if (!fill.isUnwanted) {
      fill.isUnwanted = true;
      leftToTheLog.or(fill.partitions);
      telemetry.count("fills_left_to_the_log", 1);
    }
  }

  private void ask(Fill fill) {
    fill.repeat.restart(REPEAT_MILLIS);
    link.sender()
        .accept(
            fill.address,
            new FillMessage.Request(
                latest.get().clusterId(), fill.id, fill.partitions, fill.writtenCount));
  }
}
