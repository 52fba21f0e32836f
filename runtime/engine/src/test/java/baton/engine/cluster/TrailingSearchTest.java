package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.code.StateSearch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Ref;
import baton.review.upgrade.SearchPlan;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the switch of a deploy reads from the log, when nothing has been searched ahead of it. */
class TrailingSearchTest {
  private final List<String> searchedKeys = new ArrayList<>();
  private int readCount;
  private final MemoryLog log =
      new MemoryLog() {
        @Override
        public List<byte[]> read(int stream, long[] offsets) {
          readCount++;
          return super.read(stream, offsets);
        }
      };
  private Snapshot latest = Snapshot.first(1, 0, Partitioner.UNKEYED);

  @Test
  void manySmallDeltasAreReadLatestFirstWithFewCalls() {
    IntStream.range(0, 1_000).forEach(_ -> addDelta(100));

    assertThat(allowsSwitch()).isTrue();
    assertThat(searchedKeys)
        .isEqualTo(IntStream.range(0, 1_000).mapToObj(Integer::toString).toList().reversed());
    assertThat(readCount).isLessThan(50);
  }

  @Test
  void onlyAFewLargeDeltasMayHoldUpTheSwitch() {
    IntStream.range(0, 4).forEach(_ -> addDelta(20 << 20));
    assertThat(allowsSwitch()).isTrue();

    addDelta(20 << 20);
    assertThat(allowsSwitch()).isFalse();
  }

  @Test
  void anEntityThatFailsTheKeyCheckSinceTheReviewPreventsTheSwitch() {
    addDelta(1);
    List<Ref> changed = List.of(new Ref(Kind.METHOD, "Email", "equals"));
    SearchPlan plan = new SearchPlan(new TreeMap<>(), changed, Set.of());

    assertThat(allowsSwitch(plan, (Program.StateCheck) (_, _, _) -> Optional.empty())).isTrue();
    assertThat(allowsSwitch(plan, (Program.StateCheck) (_, _, _) -> Optional.of("two are equal")))
        .isFalse();
  }

  private boolean allowsSwitch() {
    Program.KindReader reader =
        (_, key, _) -> {
          searchedKeys.add(key);
          return new BitSet();
        };
    return allowsSwitch(
        new SearchPlan(new TreeMap<>(Map.of(0, "Note")), List.of(), Set.of()), reader);
  }

  private boolean allowsSwitch(SearchPlan plan, Object reader) {
    Program next =
        (Program)
            Proxy.newProxyInstance(
                Program.class.getClassLoader(),
                new Class<?>[] {Program.class},
                (_, method, arguments) ->
                    method.getName().equals("resource")
                        ? Map.of(SearchPlan.RESOURCE, plan.toBytes()).get(arguments[0])
                        : reader);
    return new StateSearch(log, next, () -> (Program.StateCheck) reader).allowsSwitchAt(0, latest);
  }

  /** It has one entity, and claims to be of that size. */
  private void addDelta(int plainBytes) {
    Chunk.Packer packer = new Chunk.Packer();
    byte[] key = new StateKey("Item", Long.toString(latest.number())).encode(Partitioner.UNKEYED);
    packer.addHot(new Change(key, new byte[1]));
    SnapshotPart part = Chunk.appendAll(log, Streams.CODE, packer.take()).getFirst();
    List<SnapshotPart> parts =
        List.of(new SnapshotPart(part.partitions(), part.blobRef(), plainBytes));
    SnapshotIndex index = new SnapshotIndex(latest.number() + 1, latest, parts);
    BlobRef written = Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
    List<BlobRef> recent =
        Stream.concat(Stream.of(written), latest.recentIndexes().stream())
            .limit(SnapshotIndex.REACH)
            .toList();
    latest =
        new Snapshot(
            1,
            1,
            index.number(),
            0,
            0,
            0,
            0,
            0,
            recent,
            latest.streamOffsets(),
            latest.base(),
            latest.spare(),
            0,
            latest.storedKinds(),
            List.of(),
            0,
            Partitioner.UNKEYED);
  }
}
