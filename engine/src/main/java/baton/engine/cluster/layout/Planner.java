package baton.engine.cluster.layout;

import static baton.engine.cluster.control.Roster.NOBODY;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Share;
import baton.engine.cluster.port.Member;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Places partitions on a new set of members, moving few. A member is known by its name. */
public final class Planner {
  /** A dead worker's load spreads over this many standbys, each of which costs a connection. */
  private static final int SCATTER = 12;

  private final List<Member> members;
  private final int[] owners;
  private final int[] standbys;

  private Planner(Optional<Roster> previous, List<Member> members) {
    this.members = members;
    owners = carryOver(previous, Share::owned);
    standbys = carryOver(previous, Share::standby);
  }

  /** Moves only partitions that lost their owner, and those to a disk that has them if any does. */
  public static List<Share> afterFailure(Optional<Roster> previous, List<Member> members) {
    Planner planner = new Planner(previous, members);
    planner.promoteStandbys();
    return planner.finish();
  }

  /** Gives every member an even share. Those that gain should warm up first. */
  public static List<Share> balanced(Roster previous, List<Member> members) {
    Planner planner = new Planner(Optional.of(previous), members);
    planner.promoteStandbys();
    planner.releaseSurplus();
    return planner.finish();
  }

  /** Whether some member has so few or so many partitions that moving them is worth a pause. */
  public static boolean isLopsided(Roster roster) {
    double even = (double) Partitions.COUNT / roster.size();
    return roster.shares().stream()
        .mapToInt(share -> share.owned().cardinality())
        .anyMatch(count -> count < even / 2 - 1 || count > even * 3 / 2 + 1);
  }

  private int[] carryOver(Optional<Roster> previous, Function<Share, BitSet> role) {
    Map<String, Integer> numbers = new HashMap<>();
    members.forEach(member -> numbers.put(member.name(), numbers.size()));
    int[] holders = new int[Partitions.COUNT];
    Arrays.fill(holders, NOBODY);
    for (Share share : previous.map(Roster::shares).orElse(List.of())) {
      int worker = numbers.getOrDefault(share.member().name(), NOBODY);
      role.apply(share).stream().forEach(partition -> holders[partition] = worker);
    }
    return holders;
  }

  private void promoteStandbys() {
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (owners[partition] == NOBODY) {
        owners[partition] = standbys[partition];
        standbys[partition] = NOBODY;
      }
    }
  }

  private void releaseSurplus() {
    int[] kept = new int[members.size()];
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int owner = owners[partition];
      if (owner != NOBODY && ++kept[owner] > evenShare(owner)) {
        owners[partition] = NOBODY;
        standbys[partition] = owner;
      }
    }
  }

  private List<Share> finish() {
    adoptOrphans();
    List<BitSet> owned = setsOf(owners);
    if (members.size() > 1) {
      int[] standbyLoads = new int[members.size()];
      IntStream.range(0, members.size())
          .forEach(owner -> scatter(owner, owned.get(owner), standbyLoads));
    }
    List<BitSet> standby = setsOf(standbys);
    return IntStream.range(0, members.size())
        .mapToObj(worker -> new Share(members.get(worker), owned.get(worker), standby.get(worker)))
        .toList();
  }

  private void adoptOrphans() {
    int[] loads = new int[members.size()];
    Arrays.stream(owners).filter(owner -> owner != NOBODY).forEach(owner -> loads[owner]++);
    int taker = 0;
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (owners[partition] == NOBODY) {
        while (loads[taker] >= evenShare(taker)) {
          taker++;
        }
        owners[partition] = taker;
        loads[taker]++;
      }
    }
  }

  /** Keeps the standbys that are not overloaded, and finds the rest among the next few workers. */
  private void scatter(int owner, BitSet partitions, int[] standbyLoads) {
    int quota = Math.ceilDiv(partitions.cardinality(), Math.min(SCATTER, members.size() - 1));
    int[] taken = new int[members.size()];
    BitSet uncovered = new BitSet();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      int standby = standbys[partition];
      if (standby == NOBODY
          || standby == owner
          || taken[standby] >= quota + Math.ceilDiv(quota, 2)
          || standbyLoads[standby] >= 2 * evenShare(standby)) {
        uncovered.set(partition);
      } else {
        taken[standby]++;
        standbyLoads[standby]++;
      }
    }
    int next = owner;
    for (int partition = uncovered.nextSetBit(0);
        partition >= 0;
        partition = uncovered.nextSetBit(partition + 1)) {
      while (next == owner || taken[next] >= quota) {
        next = (next + 1) % members.size();
      }
      standbys[partition] = next;
      taken[next]++;
    }
  }

  private int evenShare(int worker) {
    return Partitions.COUNT / members.size() + (worker < Partitions.COUNT % members.size() ? 1 : 0);
  }

  private List<BitSet> setsOf(int[] holders) {
    List<BitSet> sets = new ArrayList<>();
    members.forEach(_ -> sets.add(new BitSet()));
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (holders[partition] != NOBODY) {
        sets.get(holders[partition]).set(partition);
      }
    }
    return sets;
  }
}
