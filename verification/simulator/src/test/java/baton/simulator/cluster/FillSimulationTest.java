package baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("campaign")
class FillSimulationTest {
  @Test
  void aFilledStoreHoldsExactlyItsSnapshot() {
    Map<String, Long> totals = new TreeMap<>();
    for (int seed = 0; seed < (Boolean.getBoolean("baton.long") ? 3_000 : 300); seed++) {
      try {
        new FillSimulation(seed).run().forEach((name, n) -> totals.merge(name, n, Long::sum));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }

    System.out.println(totals);
    assertThat(totals.get("outdated_partitions_erased")).isPositive();
    assertThat(totals)
        .containsKeys(
            "restored_from_owners",
            "fills_abandoned",
            "fills_left_to_the_log",
            "fill_deltas_from_memory",
            "fill_deltas_from_the_log");
  }
}
