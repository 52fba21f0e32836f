package baton.engine.scheduler.origin;

import static baton.engine.scheduler.origin.AdmissionWindow.BATCHING_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.MIN_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.TARGET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.IntSummaryStatistics;
import java.util.List;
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

  /** Three requests in ten queue for one object, which serves 100 a millisecond. */
  @Test
  void itSettlesWhereOnlySomeRequestsWaitInAQueue() {
    record Admitted(long nanos, int underWayCount) {}
    ArrayDeque<Admitted> queued = new ArrayDeque<>();
    ArrayDeque<Admitted> others = new ArrayDeque<>();
    IntSummaryStatistics limits = new IntSummaryStatistics();
    long legsNanos = TARGET_NANOS / 10;
    for (int millis = 0, number = 0; millis < 10_000; millis++) {
      nowNanos += 1_000_000;
      for (ArrayDeque<Admitted> kind : List.of(queued, others)) {
        for (int left = kind == queued ? 100 : Integer.MAX_VALUE;
            left > 0 && !kind.isEmpty() && kind.element().nanos + legsNanos <= nowNanos;
            left--) {
          Admitted request = kind.remove();
          window.ran(request.nanos, request.underWayCount, nowNanos);
        }
      }
      for (int left = 600; left > 0 && queued.size() + others.size() < window.limit(); left--) {
        (number++ % 10 < 3 ? queued : others)
            .add(new Admitted(nowNanos, queued.size() + others.size()));
      }
      if (millis >= 6_000) {
        limits.accept(window.limit());
      }
    }

    assertThat(List.of(limits.getMin(), limits.getMax()))
        .allSatisfy(limit -> assertThat(limit).isBetween(60_000, 73_000));
  }

  private void runForThreeSeconds(int underWayCount, long eachNanos) {
    for (int i = 0; i < 30_000; i++) {
      nowNanos += 100_000;
      window.ran(nowNanos - eachNanos, underWayCount, nowNanos);
    }
  }
}
