package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One of two workers has a heap that holds a tail of about 30 batches, and no snapshot is ever due.
 */
class TailBudgetTest extends ClusterFixture {
  @BeforeEach
  void formWithOneSmallHeap() {
    cluster.settings =
        cluster.settings.with("snapshotMillis", Integer.MAX_VALUE).with("allocatedBytes", 1 << 16);
    form(2);
    cluster.machines.getLast().heapBytes = 80 << 10;
    restartAll();
  }

  @Test
  void aGrowingTailCallsForSnapshots() {
    long before = oracle.snapshotNumber();

    sendManyBatches();

    assertThat(oracle.snapshotNumber()).isGreaterThan(before + 2);
  }

  @Test
  void callsWaitWhileNoSnapshotCommits() {
    cluster.machines.forEach(machine -> machine.disk.stall.begin());
    sendManyBatches();
    assertThat(clients.longestWaitMicros()).isGreaterThan(5 * SECOND);

    cluster.machines.forEach(machine -> machine.disk.stall.end());
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 60 * SECOND)).isTrue();
  }

  private void sendManyBatches() {
    for (int i = 0; i < 100; i++) {
      clients.repeatAll();
      eventLoop.runFor(SECOND / 10);
    }
  }
}
