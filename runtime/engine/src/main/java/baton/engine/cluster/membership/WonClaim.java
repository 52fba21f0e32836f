package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The result of winning an election: this worker's claim is the last committed record of the
 * control log, and other workers can add nothing but a further claim. The three cases say how the
 * members are to be chosen.
 */
public sealed interface WonClaim {
  ControlLogState logState();

  /**
   * By an outsider, who must first find out who is alive. One that has served before waits less
   * long for them.
   */
  record Cold(ControlLogState logState, boolean hasServed) implements WonClaim {}

  /**
   * By a member, who goes on with the others, itself first, less those that failed.
   *
   * @param onDisks what the disks of some of them hold
   */
  record Failover(
      ControlLogState logState, List<ClusterMember> survivors, Map<ClusterMember, BitSet> onDisks)
      implements WonClaim {}

  /** By a member of a generation that drained for a planned change. */
  record Planned(ControlLogState logState, Roster plan) implements WonClaim {}
}
