package baton.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.schedule.SubBatchLimit.Load;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SubBatchLimitTest {
  private static final int FIRST = 256;

  private final SubBatchLimit limit = new SubBatchLimit(FIRST, 1 << 20);

  @Test
  void overrunsThatCostFewRequestsDoNotMakeBatchesTiny() {
    assertThat(settle(size -> new Load(size, size / 10, 130, false))).isEqualTo(FIRST);
  }

  @Test
  void itComesBackAfterAColdStartThoughTimeStaysShort() {
    assertThat(settle(size -> new Load(size, size - 1, 300, false))).isEqualTo(4);

    assertThat(settle(size -> new Load(size, 0, 110, false))).isEqualTo(FIRST);
  }

  @Test
  void itShrinksToAboutAsManyCostlyRequestsAsFit() {
    assertThat(settle(size -> new Load(size, Math.max(0, size - 20), 5 * size, false)))
        .isBetween(15, 27);
  }

  /** A request whose objects are not lent counts as a miss, and not as lacking room. */
  @Test
  void itShrinksForMemoryWhateverWasStruck() {
    assertThat(settle(size -> new Load(size, 0, 5 * size, size > 10))).isLessThan(20);
  }

  @Test
  void largeBatchesShrinkForTheTimeAlone() {
    assertThat(settle(size -> new Load(size, 0, size / 1_000, false))).isGreaterThan(50_000);

    assertThat(settle(size -> new Load(size, 0, size / 100, false))).isBetween(7_000, 10_000);
  }

  private int settle(IntFunction<Load> loadOfSize) {
    for (int batch = 0; batch < 50; batch++) {
      limit.adjust(loadOfSize.apply(limit.count()));
    }
    return limit.count();
  }
}
