package baton.conformance.schedule;

import static baton.simulator.batch.CrashExposure.nameOf;
import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.simulator.batch.CrashExposure;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@Tag("campaign")
class ScheduleCampaignTest {
  private static final List<SchedulerCounter> RARE_PATHS =
      Stream.of(SchedulerCounter.values())
          .filter(counter -> counter != SchedulerCounter.OVERSIZED_REQUESTS)
          // That one counts a bug, and a seed fails if it rises.
          .filter(counter -> counter != SchedulerCounter.REPLAYS_OVER_BUDGET)
          .toList();

  @Test
  void shownObjectsKeepTheirIdentityThroughCopiesAndStrikes() {
    CampaignResults<String> report =
        Seeds.first(40)
            .run(seed -> SeededRun.run(Scenarios.gallery(new SplittableRandom(seed)), seed, null));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(nameOf(SchedulerCounter.COPIES))).isPositive();
  }

  @Test
  void whatIsLearntFromSteadyTrafficChangesNoAnswer() {
    CampaignResults<String> report = ScheduleCampaign.runSteadily(Seeds.first(40), null);

    assertThat(report.failures()).isEmpty();
    assertThat(
            List.of(
                SchedulerCounter.LOAN_CACHE_HITS,
                SchedulerCounter.LOAN_CACHE_REVOCATIONS,
                SchedulerCounter.RUN_AHEADS))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void aShortCampaignEqualsTheSerialRun() {
    assertThat(ScheduleCampaign.run(Seeds.first(200), null).failures()).isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void everySeedEqualsTheSerialRunAndEveryRarePathRuns() {
    CampaignResults<String> report = ScheduleCampaign.run(Seeds.first(2_000), null);

    assertThat(report.failures()).isEmpty();
    assertThat(RARE_PATHS).allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void readsEqualTheSerialRunAndLeaveNoTrace() {
    CampaignResults<String> report = ScheduleCampaign.runWithReads(Seeds.first(80), null);
    assertThat(report.failures()).isEmpty();
    assertThat(
            List.of(
                SchedulerCounter.UNCONTENDED_TRANSACTIONS,
                SchedulerCounter.REHEARSALS,
                SchedulerCounter.COPIES))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void collectionsThatCallEntitiesEqualTheSerialRun() {
    assertThat(ScheduleCampaign.runWithCallbacks(Seeds.first(100), null).failures()).isEmpty();
  }

  @Test
  void wakesAnswersAndDeletionsEqualTheSerialRun() {
    CampaignResults<String> report = ScheduleCampaign.runWithPending(Seeds.first(150), null);
    assertThat(report.failures()).isEmpty();
    assertThat(
            List.of(
                SchedulerCounter.UNCONTENDED_TRANSACTIONS,
                SchedulerCounter.REHEARSALS,
                SchedulerCounter.ASSUMED_ABSENCES))
        .allMatch(counter -> report.totals().get(nameOf(counter)) > 0);
  }

  @Test
  void indexesEqualTheSerialRun() {
    assertThat(ScheduleCampaign.runWithIndexes(Seeds.first(60), null).failures()).isEmpty();
  }

  @Test
  void runsEqualTheSerialRun() {
    assertThat(ScheduleCampaign.runWithRuns(Seeds.first(100), null).failures()).isEmpty();
  }

  @Test
  void nobodyAssumesTheAbsenceOfADeletedEntityThatAnotherHostKeeps() {
    assertThat(ScheduleCampaign.runWithPending(Seeds.only(592), null).failures()).isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void racesEqualTheSerialRunAndEveryRareEventMeetsACrash() {
    // Only about one seed in eighty has an oversized request.
    CampaignResults<String> report = ScheduleCampaign.runRaces(Seeds.first(500), null);

    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get(nameOf(SchedulerCounter.OVERSIZED_REQUESTS))).isPositive();
    assertThat(report.totals().keySet())
        .contains("crashes_within_batches")
        .containsAll(
            CrashExposure.watched().stream()
                .filter(counter -> counter != SchedulerCounter.STRUCK_AS_TIE)
                .map(CrashExposure::exposedNameOf)
                .toList());
  }
}
