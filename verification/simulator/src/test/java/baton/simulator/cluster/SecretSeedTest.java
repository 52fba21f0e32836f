package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client that could guess the seed could predict {@code Request.random()}. */
class SecretSeedTest {
  @Test
  void everyBitOfTheSeedDiffersBetweenClusters() {
    List<Batch> batches = LongStream.range(0, 32).mapToObj(SecretSeedTest::firstBatchOf).toList();
    List<Long> highs = batches.stream().map(Batch::seedHigh).toList();
    List<Long> lows = batches.stream().map(Batch::seedLow).toList();

    assertThat(highs).doesNotContainAnyElementsOf(lows);
    for (List<Long> words : List.of(highs, lows)) {
      assertThat(words).doesNotHaveDuplicates();
      assertThat(words.stream().reduce(0L, (bits, word) -> bits | (word ^ words.getFirst())))
          .as("the bits that vary")
          .isEqualTo(-1L);
    }
  }

  private static Batch firstBatchOf(long simulation) {
    EventLoop eventLoop = new EventLoop(simulation, null);
    SimulatedCluster cluster =
        new SimulatedCluster(
            eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
    SimulatedMachine machine = cluster.addMachine();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();

    Submission call = new Submission.Call("call", RelayProgram.message(0, List.of("post")));
    machine.process().orElseThrow().post(worker -> worker.submit(0, List.of(call), _ -> {}));
    assertThat(eventLoop.runUntil(() -> !manifestsOf(cluster).isEmpty(), 20 * SECOND)).isTrue();
    return manifestsOf(cluster).getFirst().batch();
  }

  private static List<LoggedBatch> manifestsOf(SimulatedCluster cluster) {
    return ControlLogState.read(cluster.log.connect(() -> false, () -> {})).batches();
  }
}
