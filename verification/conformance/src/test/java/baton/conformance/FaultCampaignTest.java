package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.faults.FaultCampaign;
import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.simulator.cluster.Fault;
import baton.simulator.cluster.FaultSimulation;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@Tag("campaign")
class FaultCampaignTest {
  private static final String RARE_PATHS =
      """
      base_committed claim_lost cut_off_from_log deploys_confirmed deploys_refused deposed
      faults_around_manifests faults_during_a_change faults_during_hosted_runs faults_during_replay
      faults_during_snapshots harmless_seeds probed_leader leaves_finished link_broken
      messages_sent_again
      appends_of_deposed_leaders appends_repeated log_damaged_reads log_late_appends log_reads_of_trimmed
      log_trims_of_deltas log_trims_of_input positions_replayed restored_from_base
      restored_from_deltas stopped_by_full_disk submissions_handed_back submissions_refused
      submissions_requeued suspected_gone suspected_silent suspected_slow wiped_disk bad_frame
      dismissed_as_cut_off dismissed_as_slow straggler_held_up straggler_slow_processor
      straggler_paused began_rest ended_rest
      slow_dismissals_put_off overworked_workers joins_held_by_network_partition
      sub_batches_capped queues_filled bases_of_several_slices
      processes_killed_by_requests schedulers_killed_by_requests innocents_running_at_a_stop
      quarantined quarantined_calls_refused released
      stands struck_on_the_way struck_at_deadline duplicate_requests answers_out_of_order
      cold_asks cold_reads
      read_copies recalls copy_recalls rerouted_joins versions_held_back struck_for_missing_object
      struck_for_later_stamp struck_as_heavy overdue_attempts appends_hedged replay_slices
      stretches_replayed_side_by_side stretches_replayed_again
      crashes_met_by_stands crashes_met_by_struck_on_the_way crashes_met_by_struck_at_deadline
      crashes_met_by_duplicate_requests crashes_met_by_answers_out_of_order
      crashes_met_by_read_copies crashes_met_by_recalls crashes_met_by_copy_recalls
      crashes_met_by_snapshot_cuts crashes_met_by_versions_held_back crashes_met_by_saves
      crashes_met_by_struck_for_missing_object crashes_met_by_struck_for_later_stamp
      crashes_met_by_heavy_requests crashes_met_by_overdue_attempts crashes_met_by_positions_kept
      """;

  @Test
  void timersAndEffectsHoldThemInAShortCampaign() {
    assertThat(new FaultCampaign().withPending().run(Seeds.first(40)).failures()).isEmpty();
  }

  @Test
  void theHealthyWorkersServeWhileAFaultLasts() {
    CampaignResults<String> report =
        new FaultCampaign()
            .withLastingFaults()
            .run(Seeds.first(Boolean.getBoolean("baton.long") ? 600 : 90));

    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get("straggler_stalled")).isPositive();
  }

  /** In this seed the next leader took it back at once, and served nobody for 10 s more. */
  @Test
  void aLeaderThatStepsDownForItsLinksStaysOut() {
    assertThat(new FaultCampaign().withLastingFaults().run(Seeds.only(10_005_185)).failures())
        .isEmpty();
  }

  @Test
  void entitiesMayBeSmallAtTimesAndLargeAtOthers() {
    assertThat(new FaultCampaign().withSizes().run(Seeds.first(30)).failures()).isEmpty();
  }

  @Test
  void thePromisesHoldInAShortCampaign() {
    CampaignResults<String> report = new FaultCampaign().run(Seeds.first(200));

    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().get("stands")).isPositive();
    assertThat(report.totals().get("hosted_requests")).isPositive();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void thePromisesHoldUnderEveryFault() {
    CampaignResults<String> report =
        passAndMeet(FaultCampaign::new, List.of(RARE_PATHS.strip().split("\\s+")));

    for (Fault fault : Fault.values()) {
      assertThat(report.totals()).containsKey("fault_" + fault.name().toLowerCase(Locale.ROOT));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void everyHeuristicMeetsManyCrashes() {
    CampaignResults<String> report =
        new FaultCampaign().withRaces().allEager().run(Seeds.first(1_000));

    assertThat(report.failures()).isEmpty();
    for (String path : FaultSimulation.EAGER_PATHS) {
      assertThat(report.totals().get("crashes_met_by_" + path)).as(path).isGreaterThanOrEqualTo(5);
    }
  }

  /**
   * Only calls that are large beside the budget split a batch's replay, as those of indexes are.
   */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void thePromisesHoldWhenAReplaySplitsABatch() {
    passAndMeet(() -> new FaultCampaign().withIndexes(), List.of("replay_slices_within_batches"));
  }

  @Test
  void readsAreFreshAndEqualTheSerialRunUnderEveryFault() {
    CampaignResults<String> report = new FaultCampaign().withReads().run(Seeds.first(30));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals()).containsKey("reads_checked");
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void everyTimerWakesAndEveryEffectIsAnsweredUnderEveryFault() {
    CampaignResults<String> report = new FaultCampaign().withPending().run(Seeds.first(100));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals())
        .containsKeys(
            "wakes_committed",
            "wakes_failed",
            "wakes_not_due",
            "quarantines_with_internal_calls",
            "answers_committed",
            "effects_failed");
  }

  @Test
  void replaysThatStartAtACutHoldThemToo() {
    CampaignResults<String> report =
        new FaultCampaign()
            .withPending()
            .withCrashesAfterCuts()
            .run(Seeds.first(Boolean.getBoolean("baton.long") ? 400 : 100));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals()).containsKeys("replays_from_a_cut", "recoveries_checked");
    assertThat(report.totals().get("positions_kept")).isPositive();
  }

  @Test
  void layersHoldThemInTheLogAndInABucket() {
    int seedCount = Boolean.getBoolean("baton.long") ? 400 : 40;
    CampaignResults<String> report =
        new FaultCampaign().withPending().withLayers().run(Seeds.first(seedCount));

    assertThat(report.failures()).isEmpty();
    for (String path : List.of("layers_in_the_log", "layers_in_a_bucket", "bucket_files_deleted")) {
      assertThat(report.totals().get(path)).as(path).isPositive();
    }
  }

  @Test
  void collectionsThatCallEntitiesHoldThemToo() {
    assertThat(new FaultCampaign().withCallbacks().run(Seeds.first(20)).failures()).isEmpty();
  }

  @Test
  void racesForKeysHoldThemToo() {
    CampaignResults<String> report = new FaultCampaign().withRaces().run(Seeds.first(100));
    assertThat(report.failures()).isEmpty();

    // A hundred seeds meet this only a few times, and any new message draws them anew.
    long metCount = 0;
    for (int first = 0; metCount < 2 && first < 1_000; first += 100) {
      CampaignResults<String> eager =
          new FaultCampaign().withRaces().allEager().run(Seeds.from(first, 100));
      assertThat(eager.failures()).isEmpty();
      metCount += eager.totals().getOrDefault("crashes_met_by_heavy_requests", 0L);
    }
    assertThat(metCount).isGreaterThanOrEqualTo(2);
  }

  @Test
  void everyRunEndsAsInTheSerialRunUnderEveryFault() {
    CampaignResults<String> report = new FaultCampaign().withRuns().run(Seeds.first(40));
    assertThat(report.failures()).isEmpty();
    assertThat(report.totals())
        .containsKeys("wakes_committed", "wakes_failed", "answers_committed");
  }

  @Test
  void indexesHoldWhatTheSerialRunPutsThereUnderEveryFault() {
    CampaignResults<String> report = new FaultCampaign().withIndexes().run(Seeds.first(30));

    assertThat(report.failures()).isEmpty();
    assertThat(report.totals().getOrDefault("budgets_raised", 0L))
        .as("restarts, each of which could hide a hang")
        .isLessThanOrEqualTo(1);
  }

  @Test
  void timersThatWaitForAClockThatStandsStillKeepNoWorkerFromJoining() {
    assertThat(new FaultCampaign().withPending().run(Seeds.only(989)).failures()).isEmpty();
  }

  /**
   * Runs 2,000 seeds, and more until each path has been met. All must pass. Some paths are met only
   * a few times in that many seeds, and any new message draws them anew.
   *
   * @return the results of the first 2,000
   */
  private static CampaignResults<String> passAndMeet(
      Supplier<FaultCampaign> campaign, List<String> paths) {
    CampaignResults<String> report = campaign.get().run(Seeds.first(2_000));
    assertThat(report.failures()).isEmpty();
    List<String> unmet = unmetIn(report, paths);
    for (int first = 2_000; !unmet.isEmpty() && first < 12_000; first += 500) {
      CampaignResults<String> more = campaign.get().run(Seeds.from(first, 500));
      assertThat(more.failures()).isEmpty();
      unmet = unmetIn(more, unmet);
    }
    assertThat(unmet).isEmpty();
    return report;
  }

  private static List<String> unmetIn(CampaignResults<String> report, List<String> paths) {
    return paths.stream().filter(path -> report.totals().getOrDefault(path, 0L) == 0).toList();
  }
}
