package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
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

  private static int ownedCount(Roster roster, SimulatedMachine machine) {
    PartitionAssignment assignment =
        roster.assignments().stream()
            .filter(each -> each.member().name().equals(machine.name()))
            .findFirst()
            .orElseThrow();
    return assignment.owned().cardinality();
  }
}
