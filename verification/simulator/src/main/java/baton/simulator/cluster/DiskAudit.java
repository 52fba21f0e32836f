package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Checks the disks at the end of a simulation: the owners must hold exactly the serial run's state,
 * and the standbys the same.
 */
final class DiskAudit {
  private DiskAudit() {}

  /** The owners hold the serial run's state and a record for each ID, and the standbys the same. */
  static void checkDisks(SimulatedCluster cluster, LogOracle oracle) {
    Roster roster = oracle.roster().orElseThrow();
    Map<StateKey, byte[]> owned = owned(cluster, oracle);
    oracle.reference().checkState(owned);
    require(
        owned.keySet().stream()
            .filter(StateKey::isRequest)
            .map(StateKey::key)
            .filter(id -> !oracle.isIdleWake(id))
            .collect(Collectors.toSet())
            .equals(oracle.requestIds()),
        "the disks do not hold one record for each request ID");
    if (roster.size() > 1) {
      checkApart(roster, ClusterMember::zone, "zone");
      checkApart(roster, ClusterMember::machine, "machine");
      Map<StateKey, byte[]> spare = contents(cluster, roster, PartitionAssignment::standby);
      require(
          spare.keySet().equals(owned.keySet()), "the standbys have other keys than the owners");
      owned.forEach(
          (key, value) ->
              require(
                  isCopy(cluster, key, value, spare.get(key))
                      || isCopy(cluster, key, spare.get(key), value),
                  "a standby differs on " + key));
    }
  }

  /** A copy has the same bytes, but a record that a base has read may lack its internal call. */
  static boolean isCopy(SimulatedCluster cluster, StateKey key, byte[] original, byte[] copy) {
    return Arrays.equals(original, copy)
        || (cluster.machines.stream().anyMatch(machine -> machine.disk.scannedKeys.contains(key))
            && Arrays.equals(
                RequestRecord.withoutInternalCall(
                        new Change(key.encode(Partitioner.UNKEYED), original))
                    .value(),
                copy));
  }

  static Map<StateKey, byte[]> owned(SimulatedCluster cluster, LogOracle oracle) {
    return contents(cluster, oracle.roster().orElseThrow(), PartitionAssignment::owned);
  }

  private static void checkApart(Roster roster, Function<ClusterMember, ?> domainOf, String kind) {
    if (roster.members().stream().map(domainOf).distinct().count() > 1) {
      int[] owners = roster.holders(PartitionAssignment::owned);
      int[] standbys = roster.holders(PartitionAssignment::standby);
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        require(
            !domainOf
                .apply(roster.member(owners[partition]))
                .equals(domainOf.apply(roster.member(standbys[partition]))),
            "a standby is in its owner's " + kind);
      }
    }
  }

  private static Map<StateKey, byte[]> contents(
      SimulatedCluster cluster, Roster roster, Function<PartitionAssignment, BitSet> role) {
    Map<StateKey, byte[]> contents = new HashMap<>();
    Map<String, SimulatedMachine> machines =
        cluster.machines.stream()
            .collect(Collectors.toMap(SimulatedMachine::address, machine -> machine));
    for (PartitionAssignment assignment : roster.assignments()) {
      require(!assignment.owned().intersects(assignment.standby()), "a worker is its own standby");
      machines
          .get(assignment.member().address())
          .disk
          .scan(
              0,
              Partitions.COUNT,
              change -> {
                if (role.apply(assignment).get(change.partition())) {
                  contents.put(StateKey.decode(change.key()), change.value());
                }
              });
    }
    return contents;
  }
}
