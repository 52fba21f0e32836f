package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that ran under a limit of 64 MB are replayed by workers with heaps of 10 MB. */
class SmallerHeapsTest {
  private static final PlainAndCompiled BUFFERS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Buffers {
                @Workflow public static int take(int megabytes) { return new byte[megabytes << 20].length; }
                @Workflow public static int descend(int depth) { return 1 + descend(depth + 1); }
              }
              """));

  /** The simulated coordinator throws where a real one waits for a larger worker. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallThatWouldFillTheHeapWaitsForALargerWorker(boolean isInLanes) {
    List<SchedulerSimulator.Logged> log = logOf(Call.of("Buffers", "take", 20));

    assertThatThrownBy(() -> smallWorkers(isInLanes).replay(log))
        .hasMessageContaining("does not fit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallerCallsAndThoseThatMetOtherLimitsReplayAsTheyRan(boolean isInLanes) {
    List<SchedulerSimulator.Logged> log =
        logOf(Call.of("Buffers", "take", 5), Call.of("Buffers", "descend", 0));

    assertThat(smallWorkers(isInLanes).replay(log))
        .isEqualTo(log.stream().mapToLong(SchedulerSimulator.Logged::digest).sum());
  }

  private static List<SchedulerSimulator.Logged> logOf(Call... calls) {
    SchedulerSimulator cluster = workers(new SchedulerSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
    for (int i = 0; i < calls.length; i++) {
      cluster.submit(0, BUFFERS.submission("id" + i, calls[i]));
    }
    List<SchedulerSimulator.Logged> log = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      log.add(cluster.runBatch(0).logged());
    }
    return log;
  }

  private static SchedulerSimulator smallWorkers(boolean isInLanes) {
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.knowsRunners = isInLanes;
    options.heapBytes = 10 << 20;
    return workers(options);
  }

  private static SchedulerSimulator workers(SchedulerSimulator.Options options) {
    return new SchedulerSimulator(
        BUFFERS.program(),
        Placement.even(2),
        Tuning.DEFAULT,
        new HashMap<>(),
        new SplittableRandom(1),
        options);
  }
}
