package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import baton.engine.waits.PauseStage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every call goes to one hot object, so its host always has batches that are not committed. */
class KeptWorkTest {
  private static final int CALLS_PER_SECOND = 40_000;

  @Test
  void theLeaderWaitsForASurvivingHostWhoseBatchesThenNeedNoReplay() {
    List<Map<String, Long>> failovers = List.of(killing(1), killing(2), killing(3));

    // One of them may have been the host.
    assertThat(failovers)
        .filteredOn(each -> each.get("positions_kept") > each.get("positions_replayed") * 3 / 4)
        .hasSizeGreaterThanOrEqualTo(2)
        .allSatisfy(each -> assertThat(each.get(PauseStage.DRAIN.counter())).isBetween(1L, 100L));
  }

  @Test
  void aLargerClusterLeavesNoMoreToReplay() {
    Settings settings =
        Settings.DEFAULT.with("snapshotRequests", 400).with("snapshotMillis", 5_000);
    FleetSimulation fleet = new FleetSimulation(1, new RelayProgram(0, 0), settings, 40, MILLI);

    Map<String, Long> counters = fleet.run(callsFrom(0), 8_000, 20).counters();

    assertThat(counters).containsEntry("early_snapshots", 1L);
  }

  private static Map<String, Long> killing(int victim) {
    Settings settings =
        Settings.DEFAULT.with("snapshotRequests", 1_000_000).with("snapshotMillis", 5_000);
    FleetSimulation fleet = new FleetSimulation(1, new RelayProgram(0, 0), settings, 4, MILLI);
    var _ = fleet.run(callsFrom(0), CALLS_PER_SECOND, 20);
    fleet.kill(victim, 200 * MILLI);
    List<Submission.Call> calls = callsFrom(CALLS_PER_SECOND);

    FleetSimulation.Measured run = fleet.run(calls, CALLS_PER_SECOND, 20);

    // The record of each ID must have reached its new owner.
    SubmissionReply[] again = fleet.run(calls, CALLS_PER_SECOND, 20).replies();
    for (int i = 0; i < again.length; i++) {
      assertThat(again[i].position()).isEqualTo(run.replies()[i].position());
    }
    run.counters().putIfAbsent("positions_kept", 0L);
    return run.counters();
  }

  private static List<Submission.Call> callsFrom(int first) {
    return IntStream.range(first, first + CALLS_PER_SECOND / 3)
        .mapToObj(
            i -> new Submission.Call("c" + i, RelayProgram.message(i, List.of("hot", "p" + i))))
        .toList();
  }
}
