package baton.engine.cluster.batching;

import baton.engine.batch.Reply;
import baton.engine.batch.Request;
import baton.engine.batch.Submission;
import java.util.List;
import java.util.function.Consumer;

/** Submissions that came together and are answered together, though maybe not in one batch. */
final class Ticket {
  /** One of a ticket's submissions. */
  record Line(Ticket ticket, int index, Submission submission) implements Request {}

  private static final int OVERHEAD_BYTES = 64;

  private final long client;
  private final long admittedMillis;
  private final Consumer<Reply[]> callback;
  private final Reply[] replies;

  /** Null for each that has been resolved. */
  private final Line[] lines;

  private final long bytes;
  private long replyBytes;
  private int unresolvedCount;
  private boolean isFull;

  Ticket(
      long client, List<Submission> submissions, Consumer<Reply[]> callback, long admittedMillis) {
    this.client = client;
    this.callback = callback;
    this.admittedMillis = admittedMillis;
    replies = new Reply[submissions.size()];
    lines = new Line[submissions.size()];
    unresolvedCount = lines.length;
    long total = 0;
    for (int i = 0; i < lines.length; i++) {
      lines[i] = new Line(this, i, submissions.get(i));
      total += bytesOf(lines[i]);
    }
    bytes = total;
  }

  static int bytesOf(Line line) {
    return OVERHEAD_BYTES
        + (line.submission instanceof Submission.Call call ? call.call().length : 0);
  }

  long client() {
    return client;
  }

  long admittedMillis() {
    return admittedMillis;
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

  void forEachUnresolved(Consumer<Line> action) {
    for (Line line : lines) {
      if (line != null) {
        action.accept(line);
      }
    }
  }

  /** A null reply tells the client to retry. Returns whether that was the last. */
  boolean resolve(Line line, Reply reply) {
    if (lines[line.index] != line) {
      throw new IllegalStateException("a submission was answered twice");
    }
    lines[line.index] = null;
    replies[line.index] = reply;
    replyBytes += reply == null ? 0 : reply.body().length;
    return --unresolvedCount == 0;
  }

  void callBack() {
    callback.accept(replies);
  }
}
