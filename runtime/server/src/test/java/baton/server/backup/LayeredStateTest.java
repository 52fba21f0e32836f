package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogPast;
import baton.server.archive.LogReader;
import baton.server.archive.Past;
import baton.server.archive.RetainedSnapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The readers outside the engine, on a base with layers. */
class LayeredStateTest {
  @TempDir Path bucketFolder;
  @TempDir Path backupFolder;
  private Bucket bucket;
  private LayeredHistory history;

  @BeforeEach
  void begin() {
    bucket = new StoreBucket(new FolderStore(bucketFolder));
    history = new LayeredHistory(Optional.of(bucket));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void theEndOfEveryRunOfABackupCanBeRestored(int seed) throws IOException {
    Random random = new Random(seed);
    history = new LayeredHistory(Optional.of(bucket).filter(_ -> seed % 2 == 0));
    List<Long> ends = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      history.deltas(random.nextInt(1, 4));
      switch (random.nextInt(12)) {
        case 0 -> history.base();
        case 1, 2, 3 -> ends.add(backUp().position() + 1);
        default -> history.layer();
      }
    }

    assertThat(ends).isNotEmpty();
    for (long end : ends) {
      for (Optional<Bucket> target : List.of(Optional.of(bucket), Optional.<Bucket>empty())) {
        assertThat(stateIn(restore(OptionalLong.of(end - 1), target)))
            .isEqualTo(history.stateAt(end));
      }
    }
    assertThat(exactNumbersOf(new BackupPast(new FolderStore(backupFolder))))
        .contains(ends.getLast());
    assertThat(exactNumbersOf(new LogPast(readerOf(history.log))))
        .contains(history.latest().number());
  }

  @Test
  void aBackupThatHasFallenBehindCopiesOnlyTheNewLayers() throws IOException {
    history.deltas(5).base().deltas(5).layer().deltas(5).layer();
    assertThat(backUp().hasGap()).isFalse();
    Set<String> earlier = new FolderStore(backupFolder).sizes().keySet();
    history.deltas(5).layer().deltas(5).layer().deltas(5).layer();

    assertThat(backUp().hasGap()).isTrue();

    assertThat(new FolderStore(backupFolder).sizes().keySet())
        .containsAll(earlier)
        .filteredOn(name -> name.matches("(base|layer)-.*") && !earlier.contains(name))
        .containsExactlyInAnyOrder("layer-17-23.baton", "layer-23-29.baton", "layer-29-35.baton");
  }

  @Test
  void aRestoredClusterSharesTheBucketButNoFile() throws IOException {
    history.deltas(5).layer().deltas(5).layer();
    var _ = backUp();
    Log restored = restore(OptionalLong.empty(), Optional.of(bucket));
    Map<StateKey, Integer> state = history.stateAt(history.latest().number());

    history.base().deltas(1).layer();

    String restoredPrefix = BucketNames.prefixOf(readerOf(restored).head().snapshot().clusterId());
    assertThat(bucket.sizes(restoredPrefix)).isNotEmpty();
    assertThat(stateIn(restored)).isEqualTo(state);
  }

  @Test
  void aFileThatIsMissingShortOrDamagedIsRefusedByName() throws IOException {
    history.deltas(3).base().deltas(3).layer().deltas(3).layer();

    for (String name : bucket.sizes("").keySet()) {
      Path file = bucketFolder.resolve(name);
      byte[] whole = Files.readAllBytes(file);
      byte[] damaged = whole.clone();
      damaged[whole.length / 2] ^= 1;
      for (byte[] bytes : List.of(damaged, Arrays.copyOf(whole, whole.length - 1), new byte[0])) {
        Files.write(file, bytes);
        assertRefusedFor(name);
      }
      Files.delete(file);
      assertRefusedFor(name);
      Files.write(file, whole);
    }

    assertThat(stateIn(history.log)).isEqualTo(history.stateAt(history.latest().number()));
  }

  /** So many deltas are more than it reads ahead, so the trims come at every stage. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 30, 60})
  void aReaderThatTheTrimsOvertakeEndsAtALaterSnapshot(int chunksBeforeTheTrims) {
    history.deltas(3).base().deltas(3).layer().deltas(400);
    LogReader reader = readerOf(history.log);
    LogHead first = reader.head();
    Map<StateKey, Integer> state = new HashMap<>();
    AtomicInteger chunkCount = new AtomicInteger();

    LogHead last =
        RetainedSnapshots.forEachChunkCatchingUp(
            reader,
            first,
            changes -> {
              if (chunkCount.incrementAndGet() == chunksBeforeTheTrims) {
                history.deltas(2).layer().deltas(2).layer();
              }
              LayeredHistory.apply(changes, state);
            });

    assertThat(last.snapshot()).isEqualTo(history.latest()).isNotEqualTo(first.snapshot());
    assertThat(state).isEqualTo(history.stateAt(last.snapshot().number()));
  }

  /**
   * Every later version must read these files. If this fails, fix the code and leave them alone.
   * They are the bucket, the base and a backup of this very history.
   */
  @Test
  void theFilesOfClusterVersion17StayReadable() throws IOException {
    Path kept = Path.of("src/test/resources/formats/layers");
    history.deltas(3).base().deltas(3).layer().deltas(3).layer();
    Snapshot.Base base = history.latest().base();

    Log log =
        new LayeredHistory.MemoryLog(
            Optional.of(new StoreBucket(new FolderStore(kept.resolve("bucket")))));
    Snapshot.Base keptBase =
        ProtoCodec.of(Snapshot.Base.class).decode(Files.readAllBytes(kept.resolve("base")));
    Map<StateKey, Integer> state = new HashMap<>();
    for (SnapshotIndex index : StateIndexes.ofBase(log, keptBase)) {
      for (SnapshotPart part : index.parts()) {
        LayeredHistory.apply(Chunk.decode(Blobs.read(log, part.blobRef())), state);
      }
    }
    assertThat(state).isEqualTo(history.stateAt(base.lastNumber()));
    Set<String> names = log.bucket().orElseThrow().sizes("").keySet();
    assertThat(
            BucketNames.unneeded(
                names, history.latest(), history.latest(), Timeline.EMPTY, Set.of()))
        .isEmpty();

    Log restored = new LayeredHistory.MemoryLog(Optional.empty());
    var _ =
        new BackupRestorer(new FolderStore(kept.resolve("backup")), OptionalLong.empty())
            .fill(restored);
    assertThat(stateIn(restored)).isEqualTo(history.stateAt(history.latest().number()));
    history.base().deltas(1).layer();
    assertThat(
            BucketNames.unneeded(
                names, history.latest(), history.latest(), Timeline.EMPTY, Set.of()))
        .containsExactlyInAnyOrderElementsOf(names);
  }

  private void assertRefusedFor(String name) {
    assertThatThrownBy(() -> stateIn(history.log))
        .isInstanceOf(LogUnavailable.class)
        .hasMessageContaining(name);
  }

  /** The snapshots whose state it claims to give, each of which must be right. */
  private List<Long> exactNumbersOf(Past past) throws IOException {
    Map<StateKey, Integer> state = new HashMap<>();
    List<Long> numbers = new ArrayList<>();
    past.visit(
        new Past.Visitor() {
          @Override
          public void cut(Snapshot snapshot) {
            if (past.isExactAt(snapshot)) {
              assertThat(state).isEqualTo(history.stateAt(snapshot.number()));
              numbers.add(snapshot.number());
            }
          }

          @Override
          public void changes(BitSet partitions, int plainBytes, Supplier<byte[]> chunk) {
            LayeredHistory.apply(Chunk.decode(chunk.get()), state);
          }
        });
    return numbers;
  }

  private Backup.Result backUp() throws IOException {
    return Backup.take(readerOf(history.log), new FolderStore(backupFolder), Long.MAX_VALUE);
  }

  private Log restore(OptionalLong position, Optional<Bucket> target) throws IOException {
    Log empty = new LayeredHistory.MemoryLog(target);
    var _ = new BackupRestorer(new FolderStore(backupFolder), position).fill(empty);
    return empty;
  }

  private static Map<StateKey, Integer> stateIn(Log log) {
    LogReader reader = readerOf(log);
    RetainedSnapshots snapshots = new RetainedSnapshots(reader, reader.head().snapshot());
    Map<StateKey, Integer> state = new HashMap<>();
    snapshots.forEachChunk(_ -> true, changes -> LayeredHistory.apply(changes, state));
    return state;
  }

  private static LogReader readerOf(Log log) {
    return new LogReader(log, Duration.ZERO);
  }
}
