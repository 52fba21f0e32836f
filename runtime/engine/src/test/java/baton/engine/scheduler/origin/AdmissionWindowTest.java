package baton.engine.scheduler.origin;

import static baton.engine.scheduler.origin.AdmissionWindow.BATCHING_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.MIN_LIMIT;
import static baton.engine.scheduler.origin.AdmissionWindow.TARGET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** Every request queues for one object, and those of the first origin then take 40 ms more. */
  @Test
  void aSlowerOriginKeepsItsShare() {
    record Admitted(int origin, long nanos, int underWayCount) {}
    List<AdmissionWindow> windows = Stream.generate(() -> new AdmissionWindow(8)).limit(8).toList();
    int[] underWayCounts = new int[windows.size()];
    int[] ranCounts = new int[windows.size()];
    ArrayDeque<Admitted> queued = new ArrayDeque<>();
    Map<Integer, List<Admitted>> endsByMillis = new HashMap<>();
    for (int millis = 0; millis < 10_000; millis++) {
      nowNanos += 1_000_000;
      for (int left = 100; left > 0 && queued.poll() instanceof Admitted request; left--) {
        endsByMillis
            .computeIfAbsent(millis + (request.origin == 0 ? 60 : 20), _ -> new ArrayList<>())
            .add(request);
      }
      List<Admitted> ended = Objects.requireNonNullElse(endsByMillis.remove(millis), List.of());
      for (Admitted request : ended) {
        windows.get(request.origin).ran(request.nanos, request.underWayCount, nowNanos);
        underWayCounts[request.origin]--;
        ranCounts[request.origin] += millis >= 5_000 ? 1 : 0;
      }
      for (int origin = 0; origin < windows.size(); origin++) {
        windows.get(origin).clusterRan(ended.size(), nowNanos);
        for (int left = 100;
            left > 0 && underWayCounts[origin] < windows.get(origin).limit();
            left--) {
          queued.add(new Admitted(origin, nowNanos, ++underWayCounts[origin]));
        }
      }
    }

    assertThat(ranCounts[0]).isGreaterThan(IntStream.of(ranCounts).sum() / 8 * 90 / 100);
    assertThat(IntStream.of(underWayCounts).sum()).as("200 ms of work").isBetween(17_000, 23_000);
  }

  private void runForThreeSeconds(int underWayCount, long eachNanos) {
    for (int i = 0; i < 30_000; i++) {
      nowNanos += 100_000;
      window.ran(nowNanos - eachNanos, underWayCount, nowNanos);
    }
  }
}
