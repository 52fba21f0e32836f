package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.pending.NotedSends.Cost;
import baton.engine.cluster.pending.NotedSends.Sends;
import baton.engine.state.StateKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each shop has more pending effects than a tick decodes, and an order has one. */
class NotedSendsTest {
  private static final StateKey SHOP = new StateKey("Shop", "s");
  private static final StateKey ORDER = new StateKey("Order", "o");

  private final List<Sends> examined = new ArrayList<>();
  private final NotedSends noted =
      new NotedSends(
          sends -> {
            examined.add(sends);
            return new Cost(sends.sender().equals(ORDER) ? 2 : NotedSends.WORK_IN_A_TICK, 1);
          });

  @Test
  void aSendDoesNotWaitForTheBacklogsOfThoseBeforeIt() {
    for (int position = 0; position < 1_000; position++) {
      noted.add(new StateKey("Shop", "s" + position % 10), position);
    }
    noted.add(ORDER, 1_000);
    noted.tick(1_001, 0);

    assertThat(examined).hasSize(11).endsWith(new Sends(ORDER, 1_000, 1_000));
  }

  @Test
  void mergedSendsAreExaminedTogetherWithinABoundedTimeAndOnlyOnceCommitted() {
    for (int position = 0; position < 10; position++) {
      noted.add(SHOP, position);
    }
    noted.tick(9, 0);
    noted.tick(9, NotedSends.LONGEST_MERGE_MILLIS);
    noted.tick(9, 10 * NotedSends.LONGEST_MERGE_MILLIS);

    assertThat(examined).containsExactly(new Sends(SHOP, 0, 0), new Sends(SHOP, 1, 8));
  }
}
