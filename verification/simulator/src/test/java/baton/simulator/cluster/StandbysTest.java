package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import baton.engine.state.Partitions;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three workers dies, and the others fetch its share from a long chain of deltas. */
class StandbysTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("expectedWorkers", 3)
              .with("snapshotMillis", 50)
              .with("maxUncutBytes", 256),
          new SimulatedReleases(List.of(new RelayProgram(0, 0))));
  private final SimulatedMachine first = cluster.addMachine();
  private final SimulatedMachine second = cluster.addMachine();
  private final SimulatedMachine third = cluster.addMachine();

  @BeforeEach
  void loseAWorker() {
    cluster.machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
    for (int i = 0; i < 150; i++) {
      Submission call = new Submission.Call("call-" + i, RelayProgram.message(i, List.of("k" + i)));
      first.process().orElseThrow().post(worker -> worker.submit(0, List.of(call), _ -> {}));
      eventLoop.runFor(SECOND / 5);
    }
    third.stop();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
  }

  @Test
  void theClusterIsNotIdleUntilItsNewStandbysAreWhole() {
    assertThat(eventLoop.runUntil(cluster::staysIdle, 45 * SECOND)).isTrue();

    assertThat(keysOf(first)).hasSizeGreaterThanOrEqualTo(300).isEqualTo(keysOf(second));
  }

  private static Set<String> keysOf(SimulatedMachine machine) {
    Set<String> keys = new TreeSet<>();
    machine.disk.scan(0, Partitions.COUNT, it -> keys.add(HexFormat.of().formatHex(it.key())));
    return keys;
  }
}
