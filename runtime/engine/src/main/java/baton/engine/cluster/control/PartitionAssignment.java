package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterMember;
import java.util.BitSet;

/**
 * The partitions that a member owns, and those for which it is the standby. The sets must not be
 * changed.
 */
public record PartitionAssignment(ClusterMember member, BitSet owned, BitSet standby) {
  public BitSet kept() {
    BitSet kept = (BitSet) owned.clone();
    kept.or(standby);
    return kept;
  }
}
