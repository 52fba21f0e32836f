package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of the log gets a worker of its own, on the original's network. */
class CopiedLogTest extends BucketFixture {
  @Test
  void theWorkerOfTheCopyDoesNotJoinTheOriginalButServesByItself() {
    start(first, second);
    add(first, 20);
    third.log = cluster.log.image();
    cluster.log.showsLosses = true;
    long generation = statusOf(first).generation();

    third.start();
    eventLoop.runFor(30 * SECOND);

    assertThat(namesBeside(first)).containsExactlyInAnyOrder(first.name(), second.name());
    assertThat(statusOf(first).generation()).isEqualTo(generation);
    assertThat(namesBeside(third)).containsExactly(third.name());
    assertThat(statusOf(third).ready()).isTrue();
    add(first, 20);
  }

  @Test
  void aClaimInTheCopyPutsNoMemberOfTheOriginalOut() {
    start(first, second);
    add(first, 20);
    third.log = cluster.log.image();
    add(first, 20);
    long generation = statusOf(first).generation();
    SimulatedMachine leader = namesBeside(first).getFirst().equals(first.name()) ? first : second;
    cluster.network.cut(third, leader, 60 * SECOND, false);
    notices.clear();

    third.start();
    eventLoop.runFor(30 * SECOND);

    assertThat(notices)
        .contains(LifecycleEvent.CLAIM_WON)
        .doesNotContain(LifecycleEvent.LEFT_GENERATION);
    assertThat(statusOf(first).generation()).isEqualTo(generation);
    assertThat(namesBeside(third)).containsExactly(third.name());
    add(first, 20);
  }

  private static WorkerStatus statusOf(SimulatedMachine machine) {
    return machine.process().orElseThrow().worker.status();
  }

  private static List<String> namesBeside(SimulatedMachine machine) {
    return statusOf(machine).members().stream().map(ClusterMember::name).toList();
  }
}
