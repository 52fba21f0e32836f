package baton.engine.scheduler.wire;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Placement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyTest {
  @Test
  void onlyASmallClusterGivesObjectsToItsLeadersHost() {
    assertThat(homeHostsAmong(3)).containsExactly(0, 1, 2);
    assertThat(homeHostsAmong(16).distinct()).hasSize(15).doesNotContain(0);
  }

  private static IntStream homeHostsAmong(int count) {
    Topology topology = new Topology(Placement.even(count), count, count);
    return IntStream.range(0, count).map(shard -> topology.homeHostOf(shard) - topology.host(0));
  }
}
