package baton.simulator.cluster;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Logs snapshots in which random keys are written and deleted, and knows the state at each. A key's
 * value is the number of the snapshot that wrote it.
 */
final class SnapshotHistory {
  private static final List<StateKey> KEYS =
      IntStream.range(0, 400).mapToObj(i -> new StateKey("Post", "key-" + i)).toList();

  private final SplittableRandom random;
  private final Log log;
  private final int snapshotsForABase;
  private final List<Map<StateKey, Long>> states = new ArrayList<>(List.of(Map.of()));
  private Snapshot latest = Snapshot.first(1, 0, Partitioner.UNKEYED);

  SnapshotHistory(SplittableRandom random, Log log) {
    this.random = random;
    this.log = log;
    snapshotsForABase = 2 << random.nextInt(7);
  }

  Snapshot latest() {
    return latest;
  }

  /** Returns the new snapshot's delta. */
  HeldDelta commit() {
    long number = latest.number() + 1;
    Map<StateKey, Long> state = new HashMap<>(states.getLast());
    List<StateKey> changed = KEYS.stream().filter(_ -> random.nextInt(20) == 0).toList();
    changed.forEach(key -> state.compute(key, (_, _) -> random.nextInt(4) == 0 ? null : number));
    List<Chunk> chunks = pack(changed.stream(), state);
    boolean hasNewBase = number > 1 && number % snapshotsForABase == 0;
    latest =
        new Snapshot(
            latest.clusterId(),
            latest.fingerprintKey(),
            number,
            latest.generation(),
            /* position= */ number,
            /* timeMillis= */ 0,
            /* horizonMillis= */ 0,
            /* digest= */ 0,
            Stream.concat(Stream.of(append(number, chunks)), latest.recentIndexes().stream())
                .limit(SnapshotIndex.REACH)
                .toList(),
            latest.streamOffsets(),
            hasNewBase ? appendBase() : latest.base(),
            hasNewBase ? latest.base() : latest.spare(),
            (hasNewBase ? 0 : latest.bytesSinceBase())
                + chunks.stream().mapToLong(Chunk::plainBytes).sum(),
            latest.storedKinds(),
            latest.checkpoints(),
            0,
            latest.partitioner());
    states.add(state);
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    return new HeldDelta(
        latest.generation(),
        number,
        all,
        chunks.stream().map(Chunk::bytes).toList(),
        KindSet.EMPTY);
  }

  void requireStateAt(long number, SimulatedDisk disk) {
    if (!stateOf(disk).equals(states.get((int) number))) {
      throw new AssertionError("a disk differs from snapshot " + number);
    }
  }

  /** Or else the disk would not notice if its log went back to that snapshot. */
  void requireNothingAfter(long number, SimulatedDisk disk) {
    disk.scan(
        0,
        Partitions.COUNT,
        change -> {
          if (numberOf(change) > number) {
            throw new AssertionError("a disk has values of a snapshot that it has not heard of");
          }
        });
  }

  private Snapshot.Base appendBase() {
    Map<StateKey, Long> state = states.getLast();
    BlobRef index = append(latest.number(), pack(KEYS.stream().filter(state::containsKey), state));
    return new Snapshot.Base(latest.number(), index, 0, latest.streamOffsets());
  }

  private BlobRef append(long number, List<Chunk> chunks) {
    var index = new SnapshotIndex(number, latest, Chunk.appendAll(log, Streams.state(0), chunks));
    return Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
  }

  private static List<Chunk> pack(Stream<StateKey> keys, Map<StateKey, Long> state) {
    Chunk.Packer packer = new Chunk.Packer();
    keys.forEach(
        key -> packer.addHot(new Change(key.encode(Partitioner.UNKEYED), valueOf(state.get(key)))));
    return packer.take();
  }

  private static byte[] valueOf(Long number) {
    return number == null ? null : ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  private static long numberOf(Change change) {
    return ByteBuffer.wrap(change.value()).getLong();
  }

  private static Map<StateKey, Long> stateOf(SimulatedDisk disk) {
    Map<StateKey, Long> state = new HashMap<>();
    disk.scan(0, Partitions.COUNT, each -> state.put(StateKey.decode(each.key()), numberOf(each)));
    return state;
  }
}
