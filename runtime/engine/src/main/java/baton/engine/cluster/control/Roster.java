package baton.engine.cluster.control;

import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.state.Partitions;
import baton.engine.state.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * The configuration of one generation: its members, the partitions of each, and the application's
 * code. Members are numbered by their place in it, and worker zero is the leader.
 */
public record Roster(long generation, List<PartitionAssignment> assignments, DeployedCode code)
    implements ControlEntry {
  public static final int NOBODY = -1;

  public Roster {
    if (assignments.isEmpty()) {
      throw new IllegalArgumentException("a roster has a leader");
    }
  }

  public int size() {
    return assignments.size();
  }

  public ClusterMember member(int worker) {
    return assignments.get(worker).member();
  }

  public List<ClusterMember> members() {
    return assignments.stream().map(PartitionAssignment::member).toList();
  }

  /** The member's number, or {@link #NOBODY}. */
  public int indexOf(ClusterMember member) {
    return members().indexOf(member);
  }

  public Placement placement() {
    int[] owners = holders(PartitionAssignment::owned);
    return new Placement(size(), partition -> owners[partition]);
  }

  /** For each partition, the worker that has it in that role, or {@link #NOBODY}. */
  public int[] holders(Function<PartitionAssignment, BitSet> role) {
    int[] holders = new int[Partitions.COUNT];
    Arrays.fill(holders, NOBODY);
    for (int worker = 0; worker < size(); worker++) {
      int holder = worker;
      PartitionRanges.forEach(
          role.apply(assignments.get(worker)),
          (from, to) -> Arrays.fill(holders, from, to, holder));
    }
    return holders;
  }
}
