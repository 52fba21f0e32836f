package baton.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.server.archive.LogReader;
import baton.server.archive.RetainedSnapshots;
import baton.server.backup.LayeredHistory;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UntouchedEntitiesTest {
  private static final int DELTAS = 8;
  private static final int BASE = 4;

  /** Each value is the number of the delta that wrote it, and null is a deletion. */
  private final Map<StateKey, Integer> state = new HashMap<>();

  @Test
  void findsEachOnceWhereverTheDeployLiesAndHoweverFewKeysItMayHold(@TempDir Path folder)
      throws IOException {
    try (FileLog log = new FileLog(folder)) {
      Snapshot latest = writeHistory(log);
      RetainedSnapshots snapshots =
          new RetainedSnapshots(new LogReader(log, Duration.ZERO), latest);
      BitSet shard = Feed.shard(1, 2);
      for (int first = 1; first <= DELTAS; first++) {
        for (long mostHeldBytes : List.of(0L, 2_000L, Long.MAX_VALUE)) {
          assertThat(untouched(snapshots, latest, first, mostHeldBytes, shard))
              .containsExactlyInAnyOrderElementsOf(writtenBefore(first, shard));
        }
      }
    }
  }

  @Test
  void soItDoesThroughLayersThatHaveAKeySeveralTimes() throws IOException {
    LayeredHistory history = new LayeredHistory(Optional.empty());
    Snapshot latest =
        history.deltas(3).base().deltas(9).layer().deltas(9).layer().deltas(3).latest();
    state.putAll(history.stateAt(latest.number()));
    RetainedSnapshots snapshots =
        new RetainedSnapshots(new LogReader(history.log, Duration.ZERO), latest);
    BitSet shard = Feed.shard(1, 2);
    for (int first = (int) latest.oldestKeptNumber() + 1; first <= latest.number(); first++) {
      for (long mostHeldBytes : List.of(2_000L, Long.MAX_VALUE)) {
        assertThat(untouched(snapshots, latest, first, mostHeldBytes, shard))
            .containsExactlyInAnyOrderElementsOf(writtenBefore(first, shard));
      }
    }
  }

  private static List<String> untouched(
      RetainedSnapshots snapshots, Snapshot latest, int first, long mostHeldBytes, BitSet shard)
      throws IOException {
    List<String> found = new ArrayList<>();
    new UntouchedEntities(
            snapshots,
            latest,
            first,
            mostHeldBytes,
            (index, part, visitor) -> {
              for (Change change : snapshots.changes(index, part)) {
                visitor.visit(change);
              }
            })
        .forEach(shard, each -> found.add(StateKey.decode(each.key()) + "=" + each.value()[0]));
    return found;
  }

  private List<String> writtenBefore(int delta, BitSet shard) {
    return state.entrySet().stream()
        .filter(each -> each.getValue() != null && each.getValue() < delta)
        .filter(each -> shard.get(Change.partitionOf(each.getKey().encode(Partitioner.UNKEYED))))
        .map(Object::toString)
        .toList();
  }

  /** The base is begun at one snapshot, and has values of the next, as a real one may. */
  private Snapshot writeHistory(Log log) {
    Random random = new Random(1);
    Snapshot latest = Snapshot.first(1, 0, Partitioner.UNKEYED);
    for (int number = 1; number <= DELTAS; number++) {
      Map<StateKey, Integer> delta = new HashMap<>();
      for (int i = 0; i < 30; i++) {
        delta.put(new StateKey("A", "k" + random.nextInt(150)), i % 5 == 0 ? null : number);
      }
      state.putAll(delta);
      Snapshot.Base base =
          number == BASE + 1
              ? new Snapshot.Base(BASE, write(log, BASE, latest, state), 0, latest.streamOffsets())
              : latest.base();
      List<BlobRef> indexes =
          Stream.concat(
                  Stream.of(write(log, number, latest, delta)), latest.recentIndexes().stream())
              .toList();
      latest =
          new Snapshot(
              1,
              1,
              number,
              0,
              number,
              0,
              0,
              0,
              indexes,
              latest.streamOffsets(),
              base,
              Snapshot.Base.EMPTY,
              0,
              KindSet.EMPTY,
              List.of(),
              0,
              Partitioner.UNKEYED);
    }
    return latest;
  }

  private static BlobRef write(
      Log log, long number, Snapshot previous, Map<StateKey, Integer> values) {
    Chunk.Packer packer = new Chunk.Packer();
    values.forEach(
        (key, value) ->
            packer.addHot(
                new Change(
                    key.encode(Partitioner.UNKEYED),
                    value == null ? null : new byte[] {value.byteValue()})));
    var index =
        new SnapshotIndex(number, previous, Chunk.appendAll(log, Streams.CATALOG, packer.take()));
    return Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
  }
}
