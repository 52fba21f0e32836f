package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Snapshot.Base;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.BaseReader;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.state.Change;
import baton.engine.state.ColdChanges;
import baton.engine.state.DatedIds;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * An owner creates and deletes keys, and logs deltas and bases. Another worker follows it through
 * crashes, old disks, absences, lost copies and failed reads, and must end with the same keys.
 */
@Tag("campaign")
class DeletionTest {
  private static final int SEEDS = Boolean.getBoolean("baton.long") ? 3_000 : 100;
  private static final int NAMES = 30;
  private static final int KEPT_SNAPSHOTS = 10;
  private static final int STATE = Streams.state(0);

  @Test
  void aDeletedKeyNeverReturnsAndABaseHasNoExpiredRecord() {
    int baseCount = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Owner owner = new Owner(random);
      Follower follower = new Follower(owner, random);
      for (int round = 0; round < 10; round++) {
        for (int step = random.nextInt(25); step > 0; step--) {
          follower.endure(owner.snapshot());
        }
        assertThat(follower.catchUp()).as("seed %d", seed).isEqualTo(owner.unexpired());
      }
      baseCount += owner.baseCount;
    }
    assertThat(baseCount).isGreaterThan(5 * SEEDS);
  }

  /** It once applied that delta, erased the result as too old, and began again for ever. */
  @Test
  void anEmptyDiskPassesOverAHeldDeltaThatIsOlderThanBothBases() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Owner owner = new Owner(random);
      Follower follower = new Follower(owner, random);
      follower.localStore.want(new BitSet(), new BitSet());
      follower.localStore.hold(owner.snapshot());
      follower.localStore.follow(owner.snapshots.getLast());
      for (int i = 0; i < 3; i++) {
        owner.snapshot();
      }
      BitSet some = BitSet.valueOf(new long[] {1});
      follower.localStore.follow(owner.snapshots.getLast());
      follower.localStore.want(some, new BitSet());
      follower.runFor(100);
      assertThat(follower.localStore.lowestWatermark(some)).isEqualTo(4);
    }
  }

  private static BitSet allPartitions() {
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    return all;
  }

  /** The number of a snapshot is also its time, and the value of whatever it writes. */
  private static final class Owner {
    final MemoryLog log = new MemoryLog();
    final List<Snapshot> snapshots =
        new ArrayList<>(List.of(Snapshot.first(7, 0, Partitioner.UNKEYED)));
    int baseCount;

    private final SplittableRandom random;
    private final UndoableDisk disk = new UndoableDisk();
    private final Overlay overlay = new Overlay(disk, Partitioner.UNKEYED);
    private final Map<StateKey, Byte> model = new HashMap<>();
    private final List<Chunk> baseChunks = new ArrayList<>();
    private BaseReader baseReader;
    private Snapshot baseStart;

    Owner(SplittableRandom random) {
      this.random = random;
    }

    /** Returns the standby's copy of the delta. */
    HeldDelta snapshot() {
      Snapshot last = snapshots.getLast();
      long number = last.number() + 1;
      change((byte) number, number);
      Chunk.Packer packer = new Chunk.Packer();
      ColdChanges.separate(overlay.cut(), 0, packer::addHot, packer::addCold);
      List<Chunk> chunks = packer.take();
      BlobRef index = append(number, last, chunks);
      Base base = continueBase();
      snapshots.add(
          new Snapshot(
              last.clusterId(),
              last.fingerprintKey(),
              number,
              0,
              number,
              number,
              Math.max(0, number - KEPT_SNAPSHOTS),
              0,
              Stream.concat(Stream.of(index), last.recentIndexes().stream())
                  .limit(SnapshotIndex.REACH)
                  .toList(),
              last.streamOffsets(),
              base == null ? last.base() : base,
              base == null ? last.spare() : last.base(),
              0,
              last.storedKinds(),
              List.of(),
              0,
              last.partitioner()));
      List<byte[]> bytes = chunks.stream().map(Chunk::bytes).toList();
      Chunk.writeAll(bytes, allPartitions(), disk);
      overlay.dropOldestCut();
      return new HeldDelta(0, number, allPartitions(), bytes, KindSet.EMPTY);
    }

    Map<StateKey, Byte> unexpired() {
      Map<StateKey, Byte> kept = new HashMap<>(model);
      long horizonMillis = snapshots.getLast().horizonMillis();
      kept.keySet()
          .removeIf(key -> key.isRequest() && DatedIds.millisOf(key.key()) < horizonMillis);
      return kept;
    }

    private void change(byte value, long millis) {
      String datedId = new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString();
      write(StateKey.ofRequest(datedId), value);
      write(new StateKey("Order", datedId), value);
      if (random.nextBoolean()) {
        long earlier = Math.max(0, millis - random.nextInt(20));
        delete(new StateKey("Order", new UUID(earlier << 16 | 0x7000, Long.MIN_VALUE).toString()));
      }
      for (int left = random.nextInt(6); left > 0; left--) {
        StateKey key = new StateKey("Hold", "h" + random.nextInt(NAMES));
        if (random.nextBoolean()) {
          write(key, value);
        } else {
          delete(key);
        }
      }
    }

    private void write(StateKey key, byte value) {
      overlay.write(key, new byte[] {value});
      model.put(key, value);
    }

    private void delete(StateKey key) {
      overlay.delete(key);
      model.remove(key);
    }

    /** Returns null unless that finished one. */
    private Base continueBase() {
      if (baseReader == null) {
        baseStart = snapshots.getLast();
        baseReader = new BaseReader(disk, allPartitions(), baseStart.horizonMillis(), 600);
        baseChunks.clear();
      }
      BaseReader.Step step = baseReader.next();
      baseChunks.addAll(step.chunks());
      if (!step.isLast()) {
        return null;
      }
      assertThat(baseChunks.stream().flatMap(chunk -> Chunk.decode(chunk.bytes()).stream()))
          .noneMatch(change -> change.dateMillis() < baseStart.horizonMillis());
      baseReader = null;
      baseCount++;
      long number = baseStart.number();
      return new Base(number, append(number, baseStart, baseChunks), 0, baseStart.streamOffsets());
    }

    private BlobRef append(long number, Snapshot previous, List<Chunk> chunks) {
      List<SnapshotPart> parts = Chunk.appendAll(log, STATE, chunks);
      return Blobs.write(
          log,
          Streams.CATALOG,
          SnapshotIndex.CODEC.encode(new SnapshotIndex(number, previous, parts)));
    }
  }

  private static final class Follower {
    private final Owner owner;
    private final SplittableRandom random;
    private final UndoableDisk disk = new UndoableDisk();
    private final List<Job> jobs = new ArrayList<>();
    private WorkerClock clock;
    private LocalSnapshotStore localStore;
    private int absentSnapshots;
    private long nanos;

    Follower(Owner owner, SplittableRandom random) {
      this.owner = owner;
      this.random = random;
      restart(0);
    }

    void endure(HeldDelta copy) {
      if (absentSnapshots-- > 0) {
        return;
      }
      if (random.nextInt(5) > 0) {
        localStore.hold(copy);
      }
      localStore.follow(owner.snapshots.getLast());
      runFor(random.nextInt(8));
      switch (random.nextInt(12)) {
        case 0, 1 -> restart(random.nextInt(40));
        case 2 -> restart(random.nextInt(1 + disk.stepCount()));
        case 3 -> absentSnapshots = random.nextInt(15);
        case 4 -> localStore.want(somePartitions(), new BitSet());
        case 5 -> localStore.want(new BitSet(), somePartitions());
        default -> {}
      }
    }

    /** Returns what it then holds, without the records that it was told have expired. */
    Map<StateKey, Byte> catchUp() {
      Snapshot latest = owner.snapshots.getLast();
      localStore.want(allPartitions(), new BitSet());
      localStore.follow(latest);
      for (int ticks = 0; localStore.lowestWatermark(allPartitions()) < latest.number(); ticks++) {
        assertThat(ticks).isLessThan(1_000);
        runFor(1);
      }
      Map<StateKey, Byte> held = new HashMap<>();
      for (Change change : disk.contentsOf(allPartitions())) {
        if (change.dateMillis() >= disk.horizonMillis()) {
          held.put(StateKey.decode(change.key()), change.value()[0]);
        }
      }
      return held;
    }

    /** It may first hear from a leader that is out of date. */
    private void restart(int stepsLost) {
      disk.goBack(stepsLost);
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
              flakyLog(),
              disk,
              /* fillLink= */ null,
              () -> {});
      localStore.want(allPartitions(), new BitSet());
      localStore.follow(owner.snapshots.get(random.nextInt(owner.snapshots.size())));
      runFor(random.nextInt(4));
    }

    private void runFor(int ticks) {
      for (int i = 0; i < ticks; i++) {
        if (!jobs.isEmpty()) {
          jobs.remove(random.nextInt(jobs.size())).run().run();
        }
        nanos += Settings.TICK_MILLIS * 1_000_000L;
        clock.tick();
        localStore.tick();
      }
    }

    private BitSet somePartitions() {
      BitSet some = new BitSet();
      int from = random.nextInt(Partitions.COUNT);
      some.set(from, random.nextInt(from, Partitions.COUNT));
      return some;
    }

    private MemoryLog flakyLog() {
      return new MemoryLog() {
        @Override
        public List<byte[]> read(int stream, long[] offsets) {
          if (stream == STATE && random.nextInt(4) == 0) {
            throw new LogUnavailable("a log node has just died");
          }
          return owner.log.read(stream, offsets);
        }
      };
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
  }
}
