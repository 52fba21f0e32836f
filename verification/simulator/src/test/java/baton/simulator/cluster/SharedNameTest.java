package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LifecycleEvent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker starts at a new address, under the name of a member. */
class SharedNameTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itSaysOnceWhyItCannotJoin(int worker) {
    form(3);
    startNamesakeOf(machineOf(worker));
    eventLoop.runFor(20 * SECOND);

    assertThat(count(LifecycleEvent.IDENTITY_IN_USE)).isEqualTo(1);
    assertThat(count(LifecycleEvent.CLAIM_WON)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itSaysNothingIfItHasOnlyMoved(int worker) {
    form(3);
    SimulatedMachine earlier = machineOf(worker);
    earlier.stop();
    earlier.isPowered = false;
    startNamesakeOf(earlier);
    eventLoop.runFor(20 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.IDENTITY_IN_USE);
    assertThat(memberNames()).hasSize(3);
  }

  private void startNamesakeOf(SimulatedMachine member) {
    SimulatedMachine namesake = cluster.addMachine();
    namesake.name = member.name();
    namesake.start();
  }
}
