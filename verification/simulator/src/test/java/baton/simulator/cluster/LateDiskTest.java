package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All workers have stopped, and their stores take a minute to open, some longer than others. */
class LateDiskTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT.with("expectedWorkers", 4),
          new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private final List<SimulatedMachine> machines =
      Stream.generate(cluster::addMachine).limit(4).toList();

  @BeforeEach
  void serveAndStop() {
    machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    Submission call = new Submission.Call("call", RelayProgram.message(0, List.of("post")));
    machines
        .getFirst()
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.runFor(20 * SECOND);
    machines.forEach(SimulatedMachine::stop);
    machines.forEach(machine -> machine.disk.openingMillis = 60_000);
  }

  @Test
  void theLateOnesAreAwaited() {
    machines.subList(0, 2).forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 50 * SECOND)).isFalse();

    machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
  }

  @Test
  void theWaitEndsIfTheyNeverCome() {
    machines.subList(0, 2).forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 70 * SECOND)).isTrue();
  }
}
