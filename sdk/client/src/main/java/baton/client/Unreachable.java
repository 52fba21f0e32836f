package baton.client;

/** No worker served a watch, or a run's state, before the deadline. Asking again tries anew. */
public final class Unreachable extends RuntimeException {
  Unreachable(String what, String lastProblem) {
    super("no worker serves " + what + ": " + lastProblem);
  }
}
