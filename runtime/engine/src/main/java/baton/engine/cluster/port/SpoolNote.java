package baton.engine.cluster.port;

import java.util.Set;

/**
 * What a log node says of its own {@link Spool}, in a record of that spool. It writes one whenever
 * the epoch changes within a run of its process, and whenever it learns of a loss or makes up for
 * one. So a note also seals the spool against every connection of an earlier epoch.
 *
 * <p>Epochs begin at a random number and may wrap around, so only their differences are compared.
 *
 * @param epoch the spool's when this was written
 * @param runEpoch the first that this run of the node's process has seen
 */
public record SpoolNote(int node, long epoch, long runEpoch, Loss loss) {
  /** In the order of gravity. */
  public enum Extent {
    NONE,

    /** One bad record at the very end, which is what a power loss leaves of an append. */
    LAST_RECORD,
    ANY_RECORD
  }

  /**
   * What the spool may lack of all that it has acknowledged.
   *
   * @param lastEpoch it has kept every record of a later one
   * @param copiedPeers it has got back whatever it had committed together with each of these
   */
  public record Loss(Extent extent, long lastEpoch, Set<Integer> copiedPeers) {
    public static final Loss NONE = new Loss(Extent.NONE, 0, Set.of());

    public Loss {
      copiedPeers = Set.copyOf(copiedPeers);
    }

    public boolean affects(long epoch) {
      return extent != Extent.NONE && lastEpoch - epoch >= 0;
    }

    public boolean affectsCommitsWith(int peer) {
      return extent != Extent.NONE && !copiedPeers.contains(peer);
    }
  }

  /** Whether the node's process has run since that epoch, and so has kept all its records. */
  public boolean hasRunSince(long earlierEpoch) {
    return earlierEpoch - runEpoch >= 0 && epoch - earlierEpoch >= 0;
  }

  /** Whether a record that these two spools have committed may now be on neither. */
  public boolean mayShareALossWith(SpoolNote other) {
    return loss.affectsCommitsWith(other.node)
        && other.loss.affectsCommitsWith(node)
        && (loss.extent == Extent.ANY_RECORD || other.loss.extent == Extent.ANY_RECORD);
  }
}
