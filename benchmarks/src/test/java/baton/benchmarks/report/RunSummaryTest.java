package baton.benchmarks.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Made-up timelines of one hot arrival a millisecond, for twenty seconds. */
class RunSummaryTest {
  private static final int SECONDS = 20;
  private static final long MILLI = 1_000_000;
  private static final long NEVER = -1;

  @Test
  void aBacklogThatIsClearedAfterTheRunEarnsNothing() {
    RunSummary halfSpeed = summary(null, due -> 2 * due);

    assertThat(halfSpeed.soldPerSecond()).isEqualTo(500);
    assertThat(halfSpeed.all().p99Millis()).isCloseTo(19_800, within(200.0));
  }

  @Test
  void unansweredRequestsWaitForEver() {
    RunSummary summary = summary(null, due -> due % 50 == 0 ? NEVER : due + 10);

    assertThat(summary.unanswered()).isEqualTo(400);
    assertThat(summary.all().p50Millis()).isCloseTo(10, within(0.1));
    assertThat(summary.all().p99Millis()).isInfinite();
  }

  @Test
  void repliesAlreadyOnTheirWayAreNotRecovery() {
    Recovery recovery =
        summary(5.0, due -> due >= 5_100 && due < 6_500 ? 6_510 : due + 10).recovery();

    assertThat(recovery.resumedAfterSeconds()).isBetween(1.51, 1.56);
    assertThat(recovery.normalAfterSeconds()).isEqualTo(2);
  }

  @Test
  void salesThatNeverResumeHaveNoTime() {
    Recovery recovery = summary(5.0, due -> due >= 5_000 ? NEVER : due + 10).recovery();

    assertThat(recovery.resumedAfterSeconds()).isInfinite();
    assertThat(recovery.normalAfterSeconds()).isInfinite();
  }

  private static RunSummary summary(Double faultSecond, LongUnaryOperator answeredMillis) {
    RunSamples samples = new RunSamples(SECONDS);
    for (long due = 0; due < SECONDS * 1_000; due++) {
      long answered = answeredMillis.applyAsLong(due);
      if (answered == NEVER) {
        samples.unanswered(true, due * MILLI);
      } else {
        samples.answered(true, true, true, due * MILLI, answered * MILLI);
      }
    }
    return new MeasuredRun(
            1_000, 0, faultSecond, samples, new Usage(0, null, 0, 0, 0, Map.of(), Map.of()))
        .summary();
  }
}
