package baton.server.http.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void aLargeRequestThatIsRefusedLeavesRoomForSmallOnes() {
    MemoryBudget budget = new MemoryBudget(8 << 20);
    assertThat(budget.take(7 << 20, 7 << 20)).isTrue();

    assertThat(budget.take(1 << 20, 2 << 20)).isFalse();

    assertThat(budget.take(1_000, 1_000)).isTrue();
    assertThat(budget.usedBytes()).isEqualTo((7 << 20) + 1_000);
  }
}
