package baton.conformance.schedule;

import static baton.simulator.batch.CrashExposure.nameOf;
import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.Findings;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.metrics.Counter;
import baton.simulator.batch.CrashExposure;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleCampaignTest {
  private static final List<Counter> RARE_PATHS =
      Stream.of(Counter.values()).filter(counter -> counter != Counter.OVERSIZED_REQUESTS).toList();

  @Test
  void shownObjectsKeepTheirIdentityThroughCopiesAndStrikes() {
    Findings<String> report =
        Seeds.first(40)
            .run(seed -> SeededRun.run(Scenarios.gallery(new SplittableRandom(seed)), seed, null));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(nameOf(Counter.COPIES))).isPositive();
  }

  @Test
  void whatIsLearntFromSteadyTrafficChangesNoAnswer() {
    Findings<String> report = ScheduleCampaign.runSteadily(Seeds.first(40), null);

    assertThat(report.failures()).isEmpty();
    assertThat(List.of(Counter.KEPT_COPIES_USED, Counter.KEPT_COPIES_REVOKED, Counter.RUN_AHEADS))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void everySeedEqualsTheSerialRunAndEveryRarePathRuns() {
    Findings<String> report = ScheduleCampaign.run(Seeds.first(2_000), null);

    assertThat(report.failures()).isEmpty();
    assertThat(RARE_PATHS).allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void readsEqualTheSerialRunAndLeaveNoTrace() {
    Findings<String> report = ScheduleCampaign.runWithReads(Seeds.first(80), null);
    assertThat(report.failures()).isEmpty();
    assertThat(List.of(Counter.UNCONTENDED_TRANSACTIONS, Counter.REHEARSALS, Counter.COPIES))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void wakesAnswersAndDeletionsEqualTheSerialRun() {
    Findings<String> report = ScheduleCampaign.runWithPending(Seeds.first(150), null);
    assertThat(report.failures()).isEmpty();
    assertThat(
            List.of(Counter.UNCONTENDED_TRANSACTIONS, Counter.REHEARSALS, Counter.ASSUMED_ABSENCES))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void nobodyAssumesTheAbsenceOfADeletedEntityThatAnotherHostKeeps() {
    assertThat(ScheduleCampaign.runWithPending(Seeds.only(592), null).failures()).isEmpty();
  }

  @Test
  void racesEqualTheSerialRunAndEveryRareEventMeetsACrash() {
    Findings<String> report = ScheduleCampaign.runRaces(Seeds.first(150), null);

    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(nameOf(Counter.OVERSIZED_REQUESTS))).isPositive();
    assertThat(report.totals().keySet())
        .contains("crashes_within_batches")
        .containsAll(
            CrashExposure.watched().stream()
                .filter(counter -> counter != Counter.STRUCK_AS_TIE)
                .map(CrashExposure::exposedNameOf)
                .toList());
  }
}
