package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.Tag;
import java.util.BitSet;

/**
 * The partitions that a member owns, and those for which it is the standby. The sets must not be
 * changed.
 */
public record PartitionAssignment(
    @Tag(1) ClusterMember member, @Tag(2) BitSet owned, @Tag(3) BitSet standby) {
  public BitSet kept() {
    BitSet kept = (BitSet) owned.clone();
    kept.or(standby);
    return kept;
  }
}
