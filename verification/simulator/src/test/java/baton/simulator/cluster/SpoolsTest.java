package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whole workers that commit by majority. {@link SpoolSimulation} has the hostile cases. */
class SpoolsTest extends ClusterFixture {
  SimulatedSpools spools;

  @BeforeEach
  void addSpools() {
    spools = cluster.log.addSpools();
    cluster.settings = cluster.settings.with("snapshotMillis", 60_000);
  }

  @Test
  void answersGoOnWhileALogNodeAndTheControlStreamAreDown() {
    formWithSpools();
    long generation = oracle.generation();

    spools.restart(0, 4 * SECOND);
    cluster.log.takeDown(Streams.CONTROL, 4 * SECOND);
    clients.sendOver(SECOND);

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 3 * SECOND)).isTrue();
    eventLoop.runFor(8 * SECOND);
    assertThat(oracle.generation()).isEqualTo(generation);
    assertThat(logState().openSpools().all()).hasSize(3);
  }

  @Test
  void afterABlackoutTheWitnessesFindWhatOnlySpoolsHoldAndTheLeaderAdoptsIt() {
    formWithSpools();
    cluster.log.refusesAppends = stream -> stream == Streams.CONTROL;
    cluster.log.lateLandingChance = 0;
    clients.sendOver(SECOND);
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 3 * SECOND)).isTrue();

    cluster.machines.forEach(SimulatedMachine::stop);
    SimulatedSpools.NODES.forEach(node -> spools.restart(node, SECOND));
    cluster.log.refusesAppends = _ -> false;
    restartAll();
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 10 * SECOND)).isTrue();
    assertThat(total("manifests_adopted")).isPositive();
  }

  @Test
  void noWorkerLeadsWithoutAnOperatorIfTwoSpoolsHaveLostTheirRecords() {
    formWithSpools();
    cluster.machines.forEach(SimulatedMachine::stop);
    long served = count(LifecycleEvent.SERVING);

    spools.loseDisks(List.of(0, 1));
    cluster.machines.forEach(SimulatedMachine::start);
    eventLoop.runFor(20 * SECOND);

    assertThat(count(LifecycleEvent.SERVING)).isEqualTo(served);

    spools.trustDisk(1);

    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isTrue();
  }

  @Test
  void afterABlackoutTheSpoolOfANodeThatStandsAsideIsRead() {
    formWithSpools();
    cluster.machines.forEach(SimulatedMachine::stop);
    SimulatedSpools.NODES.forEach(node -> spools.restart(node, SECOND));
    eventLoop.runFor(2 * SECOND);

    spools.fenceForGood(2);
    cluster.machines.forEach(SimulatedMachine::start);

    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  @Test
  void nodesThatWereOnlyFencedDoWithoutTheThird() {
    formWithSpools();
    cluster.machines.forEach(SimulatedMachine::stop);

    spools.fence(0);
    spools.fence(1);
    spools.takeDownForGood(2);
    cluster.machines.forEach(SimulatedMachine::start);

    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  @Test
  void aLeaderThatHasSteppedDownHandsOnItsTailAndIsThenNotNeeded() {
    formWithSpools();
    SimulatedMachine leader = machineOf(0);
    cluster.log.refusesAppends = stream -> stream == Streams.CONTROL;
    cluster.log.lateLandingChance = 0;
    spools.takeDownForGood(2);
    spools.restart(1, SECOND);

    assertThat(eventLoop.runUntil(() -> total("spools_handed_a_tail") == 2, 20 * SECOND)).isTrue();
    leader.stop();
    cluster.log.refusesAppends = _ -> false;

    assertThat(eventLoop.runUntil(() -> logState().openSpools().all().size() == 2, 60 * SECOND))
        .isTrue();
  }

  @Test
  void aLeaderThatFollowsItselfAdoptsFromMemory() {
    formWithSpools();
    clients.sendOver(SECOND);
    eventLoop.runFor(SECOND / 2);

    machineOf(2).stop();
    eventLoop.runFor(2 * SECOND);
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 10 * SECOND)).isTrue();
    assertThat(memberNames()).hasSize(2);
    assertThat(total("own_spools_adopted")).isOne();
  }

  @Test
  void copiesThatFallBehindReferToTheirInputAndAreReplayed() {
    cluster.settings = cluster.settings.with("maxManifestInputBytes", 200);
    formWithSpools();
    cluster.log.takeDown(Streams.CONTROL, 4 * SECOND);
    clients.sendOver(SECOND);
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 3 * SECOND)).isTrue();
    eventLoop.runFor(6 * SECOND);

    assertThat(total("overflowed_input_bytes")).isZero();
    assertThat(total("moved_input_bytes") > 0).isEqualTo(inlinesBatches);
    assertThat(logState().batches())
        .anyMatch(batch -> batch.parts().stream().anyMatch(BlobRef.class::isInstance));

    restartAll();
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 10 * SECOND)).isTrue();
    assertThat(total("positions_replayed")).isPositive();
  }

  @Test
  void aClusterThatStopsInOrderLeavesNoSpoolOpen() {
    formWithSpools();
    serveFor(2 * SECOND);

    cluster.processes().forEach(process -> process.post(worker -> worker.leave(() -> {})));

    assertThat(eventLoop.runUntil(() -> count(LifecycleEvent.ALL_LEAVING) > 0, 10 * SECOND))
        .isTrue();
    assertThat(logState().openSpools().all()).isEmpty();
  }

  @Test
  void noSpoolIsOpenedBeforeTheClusterVersionHasRisen() {
    cluster.addMachine().newestVersion = ClusterVersion.V0_3_1;
    cluster.found();
    cluster.machines.getFirst().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();

    serveFor(4 * SECOND);

    assertThat(total("manifests_committed")).isPositive();
    assertThat(total("spools_opened")).isZero();
  }

  private void formWithSpools() {
    form(3);
    assertThat(eventLoop.runUntil(() -> total("spools_opened") == 3, 5 * SECOND)).isTrue();
    eventLoop.runFor(SECOND);
  }

  private ControlLogState logState() {
    return ControlLogState.read(cluster.log.connect(() -> false, () -> {}));
  }
}
