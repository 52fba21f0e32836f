package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.state.Partitioner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Makes a {@link FaultSimulation} write many layers, to the log or to a bucket, and adds purges and
 * the bucket's faults. It requires that nothing is trimmed or deleted which the latest snapshot
 * keeps, and that a purge deletes all the rest.
 */
final class LayerTrials {
  private static final long PURGE_REMINDER = 100 * MILLI;

  private final SimulatedCluster cluster;
  private final EventLoop eventLoop;
  private final LogOracle oracle;
  private final SplittableRandom random;

  /** Null if the bases lie in the log. */
  private final SimulatedBucket bucket;

  private final Set<String> everNeededFiles = new HashSet<>();

  /** For each file that was given up, when. */
  private final Map<String, Long> neededUntil = new HashMap<>();

  /** What the latest snapshot keeps, as of the last change to its base. */
  private List<BlobRef> needed = List.of();

  private Snapshot.Base neededFor;
  private long purgeNumber;
  private boolean hasCopy;

  LayerTrials(long seed, SimulatedCluster cluster, LogOracle oracle) {
    this.cluster = cluster;
    this.oracle = oracle;
    eventLoop = cluster.eventLoop;
    random = new SplittableRandom(seed).split().split();
    cluster.settings =
        cluster
            .settings
            .with("snapshotMillis", 25 << random.nextInt(4))
            .with("minBytesBetweenBases", 4096L << random.nextInt(4))
            .with("layerMillis", 50 << random.nextInt(5));
    bucket = random.nextInt(3) == 0 ? null : cluster.log.addBucket();
    cluster.log.trimObserver = this::requireNeeded;
    Runnable earlier = oracle.snapshotObserver;
    oracle.snapshotObserver =
        () -> {
          earlier.run();
          noteNeeded();
        };
    if (bucket != null) {
      cluster.log.nodePlaces = List.of(new Log.NodePlace("log-0", OptionalLong.of(1)));
      // The state then seems large, so bases are rare.
      long extraBytes = 1L << random.nextInt(14, 26);
      cluster.machines.forEach(machine -> machine.disk.extraLastingBytes = extraBytes);
      String others = BucketNames.prefixOf(0, Snapshot.first(seed, 0, Partitioner.UNKEYED));
      bucket.put(others, new byte[1]);
      bucket.deletionObserver =
          name -> {
            require(!name.equals(others), "another cluster's file is deleted");
            require(
                !hasCopy || !everNeededFiles.contains(name),
                "a file is deleted that a copy of the log may need");
            require(!filesOf(needed).contains(name), "a file is deleted that a kept base needs");
            long graceMillis =
                (long) BucketNames.GRACE_PERIODS * cluster.settings.snapshots().trimMillis();
            // A worker's clock moves in steps of up to four ticks.
            require(
                !neededUntil.containsKey(name)
                    || eventLoop.now() - neededUntil.get(name)
                        >= (graceMillis - 4 * Settings.TICK_MILLIS) * MILLI,
                "a file is deleted before an idle original could have objected");
          };
    }
  }

  /** Adds its own events, which are all over by then. */
  void sufferFor(long micros) {
    for (int i = random.nextInt(3); i > 0; i--) {
      eventLoop.after(random.nextLong(micros), this::purge);
    }
    if (bucket == null) {
      return;
    }
    bucket.flakiness = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    eventLoop.after(micros, () -> bucket.flakiness = 0);
    for (int i = random.nextInt(3); i > 0; i--) {
      long at = random.nextLong(micros);
      long until = eventLoop.now() + at + random.nextLong(micros - at);
      eventLoop.after(at, () -> bucket.downUntil = until);
    }
  }

  /** One worker is given another bucket, until an operator restarts it. */
  void maybeMisdirect(long micros) {
    if (bucket != null && random.nextInt(4) == 0) {
      SimulatedMachine machine = cluster.machines.get(random.nextInt(cluster.machines.size()));
      long at = random.nextLong(micros / 2);
      eventLoop.after(at, () -> machine.hasAnotherBucket = true);
      eventLoop.after(
          at + random.nextLong(SECOND, micros / 2),
          () -> {
            machine.hasAnotherBucket = false;
            if (machine.process().isPresent()) {
              machine.stop();
              machine.start();
            }
          });
    }
  }

  /** As an operator's command does, it asks again until the log shows the result. */
  void purge() {
    if (oracle.snapshot() != null) {
      purgeNumber = oracle.snapshotNumber() + 2;
      eventLoop.count("purges", 1);
      remind(purgeNumber);
    }
  }

  /** A copy of the log nodes' disks has got as far as this cluster, in an epoch of its own. */
  void addFileOfACopy() {
    if (bucket != null && oracle.snapshot().epochId() != 0) {
      hasCopy = true;
      String ours = BucketNames.prefixOf(0, oracle.snapshot());
      bucket.put(ours.replaceFirst("\\w+-$", "other-"), new byte[1]);
    }
  }

  boolean isPurging() {
    return oracle.snapshot().oldestBaseNumber() < purgeNumber;
  }

  /** A late write may leave a file that no base has ever had. */
  boolean hasOnlyNeededFiles() {
    Set<String> kept = filesOf(needed);
    return bucket == null
        || bucket.names().stream().filter(everNeededFiles::contains).allMatch(kept::contains);
  }

  private void remind(long number) {
    if (number == purgeNumber && isPurging()) {
      cluster.processes().forEach(each -> each.post(worker -> worker.purgeBefore(number)));
      eventLoop.after(PURGE_REMINDER, () -> remind(number));
    }
  }

  /** Later deltas lie beyond these. */
  private void noteNeeded() {
    Snapshot latest = oracle.snapshot();
    if (latest.base().equals(neededFor)) {
      return;
    }
    neededFor = latest.base();
    filesOf(needed).forEach(name -> neededUntil.put(name, eventLoop.now()));
    needed = new ArrayList<>();
    for (Snapshot.Base base : List.of(latest.base(), latest.spare())) {
      for (BlobRef index : BaseAudit.indexesOf(base, latest, oracle::bytesOf)) {
        needed.add(index);
        SnapshotIndex.CODEC
            .decode(oracle.bytesOf(index))
            .parts()
            .forEach(part -> needed.add(part.blobRef()));
      }
    }
    everNeededFiles.addAll(filesOf(needed));
    requireNeeded();
    require(
        bucket == null || bucket.names().containsAll(filesOf(needed)),
        "a base is committed whose files are not in the bucket");
  }

  private void requireNeeded() {
    require(
        needed.stream().allMatch(cluster.log::keeps), "the log is trimmed past what a base needs");
  }

  private static Set<String> filesOf(List<BlobRef> blobs) {
    return blobs.stream()
        .filter(BlobRef::isInBucket)
        .map(BlobRef::file)
        .collect(Collectors.toSet());
  }
}
