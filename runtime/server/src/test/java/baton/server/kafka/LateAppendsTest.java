package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.LateAppends.Window;
import org.junit.jupiter.api.Test;

class LateAppendsTest {
  private final LateAppends late = new LateAppends();

  @Test
  void anAppendMayArriveAsLongAfterACutAsThatHasLasted() {
    late.readFailed(0);
    assertThat(late.latest(0)).isEmpty();

    late.appendFailed(0, 2_000);
    for (long now = 5_000; now <= 30_000; now += 5_000) {
      late.readFailed(now);
    }
    assertThat(late.latest(40_000)).contains(new Window(-40_000, 20_000));

    late.readFailed(70_000);
    assertThat(late.latest(70_000)).contains(new Window(-70_000, -10_000));
  }
}
