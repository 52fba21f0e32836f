package baton.engine.cluster.port;

import baton.steps.bytes.Tag;
import java.util.List;

/**
 * One worker stopped or stuck, or its scheduler stopped, while it was running the code of some
 * requests.
 *
 * @param suspects one for each thread at most, the likeliest first
 */
public record Crash(@Tag(1) long generation, @Tag(2) List<Suspect> suspects) {
  /** Why a request is suspected. */
  public enum Evidence {
    /** Only that it was running, as some request is at any kill of a busy worker. */
    @Tag(1)
    RUNNING,
    /** It was taking enough memory to fill the heap. */
    @Tag(2)
    HEAVY,
    /**
     * Running it threw something that cannot be a request's outcome, such as an OutOfMemoryError.
     */
    @Tag(3)
    THREW,
    /** It was running while the heap was nearly full, though it was not known to take much. */
    @Tag(4)
    HEAP_FULL,
    /** It held its thread for far longer than the limits let any request run. */
    @Tag(5)
    STUCK
  }

  /** {@code workflow} is its class and method. */
  public record Suspect(
      @Tag(1) String requestId, @Tag(2) String workflow, @Tag(3) Evidence evidence) {}

  public boolean names(String requestId) {
    return suspects.stream().anyMatch(suspect -> suspect.requestId.equals(requestId));
  }
}
