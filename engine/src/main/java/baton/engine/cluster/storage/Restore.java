package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Brings some partitions of a disk up to a snapshot, from the log. It blocks. */
final class Restore {
  /** A part, and the partitions that need it. */
  private record Step(Receipt receipt, BitSet partitions) {}

  private final Snapshot target;
  private final BitSet partitions;
  private final BitSet fromBase = new BitSet();
  private final long[] startNumbers;

  Restore(Snapshot target, BitSet partitions, long[] stamps) {
    this.target = target;
    this.partitions = partitions;
    startNumbers = stamps.clone();
    for (int partition : partitions.stream().toArray()) {
      long stamp = stamps[partition];
      if (stamp < target.spare().number() || (stamp == 0 && target.base().number() > 0)) {
        fromBase.set(partition);
        startNumbers[partition] = target.base().number();
      }
    }
  }

  boolean usesBase() {
    return !fromBase.isEmpty();
  }

  /** Returns the number of bytes read. */
  long run(Log log, Disk disk) {
    List<Step> steps = new ArrayList<>();
    if (usesBase()) {
      steps.addAll(stepsOf(Index.CODEC.decode(Blobs.read(log, target.base().index())), fromBase));
    }
    deltaStepsNewestFirst(log).reversed().forEach(steps::addAll);
    for (List<Step> group : Groups.of(steps, step -> step.receipt().length())) {
      List<byte[]> chunks = Blobs.read(log, group.stream().map(Step::receipt).toList());
      for (int i = 0; i < chunks.size(); i++) {
        BitSet wanted = group.get(i).partitions();
        List<Change> changes = Chunk.decode(chunks.get(i));
        changes.removeIf(change -> !wanted.get(change.partition()));
        disk.write(changes);
      }
    }
    return steps.stream().mapToLong(step -> step.receipt().length()).sum();
  }

  private List<List<Step>> deltaStepsNewestFirst(Log log) {
    long oldest =
        partitions.stream().mapToLong(partition -> startNumbers[partition]).min().orElseThrow();
    List<List<Step>> deltas = new ArrayList<>();
    List<Receipt> reachable = target.recentIndexes();
    for (long left = target.number() - oldest; left > 0; left -= Index.REACH) {
      for (byte[] bytes :
          Blobs.read(log, reachable.subList(0, (int) Math.min(left, Index.REACH)))) {
        Index index = Index.CODEC.decode(bytes);
        deltas.add(stepsOf(index, lacking(index.number())));
        reachable = index.earlier();
      }
    }
    return deltas;
  }

  private BitSet lacking(long number) {
    BitSet lacking = new BitSet();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      if (startNumbers[partition] < number) {
        lacking.set(partition);
      }
    }
    return lacking;
  }

  private static List<Step> stepsOf(Index index, BitSet wanted) {
    return index.parts().stream()
        .filter(part -> part.partitions().intersects(wanted))
        .map(part -> new Step(part.receipt(), wanted))
        .toList();
  }
}
