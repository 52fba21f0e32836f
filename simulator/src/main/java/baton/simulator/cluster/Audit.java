package baton.simulator.cluster;

import static baton.simulator.cluster.Truth.require;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Share;
import baton.engine.cluster.port.Member;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Looks at the disks of a cluster at rest. */
final class Audit {
  private Audit() {}

  /** The owners hold the serial run's state and a record for each ID, and the standbys the same. */
  static void checkDisks(Cluster cluster, Truth truth) {
    Roster roster = truth.roster().orElseThrow();
    Map<StateKey, byte[]> owned = contents(cluster, roster, Share::owned);
    truth.reference().checkState(owned);
    require(
        owned.keySet().stream()
            .filter(StateKey::isRequest)
            .map(StateKey::key)
            .collect(Collectors.toSet())
            .equals(truth.requestIds()),
        "the disks do not hold one record for each request ID");
    if (roster.size() > 1) {
      checkZones(roster);
      Map<StateKey, byte[]> spare = contents(cluster, roster, Share::standby);
      require(
          spare.keySet().equals(owned.keySet()), "the standbys have other keys than the owners");
      owned.forEach(
          (key, value) ->
              require(Arrays.equals(value, spare.get(key)), "a standby differs on " + key));
    }
  }

  private static void checkZones(Roster roster) {
    if (roster.members().stream().map(Member::zone).distinct().count() > 1) {
      int[] owners = roster.holders(Share::owned);
      int[] standbys = roster.holders(Share::standby);
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        require(
            !roster
                .member(owners[partition])
                .zone()
                .equals(roster.member(standbys[partition]).zone()),
            "a standby is in its owner's zone");
      }
    }
  }

  private static Map<StateKey, byte[]> contents(
      Cluster cluster, Roster roster, Function<Share, BitSet> role) {
    Map<StateKey, byte[]> contents = new HashMap<>();
    Map<String, Machine> machines =
        cluster.machines.stream().collect(Collectors.toMap(Machine::name, machine -> machine));
    for (Share share : roster.shares()) {
      require(!share.owned().intersects(share.standby()), "a worker is its own standby");
      machines
          .get(share.member().name())
          .disk
          .scan(
              0,
              Partitions.COUNT,
              change -> {
                if (role.apply(share).get(change.partition())) {
                  contents.put(StateKey.decode(change.key()), change.value());
                }
              });
    }
    return contents;
  }
}
