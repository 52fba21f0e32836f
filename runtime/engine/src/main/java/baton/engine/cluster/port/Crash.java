package baton.engine.cluster.port;

import java.util.List;

/**
 * One worker stopped or stuck, or its scheduler stopped, while it was running the code of some
 * requests.
 *
 * @param suspects one for each thread at most, the likeliest first
 */
public record Crash(long generation, List<Suspect> suspects) {
  /** Why a request is suspected. */
  public enum Evidence {
    /** Only that it was running, as some request is at any kill of a busy worker. */
    RUNNING,
    /** It was taking enough memory to fill the heap. */
    HEAVY,
    /**
     * Running it threw something that cannot be a request's outcome, such as an OutOfMemoryError.
     */
    THREW,
    /** It was running while the heap was nearly full, though it was not known to take much. */
    HEAP_FULL,
    /** It held its thread for far longer than the limits let any request run. */
    STUCK
  }

  /** {@code workflow} is its class and method. */
  public record Suspect(String requestId, String workflow, Evidence evidence) {}

  public boolean names(String requestId) {
    return suspects.stream().anyMatch(suspect -> suspect.requestId.equals(requestId));
  }
}
