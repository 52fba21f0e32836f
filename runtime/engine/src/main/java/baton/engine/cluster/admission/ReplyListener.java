package baton.engine.cluster.admission;

import baton.engine.batch.SubmissionReply;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Hears the answers to submissions that came together, in parts, as they become known. */
public interface ReplyListener {
  /**
   * Each submission is in exactly one part. The listener may keep both arrays.
   *
   * @param indexes which of the submissions are answered
   * @param replies the answer for each of those indexes, or null if its client must retry
   */
  void answered(int[] indexes, SubmissionReply[] replies);

  /** The worker has taken none of the submissions, so the client must retry them all. */
  default void refuseAll(int count) {
    answered(IntStream.range(0, count).toArray(), new SubmissionReply[count]);
  }

  /** Calls back once, when all of that many submissions are answered. */
  static ReplyListener gathering(int count, Consumer<SubmissionReply[]> callback) {
    return new ReplyListener() {
      private final SubmissionReply[] all = new SubmissionReply[count];
      private int unansweredCount = count;

      @Override
      public void answered(int[] indexes, SubmissionReply[] replies) {
        for (int i = 0; i < indexes.length; i++) {
          all[indexes[i]] = replies[i];
        }
        unansweredCount -= indexes.length;
        if (unansweredCount == 0) {
          callback.accept(all);
        }
      }
    };
  }
}
