package baton.engine.cluster.admission;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.steps.calls.Catalogue;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Submissions that came together. They may run in several batches, and are answered in parts. */
final class SubmissionGroup {
  /** One of a group's submissions. */
  record QueuedSubmission(SubmissionGroup group, int index, Submission submission)
      implements ClientRequest {
    @Override
    public long client() {
      return group.client;
    }

    @Override
    public boolean isAwaited() {
      return group.isAwaited();
    }

    @Override
    public long maxWaitMillis() {
      return group.maxWaitMillis;
    }
  }

  private static final int OVERHEAD_BYTES = 64;

  /** How many of its submissions are in their client's queue, which keeps this count. */
  int queuedCount;

  private final long client;
  private final long admittedMillis;
  private final long maxWaitMillis;
  private final Catalogue readWith;
  private final ReplyListener listener;
  private final BooleanSupplier isAwaited;

  // What has been resolved, in that order. The listener has heard the first toldCount.
  private final int[] resolvedIndexes;
  private final SubmissionReply[] replies;
  private int resolvedCount;
  private int toldCount;

  /** Null for each that has been resolved. */
  private final QueuedSubmission[] lines;

  private final long bytes;
  private long lastTurnMillis;
  private long replyBytes;
  private boolean isFull;

  SubmissionGroup(
      long client,
      List<Submission> submissions,
      Catalogue readWith,
      ReplyListener listener,
      BooleanSupplier isAwaited,
      long admittedMillis,
      long maxWaitMillis) {
    this.maxWaitMillis = maxWaitMillis;
    this.isAwaited = isAwaited;
    this.client = client;
    this.readWith = readWith;
    this.listener = listener;
    this.admittedMillis = admittedMillis;
    lastTurnMillis = admittedMillis;
    replies = new SubmissionReply[submissions.size()];
    lines = new QueuedSubmission[submissions.size()];
    resolvedIndexes = new int[submissions.size()];
    long total = 0;
    for (int i = 0; i < lines.length; i++) {
      lines[i] = new QueuedSubmission(this, i, submissions.get(i));
      total += bytesOf(lines[i]);
    }
    bytes = total;
  }

  static int bytesOf(QueuedSubmission queued) {
    return OVERHEAD_BYTES
        + (queued.submission instanceof Submission.Call call ? call.call().length : 0);
  }

  long client() {
    return client;
  }

  /** Whether the code that runs now, if it is known, would not have read that call the same. */
  boolean isOutdated(QueuedSubmission queued, Catalogue running) {
    return mayBeOutdated(running)
        && queued.submission instanceof Submission.Call call
        && !readWith.readsLike(running, call.call());
  }

  boolean mayBeOutdated(Catalogue running) {
    return readWith != null && running != null && readWith != running;
  }

  long admittedMillis() {
    return admittedMillis;
  }

  /** When a batch last took any of it, or else when it was admitted. */
  long lastTurnMillis() {
    return lastTurnMillis;
  }

  void hadTurn(long nowMillis) {
    lastTurnMillis = nowMillis;
  }

  int size() {
    return lines.length;
  }

  boolean isAwaited() {
    return isAwaited.getAsBoolean();
  }

  long bytes() {
    return bytes;
  }

  long replyBytes() {
    return replyBytes;
  }

  /** Whether it can hold no more replies, so that its client must ask again for the rest. */
  boolean isFull() {
    return isFull;
  }

  void markFull() {
    isFull = true;
  }

  void forEachUnresolved(Consumer<QueuedSubmission> action) {
    for (QueuedSubmission queued : lines) {
      if (queued != null) {
        action.accept(queued);
      }
    }
  }

  /** A null reply tells the client to retry. Returns whether that was the last. */
  boolean resolve(QueuedSubmission queued, SubmissionReply reply) {
    if (lines[queued.index] != queued) {
      throw new IllegalStateException("a submission was answered twice");
    }
    lines[queued.index] = null;
    if (reply != null) {
      boolean wantsBody =
          !(queued.submission instanceof Submission.Lookup lookup) || lookup.wantsBody();
      replies[resolvedCount] =
          wantsBody
              ? reply
              : new SubmissionReply(
                  reply.status(), reply.position(), reply.timeMillis(), new byte[0]);
      replyBytes += replies[resolvedCount].body().length;
    }
    resolvedIndexes[resolvedCount++] = queued.index;
    return resolvedCount == lines.length;
  }

  boolean hasUntoldAnswers() {
    return toldCount < resolvedCount;
  }

  void tellListener() {
    int from = toldCount;
    toldCount = resolvedCount;
    listener.answered(
        Arrays.copyOfRange(resolvedIndexes, from, toldCount),
        Arrays.copyOfRange(replies, from, toldCount));
  }
}
