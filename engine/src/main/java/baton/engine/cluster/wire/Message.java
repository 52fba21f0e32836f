package baton.engine.cluster.wire;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Filing;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.storage.Part;
import baton.steps.Limits;
import java.util.List;

/** Arrives once and in order, or else the generation ends. */
public sealed interface Message {
  /** Passed down the tree unchanged. */
  sealed interface Broadcast extends Message {}

  /** For the leader's own part, from the root of the tree or straight from a scribe. */
  sealed interface Upward extends Message {}

  /** The scheduler's. */
  record Packet(byte[] bytes) implements Message {}

  /** Something below has submissions that it did not offer at that seal. */
  record Want(long sealNumber) implements Upward {}

  /** Asks how many submissions each worker has for the next batch. */
  record Seal(long sealNumber) implements Broadcast {}

  /** {@code needsCut}: some worker holds so many changes that it needs a snapshot first. */
  record Offer(int count, boolean needsCut) implements Upward {}

  /**
   * Opens a batch, and grants a subtree some of its positions.
   *
   * @param groupCount the submissions of all the workers that share the receiver's scribe
   */
  record Open(
      Batch.Span span,
      long endPosition,
      Limits limits,
      long grantStart,
      int grantCount,
      int groupCount)
      implements Message {}

  /** A worker's piece, for its scribe. */
  record Contribution(long batchStart, int count, int groupCount, int batchCount, byte[] piece)
      implements Message {}

  /** That many of a batch's submissions are in the log. */
  record Logged(long batchStart, int count, Filing pieces) implements Upward {}

  /** The manifests up to that position have counted. */
  record Durable(long position) implements Broadcast {}

  /** Logged batches, joined into one. */
  record Replay(
      List<Batch.Span> spans,
      long endPosition,
      Limits limits,
      List<Long> condemned,
      List<Filing> pieces)
      implements Broadcast {}

  /**
   * Every worker has its partitions and the code, so batches may run. The lessons are those of the
   * leader's last scheduler.
   */
  record Go(byte[] lessons) implements Broadcast {}

  /** What follows is new work. */
  record Serve() implements Broadcast {}

  /** Asks for a delta, after the batches that have been opened so far. */
  record Cut(long number) implements Broadcast {}

  record Counted(Snapshot snapshot) implements Broadcast {}

  record WriteBase(long number) implements Broadcast {}

  /** Something is waiting for the log, so everyone should see whether they can reach it. */
  record ProbeLog() implements Broadcast {}

  /** These workers hold the others up, and the leader may be among them. */
  record Dismiss(List<Integer> workers, Notice why) implements Broadcast {}

  /** A whole subtree has finished a task. {@code storedKinds}: all that it has encoded so far. */
  record Report(Task task, long number, List<Part> parts, KindSet storedKinds) implements Upward {
    public Report(Task task, long number, List<Part> parts) {
      this(task, number, parts, KindSet.EMPTY);
    }
  }

  enum Task {
    RESTORE,
    DELTA,
    BASE
  }
}
