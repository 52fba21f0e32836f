package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.simulator.scheduler.SchedulerCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("campaign")
class SchedulerCampaignTest {
  private static final int SEED_COUNT = Boolean.getBoolean("baton.long") ? 500 : 100;
  private static final int MIXED_SEED_COUNT = Boolean.getBoolean("baton.long") ? 2_000 : 200;

  @Test
  void everySeedEqualsTheSerialRunAndEveryPathMeetsACrash() {
    Map<String, Long> totals = new HashMap<>();
    for (SchedulerCampaign campaign : SchedulerCampaign.values()) {
      CampaignResults<String> results =
          Seeds.first(campaign == SchedulerCampaign.MIXED ? MIXED_SEED_COUNT : SEED_COUNT)
              .run(seed -> campaign.run(seed, null));

      CampaignResults<String> aimed =
          Seeds.first(SEED_COUNT).run(seed -> campaign.runAimed(seed, null));

      assertThat(results.failures()).as("%s", campaign).isEmpty();
      assertThat(aimed.failures()).as("%s, aimed", campaign).isEmpty();
      aimed.totals().forEach((name, total) -> totals.merge(name, total, Long::sum));
      results.totals().forEach((name, total) -> totals.merge(name, total, Long::sum));
    }
    assertThat(totals.get("stretches_replayed_again")).isPositive();
    assertThat(totals.get("stretches_replayed_side_by_side"))
        .isGreaterThan(totals.get("stretches_replayed_again"));
    Stream<String> paths =
        Stream.of(SchedulerCounter.values())
            .filter(
                counter ->
                    counter != SchedulerCounter.IMPOSED_ABORTS) // The serial run has no such limit.
            .filter(counter -> counter != SchedulerCounter.OVERSIZED_REQUESTS)
            // This simulator has no disk. FaultCampaignTest requires that path.
            .filter(counter -> counter != SchedulerCounter.COLD_ASKS)
            .map(SchedulerCounter::metricName);
    // The rarest paths usually meet about fifteen crashes in the short campaign.
    assertThat(Stream.concat(paths, Stream.of("snapshots")))
        .allMatch(name -> totals.getOrDefault(SchedulerCluster.exposedNameOf(name), 0L) >= 3);
  }

  @Test
  void aSeedAlwaysRunsTheSameWay() {
    Map<String, Long> first = SchedulerCampaign.RACES.run(7, null);

    assertThat(SchedulerCampaign.RACES.run(7, null)).isEqualTo(first);
  }
}
