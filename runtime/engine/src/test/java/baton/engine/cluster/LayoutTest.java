package baton.engine.cluster;

import static baton.engine.cluster.Samples.CODE;
import static baton.engine.cluster.Samples.members;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 16, 128, 1000})
  void aFailureMovesOnlyTheDeadWorkersPartitionsAndEachToItsStandby(int workerCount) {
    Roster before = Samples.roster(0, workerCount);
    List<ClusterMember> survivors = new ArrayList<>(before.members());
    ClusterMember dead = survivors.remove(1);

    Roster after =
        new Roster(1, PlacementPlanner.afterFailure(Optional.of(before), survivors), CODE);

    List<ClusterMember> owners = holders(before, PartitionAssignment::owned);
    List<ClusterMember> standbys = holders(before, PartitionAssignment::standby);
    assertThat(holders(after, PartitionAssignment::owned))
        .isEqualTo(
            IntStream.range(0, Partitions.COUNT)
                .mapToObj(p -> owners.get(p).equals(dead) ? standbys.get(p) : owners.get(p))
                .toList());
    int even = Math.ceilDiv(Partitions.COUNT, workerCount);
    int mostGained = Math.ceilDiv(even, Math.min(12, workerCount - 1));
    assertThat(after.assignments())
        .allMatch(assignment -> assignment.owned().cardinality() <= even + mostGained);
    assertEveryPartitionHasAStandby(after);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 128})
  void partitionsThatLoseBothCopiesAreFetchedByAllSurvivorsAlike(int workerCount) {
    Roster before = Samples.roster(0, workerCount);
    List<ClusterMember> survivors = before.members().subList(0, 2 * workerCount / 3);

    Roster after =
        new Roster(1, PlacementPlanner.afterFailure(Optional.of(before), survivors), CODE);

    List<ClusterMember> owners = holders(before, PartitionAssignment::owned);
    List<ClusterMember> standbys = holders(before, PartitionAssignment::standby);
    IntSummaryStatistics fetched =
        after.assignments().stream()
            .mapToInt(
                assignment ->
                    (int)
                        assignment.owned().stream()
                            .filter(p -> !survivors.contains(owners.get(p)))
                            .filter(p -> !survivors.contains(standbys.get(p)))
                            .count())
            .summaryStatistics();
    assertThat(fetched.getMin()).isPositive();
    assertThat(fetched.getMax() - fetched.getMin()).isLessThanOrEqualTo(1);
    assertEveryPartitionHasAStandby(after);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "8,4"})
  void theFewPartitionsThatTwoWorkersSharedGoToFewTakers(int second, int takerCount) {
    Roster before = Samples.roster(0, 16);
    List<ClusterMember> survivors = new ArrayList<>(before.members());
    survivors.removeAll(List.of(before.member(0), before.member(second)));
    BitSet lost = before.assignments().getFirst().kept();
    lost.and(before.assignments().get(second).kept());

    assertThat(PlacementPlanner.afterFailure(Optional.of(before), survivors))
        .filteredOn(assignment -> assignment.owned().intersects(lost))
        .hasSize(takerCount);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "9,1", "9,3", "10,4", "129,1", "129,43"})
  void theLossOfAZoneLeavesAStandbyOfEachOfItsPartitionsAndIsSharedEvenly(int count, int inARow) {
    List<ClusterMember> members =
        IntStream.range(0, count)
            .mapToObj(
                i -> new ClusterMember("worker-" + i, "host-" + i, "zone-" + i / inARow % 3, i))
            .toList();
    List<ClusterMember> survivors =
        members.stream().filter(it -> !it.zone().equals("zone-1")).toList();

    Roster before = new Roster(0, PlacementPlanner.afterFailure(Optional.empty(), members), CODE);
    Roster after =
        new Roster(1, PlacementPlanner.afterFailure(Optional.of(before), survivors), CODE);
    Roster back = new Roster(2, PlacementPlanner.balanced(after, members, List.of()), CODE);

    for (Roster roster : List.of(before, after, back)) {
      List<ClusterMember> owners = holders(roster, PartitionAssignment::owned);
      List<ClusterMember> standbys = holders(roster, PartitionAssignment::standby);
      assertThat(IntStream.range(0, Partitions.COUNT))
          .noneMatch(p -> owners.get(p).zone().equals(standbys.get(p).zone()));
    }
    int even = Partitions.COUNT / survivors.size();
    assertThat(after.assignments())
        .allMatch(assignment -> assignment.owned().cardinality() <= even * 5 / 4);
  }

  /** The workers of a machine have one address, or one each, as pods do. */
  @ParameterizedTest
  @CsvSource({"4,10,true", "4,10,false", "3,2,false", "64,2,true", "16,8,false"})
  void theLossOfAMachineLeavesAStandbyOfEachOfItsPartitions(
      int machines, int each, boolean sharesAddress) {
    List<ClusterMember> members =
        IntStream.range(0, machines * each)
            .mapToObj(i -> worker(i, i / each, sharesAddress ? i / each : i, ClusterVersion.NEWEST))
            .toList();
    List<ClusterMember> survivors = members.subList(each, members.size());

    Roster before = Samples.roster(0, members);
    Roster after =
        new Roster(1, PlacementPlanner.afterFailure(Optional.of(before), survivors), CODE);
    Roster back = new Roster(2, PlacementPlanner.balanced(after, members, List.of()), CODE);

    List.of(before, after, back).forEach(roster -> assertApart(roster, ClusterMember::machine));
    assertStandbysAreEven(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 40})
  void workersThatSeemToShareOneMachineStillGetStandbys(int hosts) {
    Roster roster =
        Samples.roster(
            0,
            IntStream.range(0, 40)
                .mapToObj(i -> worker(i, 7, i % hosts, ClusterVersion.NEWEST))
                .toList());

    assertApart(roster, hosts == 1 ? ClusterMember::name : ClusterMember::host);
    assertStandbysAreEven(roster);
  }

  @Test
  void anOlderWorkerIsNotTakenForAMachineOfItsOwn() {
    List<ClusterMember> members = new ArrayList<>();
    IntStream.range(0, 7).forEach(i -> members.add(worker(i, 7, i, ClusterVersion.NEWEST)));
    members.add(worker(7, 12_345, 7, ClusterVersion.V0_3_1));

    assertStandbysAreEven(Samples.roster(0, members));
  }

  private static ClusterMember worker(int number, int machine, int host, int version) {
    long incarnation = ClusterMember.incarnationOn(machine, -1);
    String address = "host-" + host + ":" + (7000 + 2 * number);
    return new ClusterMember("worker-" + number, address, "", incarnation, version);
  }

  private static void assertApart(Roster roster, Function<ClusterMember, ?> domainOf) {
    List<ClusterMember> owners = holders(roster, PartitionAssignment::owned);
    List<ClusterMember> standbys = holders(roster, PartitionAssignment::standby);
    assertThat(IntStream.range(0, Partitions.COUNT))
        .noneMatch(p -> domainOf.apply(owners.get(p)).equals(domainOf.apply(standbys.get(p))));
  }

  private static void assertStandbysAreEven(Roster roster) {
    int even = Partitions.COUNT / roster.size();
    assertThat(roster.assignments())
        .allSatisfy(
            each -> assertThat(each.standby().cardinality()).isBetween(even / 2, even * 3 / 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 127, 999})
  void aJoinMovesOnlyWhatTheJoinerGets(int workerCount) {
    Roster before = Samples.roster(0, workerCount);

    Roster after =
        new Roster(1, PlacementPlanner.balanced(before, members(workerCount + 1), List.of()), CODE);

    List<ClusterMember> owners = holders(before, PartitionAssignment::owned);
    List<ClusterMember> nextOwners = holders(after, PartitionAssignment::owned);
    assertThat(
            IntStream.range(0, Partitions.COUNT)
                .filter(p -> !owners.get(p).equals(nextOwners.get(p))))
        .hasSize(Partitions.COUNT / (workerCount + 1));
    assertEveryPartitionHasAStandby(after);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 128, 1000})
  void theFirstWorkersDoNotStayEveryonesStandby(int workerCount) {
    Roster grown =
        new Roster(
            1,
            PlacementPlanner.balanced(Samples.roster(0, 2), members(workerCount), List.of()),
            CODE);

    int even = Math.ceilDiv(Partitions.COUNT, workerCount);
    assertThat(grown.assignments())
        .allMatch(assignment -> assignment.standby().cardinality() <= 4 * even);
    assertThat(PlacementPlanner.isUnbalanced(grown)).isFalse();
    assertEveryPartitionHasAStandby(grown);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 128, 1000})
  void theTreeUsesTheGridAndNobodyHearsFromEveryone(int workerCount) {
    BroadcastTree tree = new BroadcastTree(workerCount);
    for (int worker = 1; worker < workerCount; worker++) {
      assertThat(tree.neighboursOf(worker)).contains(tree.parentOf(worker));
    }
    assertThat(tree.childrenOf(BroadcastTree.LEADER).size())
        .isLessThan(2 * (int) Math.ceil(Math.sqrt(workerCount)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 16, 128})
  void aReturningWorkerGetsWhatItsDiskHasAndAColdOneOnlyALittle(int workerCount) {
    PartitionAssignment last = Samples.roster(0, workerCount).assignments().getLast();
    Roster without =
        new Roster(
            1,
            PlacementPlanner.afterFailure(
                Optional.of(Samples.roster(0, workerCount)), members(workerCount - 1)),
            CODE);

    for (boolean isCold : List.of(false, true)) {
      List<JoinCandidate> returning =
          List.of(new JoinCandidate(last.member(), last.kept(), isCold));
      Roster after =
          new Roster(2, PlacementPlanner.balanced(without, members(workerCount), returning), CODE);

      BitSet owned = after.assignments().getLast().owned();
      assertThat(owned.cardinality()).isEqualTo(Partitions.COUNT / workerCount / (isCold ? 8 : 1));
      assertThat(owned.stream()).allMatch(last.kept()::get);
      assertThat(PlacementPlanner.isUnbalanced(after)).isEqualTo(isCold);
      assertEveryPartitionHasAStandby(after);
    }
  }

  private static void assertEveryPartitionHasAStandby(Roster roster) {
    assertThat(roster.assignments())
        .noneMatch(assignment -> assignment.owned().intersects(assignment.standby()));
    int expected = roster.size() == 1 ? 0 : Partitions.COUNT;
    assertThat(
            roster.assignments().stream()
                .mapToInt(assignment -> assignment.standby().cardinality())
                .sum())
        .isEqualTo(expected);
  }

  private static List<ClusterMember> holders(
      Roster roster, Function<PartitionAssignment, BitSet> role) {
    return IntStream.of(roster.holders(role)).mapToObj(roster::member).toList();
  }
}
