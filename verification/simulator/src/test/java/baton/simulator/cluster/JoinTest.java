package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Joins while requests never pause, and snapshots come faster than a newcomer hears of them. */
class JoinTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private int sentCount;

  @Test
  void aWorkerJoinsUnderSteadyTraffic() {
    cluster.settings = cluster.settings.with("snapshotMillis", 25);
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    keepSending(cluster.processes().getFirst());
    eventLoop.runFor(SECOND);
    cluster.addMachine().start();

    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
    assertThat(cluster.processes()).hasSize(2);
  }

  /** Or everybody would wait at the switch while it fetched all that it had missed. */
  @Test
  void aWorkerThatIsWarmEarlyIsKeptUpToDateWhileAnotherCatchesUp() {
    cluster.addMachine().start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    keepSending(cluster.processes().getFirst());
    eventLoop.runFor(2 * SECOND);
    SimulatedMachine early = cluster.addMachine();
    SimulatedMachine late = cluster.addMachine();
    late.diskLagMicros = 10 * SECOND;
    early.start();
    late.start();

    eventLoop.runFor(3 * SECOND);
    for (int turn = 0; turn < 3; turn++) {
      int writeCount = early.disk.stepCount();
      eventLoop.runFor(2 * SECOND);
      assertThat(early.process().orElseThrow().worker.phase())
          .isNotEqualTo(WorkerStatus.Phase.SERVING);
      assertThat(early.disk.stepCount()).isGreaterThan(writeCount);
    }
    late.diskLagMicros = 0;
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  private void keepSending(SimulatedProcess entrance) {
    byte[] message = RelayProgram.message(sentCount, List.of("post-" + sentCount % 100));
    Submission call = new Submission.Call("steady-" + sentCount++, message);
    entrance.post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.after(10 * MILLI, () -> keepSending(entrance));
  }
}
