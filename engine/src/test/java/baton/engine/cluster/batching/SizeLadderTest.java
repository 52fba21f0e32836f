package baton.engine.cluster.batching;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.schedule.Settlement.Effort;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class SizeLadderTest {
  private static final int FULL = 32_000;
  private static final int QUICK_ROUNDS_MICROS = 20_000;
  private static final IntUnaryOperator LINEAR = count -> 5 * count;
  private static final IntUnaryOperator QUADRATIC = count -> count * (5 + count / 500);

  private final SizeLadder ladder = new SizeLadder(FULL);
  private boolean favoursRepair = true;

  @Test
  void aBacklogRunsWholeWhereWorkGrowsInLine() {
    assertThat(meanSize(LINEAR, QUICK_ROUNDS_MICROS)).isGreaterThan(FULL * 9 / 10);
  }

  @Test
  void itRunsNearTheQuickestSizeWhereWorkGrowsWithTheSquare() {
    assertThat(meanSize(QUADRATIC, QUICK_ROUNDS_MICROS)).isBetween(3_000, 4_500);
  }

  @Test
  void slowRoundsAreWorthLargerBatches() {
    assertThat(meanSize(QUADRATIC, 500_000)).isBetween(14_000, 18_000);
  }

  @Test
  void batchesStayLargeEnoughToPayForTheLog() {
    assertThat(meanSize(count -> count * (1 + count / 20_000), 0)).isGreaterThan(15_000);
  }

  @Test
  void followsTheTrafficBothWays() {
    meanSize(LINEAR, QUICK_ROUNDS_MICROS);
    meanSize(QUADRATIC, QUICK_ROUNDS_MICROS);
    assertThat(meanSize(QUADRATIC, QUICK_ROUNDS_MICROS)).isLessThan(4_500);
    meanSize(LINEAR, QUICK_ROUNDS_MICROS);
    assertThat(meanSize(LINEAR, QUICK_ROUNDS_MICROS)).isGreaterThan(FULL * 9 / 10);
  }

  @Test
  void neverLimitsHuddles() {
    favoursRepair = false;
    assertThat(meanSize(QUADRATIC, QUICK_ROUNDS_MICROS)).isEqualTo(FULL);
  }

  /** Each batch is sealed before the one ahead of it has settled. */
  private int meanSize(IntUnaryOperator microsOfWork, int roundsMicros) {
    int batchCount = 300;
    int total = 0;
    int sealed = ladder.limit();
    for (int i = 0; i < batchCount; i++) {
      int running = sealed;
      sealed = ladder.limit();
      int work = microsOfWork.applyAsInt(running);
      ladder.learn(running, new Effort(work, favoursRepair), 1_000L * (roundsMicros + work));
      total += running;
    }
    return total / batchCount;
  }
}
