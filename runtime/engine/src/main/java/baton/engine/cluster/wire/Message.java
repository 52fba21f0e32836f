package baton.engine.cluster.wire;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Payload;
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

  /** For the leader's own part, from the root of the tree or straight from an appender. */
  sealed interface Upward extends Message {}

  /** A packet of the scheduler's rounds. */
  record Packet(byte[] bytes) implements Message {}

  /**
   * The sender, or a worker below it in the tree, has requests that need a batch after that one.
   */
  record BatchWanted(long afterNumber) implements Upward {}

  /** Every worker is to run another batch, after those before it. */
  record OpenBatch(long number, long timeMillis, IdRules idRules) implements Broadcast {}

  /** One of a worker's two parts of a batch, for its appender. It may be empty. */
  record InputPart(long batchStart, boolean isAfterRun, byte[] part) implements Message {}

  /** That many parts are in the log. */
  record Logged(long batchStart, int partCount, Payload parts) implements Upward {}

  /** The manifests up to that position are committed. */
  record Durable(long position) implements Broadcast {}

  /** Logged batches, joined into one. A snapshot has what comes before the first position. */
  record Replay(List<Batch> batches, long firstPosition, long endPosition, List<Payload> parts)
      implements Broadcast {}

  /** Every worker has its partitions and the code, so batches may run. */
  record StartBatches() implements Broadcast {}

  /** What follows is new work, which starts from that position and time. */
  record StartServing(Batch first) implements Broadcast {}

  /**
   * Asks for a delta, after the batches that have been opened so far, or where a replay has stopped
   * for it.
   */
  record CutSnapshot(long number) implements Broadcast {}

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
