package baton.server.history;

import java.time.Instant;

/**
 * An answer covers every request from that position up to the end position, and no other.
 *
 * @param isEndUnsettled whether acknowledged requests may lie beyond the end
 */
public record Reach(
    long position, long timeMillis, Limit limit, long endPosition, boolean isEndUnsettled) {
  /** Why it goes no further back. */
  public enum Limit {
    BEGINNING,
    STATE,
    INPUT,
    MEMORY
  }

  /** For the operator. */
  public String describe() {
    String since =
        "This reaches back to position %d, at %s. "
            .formatted(position, Instant.ofEpochMilli(timeMillis));
    String start =
        switch (limit) {
          case BEGINNING -> "This reaches back to the cluster's beginning.";
          case STATE -> since + "The state before that is no longer here; a backup may have it.";
          case INPUT ->
              since
                  + "Earlier requests are not here. Those before a restore need --backup, and keepFeedSeconds keeps the others.";
          case MEMORY ->
              since + "Earlier requests need more memory; use `baton history` with a larger heap.";
        };
    return isEndUnsettled
        ? start + " Requests from position %d on show once a worker runs.".formatted(endPosition)
        : start;
  }
}
