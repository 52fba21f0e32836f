package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.settings.BatchSettings;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.async.AsyncSimulator;
import baton.simulator.batch.BatchSimulator;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.condition.DisabledIf;
import org.junit.jupiter.api.condition.EnabledIf;

/** Gives a test the simulator of whichever scheduler is the default. */
final class Simulators {
  /** Marks a test of a mechanism that only the round scheduler has. It goes when that does. */
  @Retention(RetentionPolicy.RUNTIME)
  @DisabledIf("baton.conformance.schedule.Simulators#isAsync")
  @interface RoundsOnly {}

  /** Marks a test of a mechanism that only the async scheduler has. */
  @Retention(RetentionPolicy.RUNTIME)
  @EnabledIf("baton.conformance.schedule.Simulators#isAsync")
  @interface AsyncOnly {}

  private Simulators() {}

  static boolean isAsync() {
    return BatchSettings.DEFAULT.asyncScheduler();
  }

  static SchedulerSimulator create(
      Program program,
      Placement placement,
      Tuning tuning,
      Map<StateKey, byte[]> stored,
      RandomGenerator random,
      SchedulerSimulator.Options options) {
    return isAsync()
        ? new AsyncSimulator(program, placement, tuning, stored, random, options)
        : new BatchSimulator(program, placement, tuning, stored, random, options);
  }

  /** The async scheduler's batches are small, so only all at once do they strain a replay. */
  static void replayAndCheck(SchedulerSimulator cluster, List<SchedulerSimulator.Logged> log) {
    for (var joined : isAsync() ? List.of(log) : log.stream().map(List::of).toList()) {
      assertThat(cluster.replay(joined))
          .isEqualTo(joined.stream().mapToLong(SchedulerSimulator.Logged::digest).sum());
    }
  }

  /** The requests whose real run was on one worker, with their objects brought there. */
  static long hostedCount(SchedulerSimulator cluster) {
    return cluster.total(isAsync() ? "hosted_requests" : "huddle_runs");
  }

  /** The requests whose real run was on a thread for heavy ones. */
  static long heavyCount(SchedulerSimulator cluster) {
    return cluster.total(isAsync() ? "heavy_requests" : "rehearsed_results_used");
  }
}
