package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.LogNodeHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowDiskPolicyTest {
  private static final LogNodeHealth QUICK = new LogNodeHealth(true, 3);
  private static final int SLOW = 400;

  private final SlowDiskPolicy policy = new SlowDiskPolicy();
  private List<LogNodeHealth> peers = List.of(QUICK, QUICK);

  @Test
  void hiccupsAreNotSlowness() {
    for (int turn = 0; turn < 100; turn++) {
      assertThat(ticksAside(SlowDiskPolicy.SLOW_TICKS - 1, SLOW)).isZero();
      assertThat(ticksAside(SlowDiskPolicy.SLOW_TICKS, 3)).isZero();
    }
  }

  @Test
  void aSlowDiskStandsAsideForAsLongAsItIsSlow() {
    assertThat(ticksAside(SlowDiskPolicy.SLOW_TICKS, SLOW)).isOne();
    for (int turn = 0; turn < 100; turn++) {
      assertThat(ticksAside(SlowDiskPolicy.QUICK_TICKS / 2, 3))
          .isEqualTo(SlowDiskPolicy.QUICK_TICKS / 2);
      assertThat(ticksAside(2, SLOW)).isEqualTo(2);
    }
  }

  @Test
  void itComesBackLaterAfterEachRelapseUntilItIsForgiven() {
    for (int times : List.of(1, 2, 4)) {
      ticksAside(SlowDiskPolicy.SLOW_TICKS, SLOW);
      assertThat(ticksAside(5 * SlowDiskPolicy.QUICK_TICKS, 3) / SlowDiskPolicy.QUICK_TICKS)
          .isEqualTo(times);
    }
    ticksAside(100 * SlowDiskPolicy.QUICK_TICKS, 3);
    ticksAside(SlowDiskPolicy.SLOW_TICKS, SLOW);
    assertThat(ticksAside(5 * SlowDiskPolicy.QUICK_TICKS, 3) / SlowDiskPolicy.QUICK_TICKS).isOne();
  }

  @Test
  void itStaysUnlessBothOthersAreFitAndFarQuicker() {
    for (LogNodeHealth other : List.of(LogNodeHealth.ABSENT, new LogNodeHealth(true, SLOW / 2))) {
      peers = List.of(QUICK, other);
      assertThat(ticksAside(100, SLOW)).isZero();
    }
  }

  @Test
  void itComesBackAtOnceWhenItIsNeeded() {
    ticksAside(SlowDiskPolicy.SLOW_TICKS, SLOW);
    peers = List.of(QUICK, LogNodeHealth.ABSENT);
    assertThat(ticksAside(100, SLOW)).isEqualTo(SlowDiskPolicy.NEEDED_TICKS - 1);
    peers = List.of(QUICK, QUICK);
    assertThat(ticksAside(1, SLOW)).isOne();
  }

  private int ticksAside(int ticks, int syncMillis) {
    int aside = 0;
    for (int tick = 0; tick < ticks; tick++) {
      aside += policy.tick(syncMillis, () -> peers) ? 1 : 0;
    }
    return aside;
  }
}
