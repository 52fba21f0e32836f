package baton.engine.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Timeouts;
import org.junit.jupiter.api.Test;

class SilenceLimitTest {
  private static final MembershipSettings SETTINGS = MembershipSettings.DEFAULT;
  private static final int BUSY = 100_000;

  private final SilenceLimit limit = new SilenceLimit();
  private long now;
  private long position;

  @Test
  void onlyCalmUnderLoadDropsTheMargin() {
    assertThat(after(600, 100)).isEqualTo(800);
    assertThat(after(9, BUSY)).isEqualTo(800);
    assertThat(after(60, BUSY)).isEqualTo(500);
    assertThat(after(2, 0)).as("the stall that a failure causes").isEqualTo(500);
    assertThat(after(10, 0)).isEqualTo(800);
  }

  @Test
  void pausesBringTheMarginBackForAWhile() {
    after(20, BUSY);
    limit.answeredAfter(300);
    assertThat(after(1, BUSY)).isEqualTo(600);
    limit.answeredAfter(550);
    assertThat(after(30, BUSY)).isEqualTo(800);
    assertThat(after(30, BUSY)).isEqualTo(500);
  }

  private long after(int seconds, int perSecond) {
    for (int i = 0; i < seconds; i++) {
      now += 1_000;
      position += perSecond;
      limit.tick(SETTINGS, now, position);
    }
    return limit.millis(SETTINGS, Timeouts.of(SETTINGS, 16));
  }
}
