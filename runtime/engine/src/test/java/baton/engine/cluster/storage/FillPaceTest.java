package baton.engine.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.waits.StageTimes;
import baton.engine.waits.WaitStage;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class FillPaceTest {
  private long nanos;
  private final WorkerClock clock =
      new WorkerClock(
          (Platform)
              Proxy.newProxyInstance(
                  Platform.class.getClassLoader(),
                  new Class<?>[] {Platform.class},
                  (_, _, _) -> nanos));
  private final StageTimes times = new StageTimes();
  private final FillPace pace = new FillPace(clock, times);

  @Test
  void aFillRestsLongerOnlyWhileCallsAreSlowerThanBeforeIt() {
    answerForTenSeconds(20, /* isCalm= */ true);
    answerForTenSeconds(30, /* isCalm= */ false);
    assertThat(pace.restMillisAfter(100)).isEqualTo(225);

    answerForTenSeconds(900, /* isCalm= */ false);
    assertThat(pace.restMillisAfter(100)).isEqualTo(400);

    answerForTenSeconds(15, /* isCalm= */ false);
    assertThat(pace.restMillisAfter(100)).isEqualTo(100);
  }

  @Test
  void withNothingToCompareItRestsAsLongAsItWorks() {
    answerForTenSeconds(900, /* isCalm= */ false);

    assertThat(pace.restMillisAfter(100)).isEqualTo(100);
  }

  private void answerForTenSeconds(long waitMillis, boolean isCalm) {
    for (int millis = 0; millis < 10_000; millis += Settings.TICK_MILLIS) {
      nanos += 1_000_000L * Settings.TICK_MILLIS;
      clock.tick();
      times.add(WaitStage.POST, 1_000_000 * waitMillis, 10);
      pace.tick(isCalm);
    }
  }
}
