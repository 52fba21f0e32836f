package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore that takes several reads of the log, which no simulated seed is large enough for. */
class RestoreTest {
  private static final int VALUES = 40;
  private static final int VALUE_BYTES = 750_000;
  private static final int STATE = Streams.state(0);

  private final MemoryLog log = new MemoryLog();
  private final BitSet owned = BitSet.valueOf(new long[] {1});
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final List<Change> written = new ArrayList<>();
  private final Map<Byte, byte[]> latest = new HashMap<>();
  private final Map<Byte, byte[]> ownRecords = new HashMap<>();
  private boolean holdsPartitionZero;
  private Snapshot snapshot;
  private IntPredicate readFails;
  private int readCount;
  private long nanos;
  private WorkerClock clock;
  private LocalSnapshotStore localStore;

  @BeforeEach
  void followALargeSnapshot() {
    snapshot = writeSnapshot();
    startWanting(owned);
  }

  private void startWanting(BitSet partitions) {
    jobs.clear();
    Platform platform = platform();
    clock = new WorkerClock(platform);
    Telemetry telemetry = new Telemetry(platform, Long.MAX_VALUE);
    localStore =
        new LocalSnapshotStore(
            Settings.DEFAULT.snapshots().maxUncutBytes(),
            clock,
            telemetry,
            () -> new Jobs(clock, telemetry, platform),
            new FlakyLog(),
            new EmptyDisk(),
            /* fillLink= */ null,
            () -> {});
    localStore.want(partitions, new BitSet());
    localStore.follow(snapshot);
  }

  @Test
  void aFailedReadCostsOnlyThatRead() {
    readFails = read -> read == 2;
    runFor(40);
    assertThat(localStore.lowestWatermark(owned)).isEqualTo(1);
    assertThat(written).hasSize(VALUES);
    Map<Byte, byte[]> restored = new HashMap<>();
    written.forEach(change -> restored.put(change.key()[2], change.value()));
    assertThat(restored).containsExactlyInAnyOrderEntriesOf(latest);
  }

  @Test
  void theTroubleEndsWithTheFirstReadThatSucceeds() {
    readFails = _ -> true;
    runFor(10);
    assertThat(localStore.awaitedTroubleMillis()).isPositive();
    readFails = _ -> false;
    runFor(1);
    assertThat(localStore.lowestWatermark(owned)).isZero();
    assertThat(localStore.awaitedTroubleMillis()).isZero();
  }

  @Test
  void aRestoreThatWasDroppedStartsFromTheBeginning() {
    readFails = read -> read >= 1;
    runFor(10);
    int writtenBefore = written.size();
    localStore.want(new BitSet(), new BitSet());
    runFor(10);
    assertThat(jobs).isEmpty();
    readFails = _ -> false;
    localStore.want(owned, new BitSet());
    runFor(40);
    assertThat(localStore.lowestWatermark(owned)).isEqualTo(1);
    assertThat(written).hasSize(writtenBefore + VALUES);
  }

  /** No later deletion would reach those keys, so they would outlive every purge. */
  @Test
  void whatADroppedRestoreHasWrittenIsErased() {
    restoreHalf();
    assertThat(localStore.hasNothingBefore(1)).isFalse();

    localStore.want(new BitSet(), new BitSet());
    runFor(10);
    assertThat(holdsPartitionZero).isFalse();
    assertThat(localStore.hasNothingBefore(1)).isTrue();
  }

  @Test
  void soIsWhatWasWrittenBeforeACrash() {
    restoreHalf();

    startWanting(new BitSet());
    runFor(10);
    assertThat(holdsPartitionZero).isFalse();
  }

  private void restoreHalf() {
    readFails = read -> read >= 5;
    runFor(20);
    assertThat(holdsPartitionZero).isTrue();
  }

  /** On a slow link, the read that follows a failure takes long and may well succeed. */
  @Test
  void afterAFailureOneReadIsMadeAtATimeAndItsTimeIsNoTrouble() {
    readFails = read -> read < 4;
    while (readCount < 4) {
      runFor(1);
    }
    long troubleMillis = localStore.awaitedTroubleMillis();
    for (int i = 0; i < 1_000; i++) {
      tick();
    }

    assertThat(jobs).hasSize(1);
    assertThat(localStore.awaitedTroubleMillis()).isEqualTo(troubleMillis);
  }

  @Test
  void aStandbyThatBecomesTheOwnerStopsPacingItsRestore() {
    startAsStandbyOf(owned);

    localStore.want(owned, new BitSet());
    tick();
    while (localStore.lowestWatermark(owned) == 0) {
      assertThat(jobs).isNotEmpty();
      runFor(1);
    }

    assertThat(written).hasSize(VALUES);
  }

  @Test
  void itDoesNotWaitForTheManyPartitionsThatItStillDoesNotOwn() {
    BitSet others = BitSet.valueOf(new long[] {0b1110});
    startAsStandbyOf(BitSet.valueOf(new long[] {0b1111}));

    localStore.suspendOthers();
    localStore.want(owned, others);
    runFor(200);

    assertThat(localStore.lowestWatermark(owned)).isEqualTo(1);
    assertThat(localStore.lowestWatermark(others)).isZero();
  }

  /** An outsider read the first, and was cut off while the log had another in its place. */
  @Test
  void aHeldDeltaIsNotAppliedIfTheLogHasDroppedItsSnapshot() {
    Snapshot first = Snapshot.first(7, 0, Partitioner.UNKEYED);
    List<Chunk> early = chunksOf((byte) 1);
    snapshot = writeAfter(first, 0, early);
    startWanting(new BitSet());
    localStore.hold(
        new HeldDelta(0, 1, owned, early.stream().map(Chunk::bytes).toList(), KindSet.EMPTY));
    runFor(10);

    Snapshot inItsPlace = writeAfter(first, 9, chunksOf((byte) 2));
    localStore.followIn(9, writeAfter(inItsPlace, 9, List.of()));
    readFails = _ -> false;
    localStore.want(owned, new BitSet());
    runFor(40);

    assertThat(localStore.lowestWatermark(owned)).isEqualTo(2);
    assertThat(written.getLast().value()).containsExactly(2);
  }

  private static List<Chunk> chunksOf(byte value) {
    Chunk.Packer packer = new Chunk.Packer();
    packer.addHot(new Change(new byte[] {0, 0, 0}, new byte[] {value}));
    return packer.take();
  }

  private void startAsStandbyOf(BitSet partitions) {
    readFails = _ -> false;
    localStore.want(BitSet.valueOf(new long[] {1 << 8}), partitions);
    while (written.isEmpty()) {
      runFor(1);
    }
  }

  private void tick() {
    nanos += Settings.TICK_MILLIS * 1_000_000L;
    clock.tick();
    localStore.tick();
  }

  /** One job ends in each tick. */
  private void runFor(int ticks) {
    for (int i = 0; i < ticks; i++) {
      if (!jobs.isEmpty()) {
        jobs.remove().run().run();
      }
      tick();
    }
  }

  /** Keys come more than once, so the order of the steps matters. */
  private Snapshot writeSnapshot() {
    SplittableRandom random = new SplittableRandom(1);
    Chunk.Packer packer = new Chunk.Packer();
    for (int i = 0; i < VALUES; i++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      byte name = (byte) random.nextInt(VALUES / 2);
      packer.addHot(new Change(new byte[] {0, 0, name}, value));
      latest.put(name, value);
    }
    return writeAfter(Snapshot.first(7, 0, Partitioner.UNKEYED), 0, packer.take());
  }

  private Snapshot writeAfter(Snapshot previous, long generation, List<Chunk> chunks) {
    long number = previous.number() + 1;
    List<SnapshotPart> parts = Chunk.appendAll(log, STATE, chunks);
    BlobRef index =
        Blobs.write(
            log,
            Streams.CATALOG,
            SnapshotIndex.CODEC.encode(new SnapshotIndex(number, previous, parts)));
    Snapshot.Base none = Snapshot.Base.EMPTY;
    return new Snapshot(
        7,
        7,
        number,
        generation,
        number,
        0,
        0,
        0,
        Stream.concat(Stream.of(index), previous.recentIndexes().stream()).toList(),
        none.streamOffsets(),
        none,
        none,
        0,
        KindSet.EMPTY,
        List.of(),
        0,
        Partitioner.UNKEYED);
  }

  private Platform platform() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) -> {
              if (method.getName().equals("start")) {
                jobs.add((Job) arguments[0]);
              }
              return nanos;
            });
  }

  private final class FlakyLog extends MemoryLog {
    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      if (stream == STATE && readFails.test(readCount++)) {
        throw new LogUnavailable("a log node has just died");
      }
      return log.read(stream, offsets);
    }
  }

  /** Notes what is written to partition zero. */
  private final class EmptyDisk implements Disk {
    @Override
    public void writeAcknowledgment(byte[] note) {}

    @Override
    public Optional<byte[]> acknowledgment() {
      return Optional.empty();
    }

    @Override
    public String setAside(long clusterId, byte[] note) {
      throw new AssertionError("there is only one cluster");
    }

    @Override
    public Optional<byte[]> noteOfSetAside(long clusterId) {
      return Optional.empty();
    }

    @Override
    public void dropSetAside(long clusterId) {}

    @Override
    public byte[] read(byte[] key) {
      return ownRecords.get(key[2]);
    }

    @Override
    public void write(List<Change> changes) {
      for (Change change : changes) {
        if (change.partition() == 0) {
          written.add(change);
          holdsPartitionZero = true;
        } else {
          ownRecords.put(change.key()[2], change.value());
        }
      }
    }

    @Override
    public Scan scan(BitSet partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void expireBefore(long horizonMillis) {}

    @Override
    public void erase(int fromPartition, int toPartition) {
      holdsPartitionZero &= fromPartition > 0;
    }
  }
}
