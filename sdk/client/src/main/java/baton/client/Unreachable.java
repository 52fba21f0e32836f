package baton.client;

/** No worker served a watch before the deadline. Asking for its next result tries again. */
public final class Unreachable extends RuntimeException {
  Unreachable(String lastProblem) {
    super("no worker serves the watch: " + lastProblem);
  }
}
