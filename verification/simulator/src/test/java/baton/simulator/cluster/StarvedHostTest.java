package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LifecycleEvent;
import org.junit.jupiter.api.Test;

/** A host has a thread of its own, which can lack a processor while the worker's thread has one. */
class StarvedHostTest extends ClusterFixture {
  @Test
  void aWorkerWhoseHostIsStarvedRests() {
    form(4);
    SimulatedMachine victim = machineOf(2);
    starveHost(victim);

    assertThat(eventLoop.runUntil(() -> workingNames().size() == 3, 8 * SECOND)).isTrue();
    assertThat(workingNames()).doesNotContain(victim.name());
    assertThat(notices).contains(LifecycleEvent.FOUND_STRAGGLER);
  }

  @Test
  void nobodyRestsIfAllHostsAreStarved() {
    form(4);
    cluster.machines.forEach(this::starveHost);

    serveFor(30 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.FOUND_STRAGGLER);
  }

  private void starveHost(SimulatedMachine machine) {
    SimulatedProcess process = machine.process().orElseThrow();
    for (long at = 0; at < LONG_FAULT; at += 100 * MILLI) {
      eventLoop.after(at, () -> process.holdUpHost(80 * MILLI));
    }
  }
}
