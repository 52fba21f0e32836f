package baton.engine.cluster.wire;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.storage.SnapshotPart;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;

/**
 * What the members of a generation say to each other. Each message arrives exactly once and in
 * order, or else the generation ends.
 */
public sealed interface Message {
  /** Passed down the tree unchanged. */
  sealed interface Broadcast extends Message {}

  /** For the leader's own part, from the root of the tree. */
  sealed interface Upward extends Message {}

  /** From one member's scheduler to another's. Only they know what the kinds and the bytes mean. */
  @Tag(1)
  record Packet(@Tag(1) int kind, @Tag(2) ByteSlice payload) implements Message {
    public Packet(int kind, byte[] bytes) {
      this(kind, ByteSlice.of(bytes));
    }

    /** The payload by itself, which keeps no peer message alive. */
    public byte[] bytes() {
      return payload.length() == payload.array().length ? payload.array() : payload.toArray();
    }
  }

  /** Every worker has its partitions and the code, so batches may run. */
  @Tag(2)
  record StartBatches() implements Broadcast {}

  @Tag(3)
  record SnapshotCommitted(@Tag(1) Snapshot snapshot) implements Broadcast {}

  /** The prefix is that of its files in the bucket, and empty if it goes to the log. */
  @Tag(4)
  record WriteBase(
      @Tag(1) long number,
      @Tag(2) BitSet partitions,
      @Tag(value = 3, since = ClusterVersion.V0_4_0) String filePrefix)
      implements Broadcast {}

  /**
   * Each owner is to merge the deltas after that number, up to the last snapshot's.
   *
   * @param mostMillis how long that should take at most
   */
  @Tag(value = 30, since = ClusterVersion.V0_4_0)
  record WriteLayer(
      @Tag(1) long afterNumber,
      @Tag(2) Snapshot last,
      @Tag(3) long mostMillis,
      @Tag(4) String filePrefix)
      implements Broadcast {}

  /** Something is waiting for the log, so everyone should see whether they can reach it. */
  @Tag(5)
  record ProbeLog() implements Broadcast {}

  /** These workers hold the others up, and the leader may be among them. */
  @Tag(6)
  record Dismiss(@Tag(1) List<Integer> workers, @Tag(2) LifecycleEvent why) implements Broadcast {}

  /** Sent before the worker reports that it is restored, so it is judged before any batch. */
  @Tag(7)
  record Crashed(@Tag(1) Crash crash) implements Upward {}

  /** An operator asks to take that ID out of quarantine. */
  @Tag(8)
  record Release(@Tag(1) String requestId) implements Upward {}

  /** The requests that are in quarantine from now on, as the log has them. */
  @Tag(9)
  record Quarantined(@Tag(1) List<Quarantine.Hold> holds) implements Broadcast {}

  /**
   * A whole subtree has finished a task.
   *
   * @param lastingBytes with a delta, what its disks say of the partitions that it owns. With a
   *     layer, the bytes of its records of dated IDs.
   * @param storedKinds all that it has encoded so far
   */
  @Tag(10)
  record Report(
      @Tag(1) Task task,
      @Tag(2) long number,
      @Tag(3) List<SnapshotPart> parts,
      @Tag(4) long lastingBytes,
      @Tag(5) KindSet storedKinds)
      implements Upward {
    public Report(Task task, long number, List<SnapshotPart> parts, long lastingBytes) {
      this(task, number, parts, lastingBytes, KindSet.EMPTY);
    }

    public Report(Task task, long number, List<SnapshotPart> parts) {
      this(task, number, parts, 0);
    }
  }

  /** A reading of the clock that gives batches their time, so that an idle owner can follow it. */
  @Tag(11)
  record Clock(@Tag(1) long millis) implements Broadcast {}

  /** That worker has asked to leave, so its absence from the next roster is no sign of a crash. */
  @Tag(12)
  record Leaving(@Tag(1) int worker) implements Broadcast {}

  /**
   * Tells the leader how a member stands with one limited class of effect. A permit is good for one
   * call, and the totals are of this generation.
   *
   * @param wanted how many more it could use now
   * @param spentTotal those whose calls have reached the receiver, or never will
   * @param spentAgoMillis how long ago the latest of those got there, at the least
   */
  @Tag(13)
  record PermitUse(
      @Tag(1) String effectName,
      @Tag(2) EffectReceivers.Allowance allowance,
      @Tag(3) int wanted,
      @Tag(4) long receivedTotal,
      @Tag(5) long spentTotal,
      @Tag(6) int inFlight,
      @Tag(7) int spentAgoMillis)
      implements Message {}

  /** The leader lets a member make that many calls, at once or not at all. */
  @Tag(14)
  record Permits(@Tag(1) String effectName, @Tag(2) int count) implements Message {}

  /** A receiver has asked that this effect wait so much longer. */
  record EffectWait(@Tag(1) String effectId, @Tag(2) long millis) {}

  /** For every member, since any may own these effects' senders in a later generation. */
  @Tag(value = 20, since = ClusterVersion.V0_3_1)
  record EffectWaits(@Tag(1) List<EffectWait> waits) implements Broadcast {}

  /** A planned change waits for the snapshots from now on, so no delta waits for its turn. */
  @Tag(15)
  record HurryDeltas() implements Broadcast {}

  /** The planned change will give that worker those partitions, as their owner or their standby. */
  record Gain(@Tag(1) ClusterMember member, @Tag(2) BitSet partitions) {}

  /** From now on, owners send copies of their deltas to just these workers besides the standbys. */
  @Tag(16)
  record Gains(@Tag(1) List<Gain> gains) implements Broadcast {}

  enum Task {
    @Tag(1)
    RESTORE,
    @Tag(2)
    DELTA,
    @Tag(3)
    BASE,
    @Tag(value = 4, since = ClusterVersion.V0_4_0)
    LAYER
  }
}
