package baton.engine.cluster.pending;

import baton.engine.batch.SubmissionReply;
import java.nio.charset.StandardCharsets;

/** How long a wake or a delivery waits after it has failed. */
final class Backoff {
  static final long LONGEST_MILLIS = 300_000;
  private static final long FIRST_MILLIS = 1_000;
  private static final int LONGEST_ERROR = 300;

  private Backoff() {}

  static long millisAfter(int failures) {
    return Math.min(LONGEST_MILLIS, FIRST_MILLIS << Math.min(failures - 1, 16));
  }

  /**
   * Spreads out the retries of those that failed together. It takes up to a quarter off the usual
   * wait, and adds up to a quarter to the wait that a receiver asked for.
   *
   * @param random from 0 to 1
   */
  static long withJitter(int failures, long askedMillis, double random) {
    return (long)
        Math.max(millisAfter(failures) * (1 - random / 4), askedMillis * (1 + random / 4));
  }

  /** Why a wake or an answer did not commit. The reply may be null. */
  static String errorOf(SubmissionReply reply) {
    if (reply == null) {
      return "it found no place in a batch";
    }
    return reply.status() == SubmissionReply.Status.ABORTED
        ? shorten(new String(reply.body(), StandardCharsets.UTF_8))
        : "it was refused as " + reply.status();
  }

  static String shorten(String error) {
    return error.length() <= LONGEST_ERROR ? error : error.substring(0, LONGEST_ERROR) + "…";
  }
}
