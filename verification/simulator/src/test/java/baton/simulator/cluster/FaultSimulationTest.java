package baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The simulator itself. Its campaign on compiled applications is in the conformance module. */
@Tag("campaign")
class FaultSimulationTest {
  @Test
  void aSeedAlwaysRunsTheSameWay() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(traceOf(seed)).isNotEmpty().isEqualTo(traceOf(seed));
    }
  }

  @Test
  void aWrongAnswerIsCaught() {
    SimulatedWorkload miscompiled =
        new Relays(1, 0) {
          @Override
          public List<Program> releases() {
            return super.releases().reversed();
          }
        };
    assertThatThrownBy(() -> new FaultSimulation(1, miscompiled, 3, null).run())
        .hasMessageContaining("another result than the serial run");
  }

  @Test
  void entitiesLargerThanALogRecordSurviveFaults() {
    LongStream.range(0, 4)
        .forEach(seed -> new FaultSimulation(seed, new Relays(seed, 1_000_000), 3, null).run());
  }

  @Test
  void replaysThatStopForSnapshotsSurviveFaultsAndDeploys() {
    List<Map<String, Long>> runs =
        LongStream.range(0, 100)
            .mapToObj(
                seed -> new FaultSimulation(seed, new Relays(seed, 0), 0, null).cramped().run())
            .toList();

    for (String path : List.of("replay_slices", "replay_slices_within_batches")) {
      assertThat(runs.stream().filter(counters -> counters.getOrDefault(path, 0L) > 0).count())
          .as("the seeds with %s, which are usually a third or more", path)
          .isGreaterThanOrEqualTo(10);
    }
  }

  private static List<String> traceOf(long seed) {
    List<String> trace = new ArrayList<>();
    new FaultSimulation(seed, new Relays(seed, 0), 0, trace::add).run();
    return trace;
  }
}
