package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.state.Change;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyDiskTest extends ClusterFixture {
  /** One of the three wins the claim, and knows its own disk without a join. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterABlackoutNobodyWaitsForItToFetchWhatItsStandbysHave(int emptied) {
    form(3);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);
    List<Roster> rosters = new ArrayList<>();
    oracle.rosterObserver = () -> rosters.add(oracle.roster().orElseThrow());
    SimulatedMachine machine = cluster.machines.get(emptied);

    cluster.machines.forEach(SimulatedMachine::stop);
    machine.disk.goBack(Integer.MAX_VALUE);
    restartAll();
    clients.repeatAll();
    eventLoop.runFor(120 * SECOND);

    assertThat(ownedCount(rosters.getFirst(), machine)).isZero();
    assertThat(ownedCount(rosters.getLast(), machine)).isPositive();
    assertThat(clients.openCount()).isZero();
    DiskAudit.checkDisks(cluster, oracle);
  }

  /**
   * Everybody waits for partitions that no disk has, so the survivors share the fetching. The
   * standby is sometimes the worker that claims the generation, and sometimes is asked by it.
   */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void aFailoverDoesNotLeaveAStandbyWithoutItsCopyToFetchAlone(int emptied, int killed) {
    form(3);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);
    SimulatedMachine standby = cluster.machines.get(emptied);
    SimulatedMachine owner = cluster.machines.get(killed);
    cluster.machines.forEach(SimulatedMachine::stop);
    standby.disk.goBack(Integer.MAX_VALUE);
    restartAll();
    Roster before = oracle.roster().orElseThrow();
    BitSet uncopied = (BitSet) assignmentOf(before, owner).owned().clone();
    uncopied.and(assignmentOf(before, standby).standby());

    standby.diskLagMicros = 30 * SECOND;
    owner.stop();
    assertThat(eventLoop.runUntil(() -> memberNames().size() == 2, 20 * SECOND)).isTrue();
    assertThat(keyCount(standby, uncopied)).isLessThan(keyCount(owner, uncopied));

    BitSet fetched = (BitSet) assignmentOf(oracle.roster().orElseThrow(), standby).owned().clone();
    fetched.and(uncopied);
    assertThat(fetched.cardinality()).isLessThan(uncopied.cardinality());
  }

  @Test
  void knownIssueAWorkerThatStartsEarlyStopsIfAllTheStateOverfillsItsDisk() {
    form(4);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);
    SimulatedMachine early = cluster.machines.getFirst();
    early.disk.maxKeyCount = early.disk.keyCount() * 3 / 2;
    restartAll();
    assertThat(early.process()).isPresent();

    cluster.machines.forEach(SimulatedMachine::stop);
    early.start();
    eventLoop.runFor(5 * SECOND);

    assertThatThrownBy(
            () -> assertThat(eventLoop.counters).doesNotContainKey("stopped_by_full_disk"))
        .hasMessageContaining("stopped_by_full_disk");
  }

  /** Its roster would name only itself, so the others' disks would no longer count as witnesses. */
  @Test
  void aWorkerThatIsStoppedWhileItAwaitsWitnessesAloneLeavesAtOnce() {
    form(3);
    serveFor(5 * SECOND);
    SimulatedMachine empty = cluster.machines.getFirst();
    cluster.machines.forEach(SimulatedMachine::stop);
    empty.disk.goBack(Integer.MAX_VALUE);
    empty.start();
    eventLoop.runFor(10 * SECOND);
    assertThat(notices).contains(LifecycleEvent.AWAITING_WORKERS);

    empty
        .process()
        .orElseThrow()
        .post(worker -> worker.leave(() -> eventLoop.after(0, empty::stop)));
    eventLoop.runFor(SECOND);

    assertThat(empty.process()).isEmpty();
    assertThat(memberNames()).hasSize(3);
  }

  @Test
  void aWorkerThatIsStoppedWhileItAwaitsWitnessesLeavesOnceItsJoinersHaveGone() {
    form(3);
    serveFor(5 * SECOND);
    SimulatedMachine empty = cluster.machines.getFirst();
    cluster.machines.forEach(SimulatedMachine::stop);
    empty.disk.goBack(Integer.MAX_VALUE);
    empty.start();
    eventLoop.runFor(5 * SECOND);
    SimulatedMachine joiner = cluster.addMachine();
    joiner.start();
    eventLoop.runFor(5 * SECOND);
    empty
        .process()
        .orElseThrow()
        .post(worker -> worker.leave(() -> eventLoop.after(0, empty::stop)));
    eventLoop.runFor(5 * SECOND);
    assertThat(empty.process()).as("it stays for the joiner").isPresent();

    joiner.stop();
    eventLoop.runFor(3 * SECOND);

    assertThat(empty.process()).as("it has left").isEmpty();
    assertThat(memberNames()).hasSize(3);
  }

  @Test
  void aWorkerThatStartsEarlyStopsFetchingWhatTheOthersBring() {
    form(4);
    serveFor(5 * SECOND);
    eventLoop.runFor(5 * SECOND);
    Roster before = oracle.roster().orElseThrow();
    SimulatedMachine early = cluster.machines.getFirst();
    cluster.machines.forEach(SimulatedMachine::stop);
    List<Roster> rosters = new ArrayList<>();
    oracle.rosterObserver =
        () -> {
          rosters.add(oracle.roster().orElseThrow());
          early.diskLagMicros = rosters.getLast().size() < 4 ? 3 * SECOND : 0;
        };
    notices.clear();
    early.start();
    assertThat(eventLoop.runUntil(() -> memberNames().size() == 1, 20 * SECOND)).isTrue();

    cluster.machines.stream().skip(1).forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isTrue();

    assertThat(count(LifecycleEvent.SERVING)).as("only the last generation served").isEqualTo(4);
    Roster after = rosters.getLast();
    assertThat(PlacementPlanner.isUnbalanced(after)).isFalse();
    for (SimulatedMachine machine : cluster.machines) {
      assertThat(assignmentOf(after, machine).owned().stream())
          .allMatch(assignmentOf(before, machine).kept()::get);
    }
    clients.repeatAll();
    eventLoop.runFor(60 * SECOND);
    assertThat(clients.openCount()).isZero();
    DiskAudit.checkDisks(cluster, oracle);
  }

  private static long keyCount(SimulatedMachine machine, BitSet partitions) {
    List<Change> changes = new ArrayList<>();
    machine.disk.scan(0, Partitions.COUNT, changes::add);
    return changes.stream().filter(change -> partitions.get(change.partition())).count();
  }

  private static int ownedCount(Roster roster, SimulatedMachine machine) {
    return assignmentOf(roster, machine).owned().cardinality();
  }

  private static PartitionAssignment assignmentOf(Roster roster, SimulatedMachine machine) {
    return roster.assignments().stream()
        .filter(each -> each.member().name().equals(machine.name()))
        .findFirst()
        .orElseThrow();
  }
}
