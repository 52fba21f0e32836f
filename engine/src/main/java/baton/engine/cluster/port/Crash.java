package baton.engine.cluster.port;

import java.util.List;

/**
 * One worker stopped, or its scheduler did, while it was running the code of some requests.
 *
 * @param suspects one for each thread at most, the likeliest first
 */
public record Crash(long generation, List<Suspect> suspects) {
  /** {@code workflow} is its class and method. */
  public record Suspect(String requestId, String workflow) {}

  public boolean names(String requestId) {
    return suspects.stream().anyMatch(suspect -> suspect.requestId.equals(requestId));
  }
}
