package baton.engine.cluster.serving;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.cluster.scheduling.SettledCut;
import baton.engine.run.KeptWork;
import baton.engine.scheduler.common.BatchReport;
import baton.steps.bytes.Tag;
import java.util.List;

/** What members and their leader say to each other, apart from what their actors do. */
public sealed interface SchedulerControl {
  ProtoCodec<SchedulerControl> CODEC = ProtoCodec.of(SchedulerControl.class);

  /**
   * The replay has ended at that position. New requests start from the batch's position and time.
   *
   * @param foreignWorkers those that lack the batch's environment
   * @param lacksLargestWorker whether the cluster has had one that is clearly larger than any now
   * @param smallestHeapBytes zero from a leader of 0.3.0
   * @param lastEpochId that of the timeline's epoch before this generation's
   */
  @Tag(1)
  record Serve(
      @Tag(1) Batch first,
      @Tag(2) long replayedPosition,
      @Tag(3) int largestWorker,
      @Tag(4) long largestBudgetBytes,
      @Tag(5) List<Integer> foreignWorkers,
      @Tag(6) boolean lacksLargestWorker,
      @Tag(7) long smallestHeapBytes,
      @Tag(value = 8, since = ClusterVersion.V0_4_0) long lastEpochId)
      implements SchedulerControl {}

  /** The replay has paused for a snapshot. */
  @Tag(2)
  record CutReplay() implements SchedulerControl {}

  /**
   * A {@link BatchReport} whose input is inline, or else in the log.
   *
   * @param isUnawaited false from a worker of 0.3.1, and ignored by one
   * @param answerCount a hint, which is zero from a worker of 0.4.0
   */
  @Tag(3)
  record Closed(
      @Tag(1) long firstPosition,
      @Tag(2) List<Long> sources,
      @Tag(3) List<Payload> parts,
      @Tag(4) long digest,
      @Tag(5) int plainBytes,
      @Tag(6) boolean isUnawaited,
      @Tag(7) int answerCount)
      implements SchedulerControl {}

  /** The sender holds so many changes that the snapshot of that number should be cut at once. */
  @Tag(4)
  record CutWanted(@Tag(1) long number) implements SchedulerControl {}

  /** The sender has run out of room for changes that are not on its disk, or has room again. */
  @Tag(5)
  record FullOfChanges(@Tag(1) boolean isFull) implements SchedulerControl {}

  /**
   * The sender's {@code budgetBytes}, environment and heap. Each member says them once, before the
   * replay.
   *
   * @param heapBytes zero from a worker of 0.3.0
   */
  @Tag(6)
  record MemoryBudget(@Tag(1) long bytes, @Tag(2) String environment, @Tag(3) long heapBytes)
      implements SchedulerControl {
    boolean isClearlyBelow(long otherBytes) {
      return isClearlyBelow(bytes, otherBytes);
    }

    /** Heaps that are meant to be equal differ a little. */
    static boolean isClearlyBelow(long bytes, long otherBytes) {
      return otherBytes - bytes > bytes / 4;
    }
  }

  /** To the worker that is to coordinate the replay. */
  @Tag(7)
  record ReplayBatches(
      @Tag(1) List<LoggedBatch> batches,
      @Tag(2) boolean isLast,
      @Tag(3) long smallestBudgetBytes,
      @Tag(4) List<Integer> foreignWorkers)
      implements SchedulerControl {}

  /** To that worker, once it has paused: have a snapshot cut, and go on. */
  @Tag(8)
  record ResumeReplay() implements SchedulerControl {}

  /**
   * From the worker that coordinates it: the replay has ended at that {@link CutPoint}, or else
   * paused there.
   *
   * @param needsLargerWorker whether it can get no further. A leader of 0.3.0 has it try again
   */
  @Tag(9)
  record Replayed(
      @Tag(1) long position,
      @Tag(2) long timeMillis,
      @Tag(3) long horizonMillis,
      @Tag(4) long digest,
      @Tag(5) boolean hasEnded,
      @Tag(6) boolean needsLargerWorker)
      implements SchedulerControl {
    static Replayed of(CutPoint at, boolean hasEnded) {
      return new Replayed(
          at.position(), at.timeMillis(), at.horizonMillis(), at.digest(), hasEnded, false);
    }

    static Replayed outgrownAt(CutPoint at) {
      return new Replayed(
          at.position(), at.timeMillis(), at.horizonMillis(), at.digest(), false, true);
    }

    CutPoint at() {
      return new CutPoint(position, timeMillis, horizonMillis, digest);
    }
  }

  /** Only a leader of 0.4.0 sends it, and it is ignored. */
  @Tag(value = 10, since = ClusterVersion.V0_4_0)
  record Spooling(@Tag(1) boolean isOn) implements SchedulerControl {}

  /** The sender's host cannot keep up. See {@link Prices}. */
  @Tag(value = 15, since = ClusterVersion.V0_4_0)
  record Backlog() implements SchedulerControl {}

  /** To the leader: how much the sender's hosts have to do. See {@link HostSpread}. */
  @Tag(value = 20, since = ClusterVersion.V0_4_1)
  record HostsLoaded(@Tag(1) int load) implements SchedulerControl {}

  /** From the leader: the snapshot under way is a {@link SettledCut}, at that {@link CutPoint}. */
  @Tag(value = 11, since = ClusterVersion.V0_4_0)
  record CutSettled(
      @Tag(1) long number,
      @Tag(2) long snapshotPosition,
      @Tag(3) long position,
      @Tag(4) long timeMillis,
      @Tag(5) long horizonMillis,
      @Tag(6) long digest)
      implements SchedulerControl {
    static CutSettled of(long number, long snapshotPosition, CutPoint at) {
      return new CutSettled(
          number,
          snapshotPosition,
          at.position(),
          at.timeMillis(),
          at.horizonMillis(),
          at.digest());
    }

    SettledCut in(Roster roster) {
      return new SettledCut(
          roster.generation(),
          number,
          snapshotPosition,
          new CutPoint(position, timeMillis, horizonMillis, digest),
          roster.assignments().stream()
              .filter(each -> each.owned().isEmpty())
              .map(PartitionAssignment::member)
              .toList());
    }
  }

  /** Before its {@link MemoryBudget}: the sender has all its partitions at that cut. */
  @Tag(value = 12, since = ClusterVersion.V0_4_0)
  record CutOffered(@Tag(1) long position, @Tag(2) long digest) implements SchedulerControl {}

  /** The answer to that, before anything of the replay. */
  @Tag(value = 13, since = ClusterVersion.V0_4_0)
  record CutChosen(@Tag(1) boolean isTaken) implements SchedulerControl {}

  /** Before its {@link MemoryBudget}: the sender's host has left that {@link KeptWork}. */
  @Tag(value = 14, since = ClusterVersion.V0_4_0)
  record WorkOffered(@Tag(1) long seed, @Tag(2) long keptFrom, @Tag(3) List<Long> batches)
      implements SchedulerControl {}
}
