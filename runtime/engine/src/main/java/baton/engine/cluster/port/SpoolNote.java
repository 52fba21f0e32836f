package baton.engine.cluster.port;

/**
 * What a log node says of its own {@link Spool}, in a record of that spool. It writes one when a
 * start finds that the spool may have lost records, and whenever the epoch changes within a run of
 * its process. So a note also seals the spool against every connection of an earlier epoch. No note
 * takes back another.
 *
 * <p>Epochs begin at a random number and may wrap around, so only their differences are compared.
 *
 * @param epoch the spool's when this was written
 * @param runEpoch the first that this run of the node's process has seen
 * @param lost what the spool may lack of all that it had acknowledged before that run
 * @param isTrusted whether the operator has said at this start that the log may go on
 */
public record SpoolNote(int node, long epoch, long runEpoch, Extent lost, boolean isTrusted) {
  /** In the order of gravity. */
  public enum Extent {
    NONE,

    /** One bad record at the very end, which is what a power loss leaves of an append. */
    LAST_RECORD,
    ANY_RECORD
  }

  /** Whether the node's process has run since that epoch, and so has kept all its records. */
  public boolean hasRunSince(long earlierEpoch) {
    return isAtMost(runEpoch, earlierEpoch) && isAtMost(earlierEpoch, epoch);
  }

  /** Whether this run began after that epoch, or has a topic that was made anew. */
  public boolean isOfARunAfter(long earlierEpoch) {
    return !isAtMost(runEpoch, earlierEpoch);
  }

  private static boolean isAtMost(long one, long other) {
    return other - one >= 0 && other - one <= Integer.MAX_VALUE;
  }
}
