package baton.server.backup;

import java.io.IOException;
import java.util.concurrent.Future;

/** Hands the outcome of a follower's other threads to its next run. */
final class BackgroundWork {
  private BackgroundWork() {}

  /** The work must be done. */
  static <T> T resultOf(Future<T> work) throws IOException {
    if (work.state() == Future.State.FAILED) {
      Throwable cause = work.exceptionNow();
      throw cause instanceof IOException failure
          ? failure
          : new IOException(cause.getMessage(), cause);
    }
    return work.resultNow();
  }
}
