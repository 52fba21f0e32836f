package baton.engine.scheduler.origin;

import static baton.engine.scheduler.origin.AdmissionWindow.BATCHING_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.MIN_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.TARGET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionWindowTest {
  private final AdmissionWindow window = new AdmissionWindow(16);
  private long nowNanos;

  @Test
  void itAllowsWhatTheMeasuredRateRunsInTheTargetTime() {
    assertThat(window.limit()).isEqualTo(MIN_LIMIT);

    runForThreeSeconds(1_000, TARGET_NANOS / 4);

    assertThat(window.limit()).isEqualTo(4_000);
  }

  @Test
  void itNarrowsWhenRequestsSlowDownAndWidensAgainAfterwards() {
    runForThreeSeconds(4_000, TARGET_NANOS);
    runForThreeSeconds(4_000, 10 * TARGET_NANOS);
    assertThat(window.limit()).isEqualTo(BATCHING_LIMIT);

    runForThreeSeconds(BATCHING_LIMIT, TARGET_NANOS / 10);
    assertThat(window.limit()).isBetween(9 * BATCHING_LIMIT, 10 * BATCHING_LIMIT);
  }

  @Test
  void aWorkerThatRunsFewRequestsHasFewUnderWay() {
    runForThreeSeconds(BATCHING_LIMIT, 40 * TARGET_NANOS);

    assertThat(window.limit()).isEqualTo(MIN_LIMIT);
  }

  @Test
  void aFewQuickRequestsDoNotOpenItWide() {
    for (int i = 0; i < 10; i++) {
      window.ran(0, MIN_LIMIT, TARGET_NANOS / 100);
    }

    assertThat(window.limit()).isEqualTo(MIN_LIMIT + 30);
  }

  private void runForThreeSeconds(int underWayCount, long eachNanos) {
    for (int i = 0; i < 30_000; i++) {
      nowNanos += 100_000;
      window.ran(nowNanos - eachNanos, underWayCount, nowNanos);
    }
  }
}
