package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;
import java.util.BitSet;

/**
 * The partitions that a member owns, and those for which it is the standby. The sets must not be
 * changed.
 *
 * @param isResting whether it has shed its work because it is slow. It then owns nothing, does not
 *     lead, and is given neither busy objects nor clients
 */
public record PartitionAssignment(
    @Tag(1) ClusterMember member,
    @Tag(2) BitSet owned,
    @Tag(3) BitSet standby,
    @Tag(value = 4, since = ClusterVersion.V0_4_0) boolean isResting) {
  public PartitionAssignment(ClusterMember member, BitSet owned, BitSet standby) {
    this(member, owned, standby, /* isResting= */ false);
  }

  public BitSet kept() {
    BitSet kept = (BitSet) owned.clone();
    kept.or(standby);
    return kept;
  }
}
