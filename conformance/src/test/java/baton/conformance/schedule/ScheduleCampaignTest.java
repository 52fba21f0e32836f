package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.Findings;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.metrics.Counter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleCampaignTest {
  private static final List<Counter> RARE_PATHS =
      Stream.of(Counter.values()).filter(counter -> counter != Counter.OVERSIZED_REQUESTS).toList();

  @Test
  void shownObjectsKeepTheirIdentityThroughCopiesAndStrikes() {
    Findings<Counter> report =
        Seeds.first(40)
            .run(seed -> SeededRun.run(Scenarios.gallery(new SplittableRandom(seed)), seed, null));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(Counter.COPIES)).isPositive();
  }

  @Test
  void whatIsLearntFromSteadyTrafficChangesNoAnswer() {
    Findings<Counter> report = ScheduleCampaign.runSteadily(Seeds.first(40), null);

    assertThat(report.failures()).isEmpty();
    assertThat(List.of(Counter.KEPT_COPIES_USED, Counter.KEPT_COPIES_REVOKED, Counter.RUN_AHEADS))
        .allMatch(counter -> report.totals().get(counter) > 0);
  }

  @Test
  void everySeedEqualsTheSerialRunAndEveryRarePathRuns() {
    Findings<Counter> report = ScheduleCampaign.run(Seeds.first(2_000), null);

    assertThat(report.failures()).isEmpty();
    assertThat(RARE_PATHS).allMatch(counter -> report.totals().get(counter) > 0);
  }

  @Test
  void wakesAnswersAndDeletionsEqualTheSerialRun() {
    Findings<Counter> report = ScheduleCampaign.runWithPending(Seeds.first(150), null);
    assertThat(report.failures()).isEmpty();
    assertThat(
            List.of(Counter.UNCONTENDED_TRANSACTIONS, Counter.REHEARSALS, Counter.ASSUMED_ABSENCES))
        .allMatch(counter -> report.totals().get(counter) > 0);
  }

  @Test
  void nobodyAssumesTheAbsenceOfADeletedEntityThatAnotherHostKeeps() {
    assertThat(ScheduleCampaign.runWithPending(Seeds.only(592), null).failures()).isEmpty();
  }
}
