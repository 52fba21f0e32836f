package baton.engine.cluster.serving;

import baton.engine.cluster.control.Manifest;
import baton.engine.run.KeptWork;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Set;

/**
 * A heuristic: how long a leader puts off a failover, so that the surviving hosts' last batches are
 * committed and their {@link KeptWork} counts. The longest lane sets the time of a replay, so a
 * host is worth waiting for as far as its lane would outlast those of the failed. Journal page 518
 * has the figures.
 */
final class HostDrain {
  /** A lane takes 10 microseconds or more for a position, and a wait may be in vain. */
  private static final long NANOS_FOR_A_POSITION = 5_000;

  private static final long MAX_NANOS = 400_000_000;

  /** By first position, the worker of each host's batch that is not committed. */
  private final Long2IntMap uncommitted = new Long2IntOpenHashMap();

  // By worker, the positions that its host was given.
  private long[] sinceTheCut;
  private long[] beforeTheCut;

  HostDrain(int workerCount) {
    sinceTheCut = new long[workerCount];
    beforeTheCut = new long[workerCount];
  }

  void placed(int worker, long firstPosition, long endPosition) {
    uncommitted.put(firstPosition, worker);
    sinceTheCut[worker] += endPosition - firstPosition;
  }

  void committed(Manifest manifest) {
    manifest.batches().forEach(listed -> uncommitted.remove(listed.firstPosition()));
  }

  void cut() {
    beforeTheCut = sinceTheCut;
    sinceTheCut = new long[beforeTheCut.length];
  }

  /** Counted from when no more batches were placed. It falls as those are committed. */
  long patienceNanos(Set<Integer> failed) {
    long awaited = uncommitted.values().intStream().mapToLong(this::laneOf).max().orElse(0);
    long lost = failed.stream().mapToLong(this::laneOf).max().orElse(0);
    return Math.clamp(NANOS_FOR_A_POSITION * (awaited - lost), 0, MAX_NANOS);
  }

  private long laneOf(int worker) {
    return beforeTheCut[worker] + sinceTheCut[worker];
  }
}
