package baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** {@code -Dbaton.seeds=N} and {@code -Dbaton.first-seed=N} choose other seeds. */
class SpoolSimulationTest {
  @Test
  void nothingAcknowledgedIsLost() {
    int first = Integer.getInteger("baton.first-seed", 0);
    int count = Integer.getInteger("baton.seeds", Boolean.getBoolean("baton.long") ? 3_000 : 300);
    Map<String, Long> totals = new TreeMap<>();

    for (int seed = first; seed < first + count; seed++) {
      try {
        new SpoolSimulation(seed)
            .run()
            .forEach((name, each) -> totals.merge(name, each, Long::sum));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }

    System.out.println(totals);
    assertThat(totals)
        .containsKeys(
            "manifests_committed_by_spools",
            "manifests_adopted",
            "own_spools_adopted",
            "spools_handed_a_tail",
            "spool_closed",
            "spools_emptied",
            "spools_damaged",
            "spools_put_back",
            "spools_replaced_in_turn",
            "reads_checked",
            "reads_refused");
  }
}
