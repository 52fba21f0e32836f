package baton.engine.cluster.wire;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.storage.SnapshotPart;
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
  record Packet(int kind, byte[] bytes) implements Message {}

  /** Every worker has its partitions and the code, so batches may run. */
  record StartBatches() implements Broadcast {}

  record SnapshotCommitted(Snapshot snapshot) implements Broadcast {}

  record WriteBase(long number, BitSet partitions) implements Broadcast {}

  /** Something is waiting for the log, so everyone should see whether they can reach it. */
  record ProbeLog() implements Broadcast {}

  /** These workers hold the others up, and the leader may be among them. */
  record Dismiss(List<Integer> workers, LifecycleEvent why) implements Broadcast {}

  /** Sent before the worker reports that it is restored, so it is judged before any batch. */
  record Crashed(Crash crash) implements Upward {}

  /** An operator asks to take that ID out of quarantine. */
  record Release(String requestId) implements Upward {}

  /** The requests that are in quarantine from now on, as the log has them. */
  record Quarantined(List<Quarantine.Hold> holds) implements Broadcast {}

  /**
   * A whole subtree has finished a task.
   *
   * @param lastingBytes with a delta, what its disks say of the partitions that it owns
   * @param storedKinds all that it has encoded so far
   */
  record Report(
      Task task, long number, List<SnapshotPart> parts, long lastingBytes, KindSet storedKinds)
      implements Upward {
    public Report(Task task, long number, List<SnapshotPart> parts, long lastingBytes) {
      this(task, number, parts, lastingBytes, KindSet.EMPTY);
    }

    public Report(Task task, long number, List<SnapshotPart> parts) {
      this(task, number, parts, 0);
    }
  }

  /** A reading of the clock that gives batches their time, so that an idle owner can follow it. */
  record Clock(long millis) implements Broadcast {}

  /** That worker has asked to leave, so its absence from the next roster is no sign of a crash. */
  record Leaving(int worker) implements Broadcast {}

  enum Task {
    RESTORE,
    DELTA,
    BASE
  }
}
