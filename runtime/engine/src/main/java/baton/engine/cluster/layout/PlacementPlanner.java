package baton.engine.cluster.layout;

import static baton.engine.cluster.control.Roster.NOBODY;

import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.PartitionRanges;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides which member owns each partition and which is its standby, for a new set of members. It
 * moves as few partitions as it can, since each move is a copy of data. A member is identified by
 * its name, which stands for its disk.
 */
public final class PlacementPlanner {
  /** A dead worker's load spreads over this many standbys, each of which costs a connection. */
  private static final int SCATTER = 12;

  private static final int COLD_SHARE_DIVISOR = 8;

  /** A base packs at least this share of a worker's partitions into the same chunks. */
  private static final int MIN_FETCHED_SHARE_DIVISOR = 32;

  private final List<ClusterMember> members;
  private final Set<ClusterMember> resting;
  private final int[] owners;
  private final int[] standbys;
  private final int[] targets;

  private PlacementPlanner(Optional<Roster> previous, List<ClusterMember> members) {
    this(
        previous,
        members,
        stillResting(previous.map(Roster::restingMembers).orElse(List.of()), members));
  }

  private PlacementPlanner(
      Optional<Roster> previous, List<ClusterMember> members, Set<ClusterMember> resting) {
    this.members = members;
    this.resting = resting;
    owners = carryOver(previous, PartitionAssignment::owned);
    standbys = carryOver(previous, PartitionAssignment::standby);
    targets = new int[members.size()];
    spare(Set.of());
  }

  /** Moves only partitions that lost their owner, and those to a disk that has them if any does. */
  public static List<PartitionAssignment> afterFailure(
      Optional<Roster> previous, List<ClusterMember> members) {
    return afterFailure(previous, members, Map.of());
  }

  /**
   * The same, but a partition also moves if its owner's disk lacks it and another has it.
   *
   * @param onDisks for each member that has said so, {@link JoinCandidate#onDisk}
   */
  public static List<PartitionAssignment> afterFailure(
      Optional<Roster> previous, List<ClusterMember> members, Map<ClusterMember, BitSet> onDisks) {
    PlacementPlanner planner = new PlacementPlanner(previous, members);
    planner.promoteStandbys();
    List<BitSet> disks =
        members.stream().map(member -> onDisks.getOrDefault(member, new BitSet())).toList();
    planner.followDisks(disks);
    planner.evenOutWithStandbys(disks);
    planner.shareOrphansEqually();
    return planner.finish();
  }

  /**
   * For members that are running, and so keep what they own. A standby is promoted unless it has
   * said that it lacks its copy. That partition then goes to a disk that has it, or else is shared
   * out with those that must come from the log.
   */
  public static List<PartitionAssignment> afterFailover(
      Optional<Roster> previous, List<ClusterMember> members, Map<ClusterMember, BitSet> onDisks) {
    PlacementPlanner planner = new PlacementPlanner(previous, members);
    planner.replaceStandbysWithoutCopies(members.stream().map(onDisks::get).toList());
    planner.promoteStandbys();
    planner.shareOrphansEqually();
    return planner.finish();
  }

  /**
   * Gives every member an even share, but only a small one to a joining worker whose code is not
   * yet JIT-compiled, since every batch waits for its slowest worker. Those that gain should fetch
   * their partitions first.
   */
  public static List<PartitionAssignment> balanced(
      Roster previous, List<ClusterMember> members, List<JoinCandidate> candidates) {
    return balanced(previous, members, candidates, previous.restingMembers());
  }

  /** The same, where only those of the resting members go on resting. */
  public static List<PartitionAssignment> balanced(
      Roster previous,
      List<ClusterMember> members,
      List<JoinCandidate> candidates,
      List<ClusterMember> resting) {
    PlacementPlanner planner =
        new PlacementPlanner(Optional.of(previous), members, stillResting(resting, members));
    planner.spare(
        candidates.stream()
            .filter(JoinCandidate::isCold)
            .map(JoinCandidate::member)
            .collect(Collectors.toSet()));
    planner.promoteStandbys();
    previous.assignments().stream()
        .filter(each -> each.owned().isEmpty() && members.contains(each.member()))
        .forEach(idle -> planner.giveBack(idle.member(), idle.standby()));
    candidates.forEach(candidate -> planner.giveBack(candidate.member(), candidate.onDisk()));
    planner.releaseSurplus();
    return planner.finish();
  }

  /**
   * Lets those members rest too. Each changes roles with its standbys, so that nothing is copied
   * unless a standby rests as well. The resting come last, and so are the last to claim the lead.
   */
  public static List<PartitionAssignment> resting(Roster previous, List<ClusterMember> slow) {
    Set<ClusterMember> resting = new HashSet<>(previous.restingMembers());
    resting.addAll(slow);
    List<ClusterMember> members =
        previous.members().stream().sorted(Comparator.comparing(resting::contains)).toList();
    PlacementPlanner planner = new PlacementPlanner(Optional.of(previous), members, resting);
    planner.swapRestingOwnersWithStandbys();
    boolean hasOrphans = Arrays.stream(planner.owners).anyMatch(owner -> owner == NOBODY);
    return hasOrphans ? planner.finish() : planner.assignments();
  }

  /** How many of that many members may be without work at once. */
  public static int maxRestingOf(int memberCount) {
    return memberCount / 2;
  }

  /** Nobody rests in a grid, where every member passes on the messages of others. */
  public static boolean allowsRest(int memberCount) {
    return new BroadcastTree(memberCount).isFlat();
  }

  private static Set<ClusterMember> stillResting(
      List<ClusterMember> resting, List<ClusterMember> members) {
    return resting.stream()
        .filter(each -> members.indexOf(each) > BroadcastTree.LEADER)
        .limit(allowsRest(members.size()) ? maxRestingOf(members.size()) : 0)
        .collect(Collectors.toSet());
  }

  /** Whether some member has so few or so many partitions that moving them is worth a pause. */
  public static boolean isUnbalanced(Roster roster) {
    double even = (double) Partitions.COUNT / (roster.size() - roster.restingMembers().size());
    return roster.assignments().stream()
        .filter(assignment -> !assignment.isResting())
        .mapToInt(assignment -> assignment.owned().cardinality())
        .anyMatch(count -> count < even / 2 - 1 || count > even * 3 / 2 + 1);
  }

  private int[] carryOver(Optional<Roster> previous, Function<PartitionAssignment, BitSet> role) {
    Map<String, Integer> numbers = new HashMap<>();
    members.forEach(member -> numbers.put(member.name(), numbers.size()));
    int[] holders = new int[Partitions.COUNT];
    Arrays.fill(holders, NOBODY);
    for (PartitionAssignment assignment : previous.map(Roster::assignments).orElse(List.of())) {
      int worker = numbers.getOrDefault(assignment.member().name(), NOBODY);
      PartitionRanges.forEach(
          role.apply(assignment), (from, to) -> Arrays.fill(holders, from, to, worker));
    }
    return holders;
  }

  /**
   * Sets how many partitions each member should own. At least one must be neither cold nor resting.
   */
  private void spare(Set<ClusterMember> cold) {
    int coldShare = Math.max(1, Partitions.COUNT / members.size() / COLD_SHARE_DIVISOR);
    int left = Math.max(0, Partitions.COUNT - coldShare * cold.size());
    for (int worker = 0, warmLeft = members.size() - cold.size() - resting.size();
        worker < targets.length;
        worker++) {
      if (isResting(worker)) {
        targets[worker] = 0;
      } else if (cold.contains(members.get(worker))) {
        targets[worker] = coldShare;
      } else {
        targets[worker] = Math.ceilDiv(left, warmLeft--);
        left -= targets[worker];
      }
    }
  }

  private boolean isResting(int worker) {
    return resting.contains(members.get(worker));
  }

  /** Of the partitions that must move anyway, a worker without any takes those on its disk. */
  private void giveBack(ClusterMember member, BitSet onDisk) {
    int[] loads = loads();
    int taker = members.indexOf(member);
    for (int partition : onDisk.stream().toArray()) {
      int owner = owners[partition];
      if (loads[taker] < targets[taker] && owner != NOBODY && loads[owner] > targets[owner]) {
        owners[partition] = taker;
        standbys[partition] = owner;
        loads[taker]++;
        loads[owner]--;
      }
    }
  }

  private void swapRestingOwnersWithStandbys() {
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int owner = owners[partition];
      int standby = standbys[partition];
      if (isResting(owner)) {
        owners[partition] = standby == NOBODY || isResting(standby) ? NOBODY : standby;
        standbys[partition] = owner;
      }
    }
  }

  private int[] loads() {
    int[] loads = new int[members.size()];
    Arrays.stream(owners).filter(owner -> owner != NOBODY).forEach(owner -> loads[owner]++);
    return loads;
  }

  private void promoteStandbys() {
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (owners[partition] == NOBODY) {
        owners[partition] = standbys[partition];
        standbys[partition] = NOBODY;
      }
    }
  }

  /** Only for partitions that have lost their owner. A disk is null if it is not known. */
  private void replaceStandbysWithoutCopies(List<BitSet> onDisks) {
    int[] known =
        IntStream.range(0, members.size()).filter(each -> onDisks.get(each) != null).toArray();
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int lost = partition;
      IntPredicate hasIt = worker -> onDisks.get(worker) == null || onDisks.get(worker).get(lost);
      if (owners[lost] == NOBODY && (standbys[lost] == NOBODY || !hasIt.test(standbys[lost]))) {
        standbys[lost] = Arrays.stream(known).filter(hasIt).findFirst().orElse(NOBODY);
      }
    }
  }

  /**
   * Both roles go to disks that have the partition. A standby is preferred as the owner, since its
   * copy is the most recent.
   */
  private void followDisks(List<BitSet> onDisks) {
    BitSet anywhere = new BitSet();
    onDisks.forEach(anywhere::or);
    for (int partition : anywhere.stream().toArray()) {
      int owner = owners[partition];
      int[] holders =
          IntStream.concat(
                  IntStream.of(owner, standbys[partition]), IntStream.range(0, members.size()))
              .filter(worker -> worker != NOBODY && onDisks.get(worker).get(partition))
              .distinct()
              .limit(2)
              .toArray();
      owners[partition] = holders[0];
      if (holders.length == 2) {
        standbys[partition] = holders[1];
      } else if (holders[0] != owner) {
        standbys[partition] = owner;
      }
    }
  }

  /** An owner with over its share hands partitions to standbys that have them and own fewer. */
  private void evenOutWithStandbys(List<BitSet> onDisks) {
    int[] loads = loads();
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        int owner = owners[partition];
        int standby = standbys[partition];
        if (standby != NOBODY
            && onDisks.get(standby).get(partition)
            && loads[owner] > Math.max(targets[owner], loads[standby]) + 1) {
          owners[partition] = standby;
          standbys[partition] = owner;
          loads[owner]--;
          loads[standby]++;
          hasMoved = true;
        }
      }
    }
  }

  private void releaseSurplus() {
    int[] kept = new int[members.size()];
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int owner = owners[partition];
      if (owner != NOBODY && ++kept[owner] > targets[owner]) {
        owners[partition] = NOBODY;
        standbys[partition] = owner;
      }
    }
  }

  private List<PartitionAssignment> finish() {
    adoptOrphans();
    List<BitSet> owned = setsOf(owners);
    if (members.size() > 1) {
      int[] standbyLoads = new int[members.size()];
      FailureDomains domains = new FailureDomains(members);
      IntStream.range(0, members.size())
          .forEach(owner -> scatter(owned.get(owner), domains.farthestFrom(owner), standbyLoads));
    }
    return assignments();
  }

  /** A resting member that had the only other copy of a dead one's partitions works again. */
  private List<PartitionAssignment> assignments() {
    List<BitSet> owned = setsOf(owners);
    List<BitSet> standby = setsOf(standbys);
    return IntStream.range(0, members.size())
        .mapToObj(
            worker ->
                new PartitionAssignment(
                    members.get(worker),
                    owned.get(worker),
                    standby.get(worker),
                    isResting(worker) && owned.get(worker).isEmpty()))
        .toList();
  }

  /**
   * A partition that has lost both copies must come from the log, and everybody waits for the
   * worker that has the most to fetch. So all fetch alike, and the least loaded take any extra one.
   * But neighbouring partitions share their records there, and each of their takers reads all of
   * those. So a few partitions go to only a few workers.
   */
  private void shareOrphansEqually() {
    int[] orphans =
        IntStream.range(0, Partitions.COUNT).filter(each -> owners[each] == NOBODY).toArray();
    int[] loads = loads();
    int minShare = Math.max(1, Partitions.COUNT / members.size() / MIN_FETCHED_SHARE_DIVISOR);
    List<Integer> takers =
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(Comparator.comparingInt(worker -> loads[worker]))
            .limit(Math.max(1, orphans.length / minShare))
            .toList();
    int next = 0;
    for (int place = 0; place < takers.size(); place++) {
      int end = next + Math.ceilDiv(orphans.length - next, takers.size() - place);
      while (next < end) {
        owners[orphans[next++]] = takers.get(place);
      }
    }
  }

  private void adoptOrphans() {
    int[] loads = loads();
    int taker = 0;
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (owners[partition] == NOBODY) {
        while (loads[taker] >= targets[taker]) {
          taker++;
        }
        owners[partition] = taker;
        loads[taker]++;
      }
    }
  }

  /** Keeps the standbys that are not overloaded, and finds the rest among the next candidates. */
  private void scatter(BitSet partitions, List<Integer> candidates, int[] standbyLoads) {
    BitSet allowed = new BitSet();
    candidates.forEach(allowed::set);
    int quota = Math.ceilDiv(partitions.cardinality(), Math.min(SCATTER, candidates.size()));
    int[] taken = new int[members.size()];
    BitSet uncovered = new BitSet();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      int standby = standbys[partition];
      if (standby == NOBODY
          || !allowed.get(standby)
          || taken[standby] >= quota + Math.ceilDiv(quota, 2)
          || standbyLoads[standby] >= 2 * Math.ceilDiv(Partitions.COUNT, members.size())) {
        uncovered.set(partition);
      } else {
        taken[standby]++;
        standbyLoads[standby]++;
      }
    }
    int next = 0;
    for (int partition = uncovered.nextSetBit(0);
        partition >= 0;
        partition = uncovered.nextSetBit(partition + 1)) {
      while (taken[candidates.get(next)] >= quota) {
        next++;
      }
      standbys[partition] = candidates.get(next);
      taken[candidates.get(next)]++;
    }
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
