package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.Findings;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.metrics.Counter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ScheduleCampaignTest {
  private static final List<Counter> RARE_PATHS =
      List.of(
          Counter.RETRACTIONS,
          Counter.REVIVED_ABORTS,
          Counter.REWOUND_PARKED_FRAMES,
          Counter.SECOND_HUDDLES,
          Counter.MISSES,
          Counter.HUDDLE_CAPS,
          Counter.SPRINT_VISITS,
          Counter.SCOUTS,
          Counter.SHORT_GUESSES,
          Counter.LATE_REPAIRS,
          Counter.SHORTCUTS,
          Counter.RECALLS,
          Counter.ASSISTED_HUDDLES,
          Counter.COPIES,
          Counter.SPOILED_PREFIXES,
          Counter.OVERFULL_PREFIXES,
          Counter.DUPLICATE_REQUESTS);

  @Test
  void shownObjectsKeepTheirIdentityThroughCopiesAndRewinds() {
    Findings<Counter> report =
        Seeds.first(40)
            .run(seed -> SeededRun.run(Scenarios.gallery(new SplittableRandom(seed)), seed));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(Counter.COPIES)).isPositive();
  }

  @Test
  void whatIsLearntFromSteadyTrafficChangesNoAnswer() {
    Findings<Counter> report = ScheduleCampaign.runSteadily(Seeds.first(40));

    assertThat(report.failures()).isEmpty();
    assertThat(List.of(Counter.SHORTCUTS, Counter.RECALLS, Counter.REPLICAS))
        .allMatch(counter -> report.totals().get(counter) > 0);
  }

  @Test
  void everySeedEqualsTheSerialRunAndEveryRarePathRuns() {
    Findings<Counter> report = ScheduleCampaign.run(Seeds.first(2_000));

    assertThat(report.failures()).isEmpty();
    assertThat(RARE_PATHS).allMatch(counter -> report.totals().get(counter) > 0);
  }
}
