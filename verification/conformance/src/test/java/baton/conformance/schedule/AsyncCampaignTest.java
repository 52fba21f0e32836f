package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.conformance.seeds.CampaignResults;
import baton.conformance.seeds.Seeds;
import baton.engine.async.common.AsyncCounter;
import baton.simulator.async.AsyncCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("campaign")
class AsyncCampaignTest {
  private static final int SEED_COUNT = Boolean.getBoolean("baton.long") ? 500 : 100;
  private static final int MIXED_SEED_COUNT = Boolean.getBoolean("baton.long") ? 2_000 : 200;

  @Test
  void everySeedEqualsTheSerialRunAndEveryPathMeetsACrash() {
    Map<String, Long> totals = new HashMap<>();
    for (AsyncCampaign campaign : AsyncCampaign.values()) {
      CampaignResults<String> results =
          Seeds.first(campaign == AsyncCampaign.MIXED ? MIXED_SEED_COUNT : SEED_COUNT)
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
        Stream.of(AsyncCounter.values())
            .filter(
                counter ->
                    counter != AsyncCounter.IMPOSED_ABORTS) // The serial run has no such limit.
            .filter(counter -> counter != AsyncCounter.OVERSIZED_REQUESTS)
            .map(AsyncCounter::metricName);
    // The rarest paths usually meet about fifteen crashes in the short campaign.
    assertThat(Stream.concat(paths, Stream.of("snapshots")))
        .allMatch(name -> totals.getOrDefault(AsyncCluster.exposedNameOf(name), 0L) >= 3);
  }

  @Test
  void aSeedAlwaysRunsTheSameWay() {
    Map<String, Long> first = AsyncCampaign.RACES.run(7, null);

    assertThat(AsyncCampaign.RACES.run(7, null)).isEqualTo(first);
  }
}
