package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker whose heap holds its own limits, but not those of the leader, which would apply. */
class LeadersLimitTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT.with("allocatedBytes", 1 << 30),
          new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private final SimulatedMachine large = cluster.addMachine();
  private final SimulatedMachine small = cluster.addMachine();

  @BeforeEach
  void startTheLargeOne() {
    small.heapBytes = 512 << 20;
    small.settings = () -> Settings.DEFAULT;
    large.start();
    awaitMembers(1);
  }

  @Test
  void itStopsBeforeItJoins() {
    long generation = large.process().orElseThrow().worker.status().generation();
    small.start();

    assertStops();
    small.stop();
    eventLoop.runFor(5 * SECOND);
    assertThat(large.process().orElseThrow().worker.status().generation()).isEqualTo(generation);
  }

  @Test
  void itMayLeadAndStopsOnceSuchALeaderTakesOver() {
    large.stop();
    small.start();
    eventLoop.runFor(
        1_000L * Settings.DEFAULT.membership().coldStartMillis()); // Its wait for a witness.
    awaitMembers(1);
    large.start();
    awaitMembers(2);
    SimulatedMachine follower = cluster.addMachine();
    follower.heapBytes = small.heapBytes;
    follower.settings = small.settings;
    follower.start();
    awaitMembers(3);

    small.stop();
    assertStops();
  }

  private void assertStops() {
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("needs a heap of 1280 MB");
  }

  private void awaitMembers(int count) {
    assertThat(
            eventLoop.runUntil(
                () -> cluster.isWhole() && cluster.processes().size() == count, 30 * SECOND))
        .isTrue();
  }
}
