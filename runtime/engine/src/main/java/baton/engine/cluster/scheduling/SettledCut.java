package baton.engine.cluster.scheduling;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import java.util.List;

/**
 * A snapshot that has been cut, and all of whose batches are committed. The snapshot itself may
 * never be, but its deltas are right whatever happens next, since the log alone decides the state.
 *
 * @param snapshotPosition that of the snapshot before it, which its deltas apply to
 * @param withoutDeltas the members of its generation that owned no partition
 */
public record SettledCut(
    long generation,
    long number,
    long snapshotPosition,
    CutPoint at,
    List<ClusterMember> withoutDeltas) {

  /**
   * Whether a generation may go on from it. Only a member's delta or its own process can tell which
   * kinds it has stored, and a deploy's review must know them all.
   */
  public boolean fits(Snapshot first, Roster roster) {
    return number == first.number() + 1
        && snapshotPosition == first.position()
        && roster.members().containsAll(withoutDeltas);
  }
}
