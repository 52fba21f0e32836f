package baton;

import java.time.Instant;
import java.util.random.RandomGenerator;

/** The client's request that is running now. */
public final class Request {
  private Request() {}

  public static String id() {
    return World.current().requestId();
  }

  /**
   * The signed-in user who sent it.
   *
   * @throws IllegalStateException unless one has called a {@linkplain Workflow#signedIn workflow
   *     for them}. So there is none in a wake, in an effect's answer, or in a run
   */
  public static Caller caller() {
    return World.current().caller();
  }

  /** Whole milliseconds, taken from the log. It never goes back. */
  public static Instant time() {
    return World.current().time();
  }

  /** Gives the same numbers on every re-execution, and clients cannot predict them. */
  public static RandomGenerator random() {
    return World.current().random();
  }
}
