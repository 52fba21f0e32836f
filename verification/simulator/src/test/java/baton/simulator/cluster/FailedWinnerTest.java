package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LifecycleEvent;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker wins the claim of a failover, and fails before its generation has begun. */
@Timeout(120)
class FailedWinnerTest extends ClusterFixture {
  /**
   * If the leader is the first to fail, worker 1 wins. Nobody may become an outsider, who would
   * first sit out the timeouts of a claim.
   */
  @ParameterizedTest
  @CsvSource({
    "3,0,true,false,500",
    "0,1,true,false,500",
    "3,0,true,true,500",
    "0,1,true,true,500",
    "3,0,false,false,2500",
    "0,1,false,false,2500"
  })
  void theOthersTakeOverAsMembers(
      int first, int winning, boolean refusesConnections, boolean hasRoster, int mostMillis) {
    form(5);
    cluster.log.lateLandingChance = 0;
    clients.sendOver(4 * SECOND);
    eventLoop.runFor(SECOND);
    SimulatedMachine winner = machineOf(winning);
    machineOf(first).stop();
    while (hasRoster ? memberNames().size() == 5 : count(LifecycleEvent.CLAIM_WON) == 0) {
      eventLoop.runFor(1);
    }
    winner.stop();
    winner.isPowered = refusesConnections;

    assertThat(eventLoop.runUntil(() -> count(LifecycleEvent.SERVING) == 3, mostMillis * MILLI))
        .isTrue();
    assertThat(memberNames()).hasSize(3).doesNotContain(winner.name());
    assertThat(notices).doesNotContain(LifecycleEvent.LEFT_GENERATION);
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, LONG_FAULT)).isTrue();
    clients.repeatAll();
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, LONG_FAULT)).isTrue();
  }
}
