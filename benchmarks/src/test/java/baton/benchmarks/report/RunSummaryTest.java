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
  private static final FaultSpan KILL = new FaultSpan(FaultSpan.Kind.SUDDEN, 5, 5);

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
        summary(KILL, due -> due >= 5_100 && due < 6_500 ? 6_510 : due + 10).recovery();

    assertThat(recovery.resumedAfterSeconds()).isBetween(1.51, 1.56);
    assertThat(recovery.normalAfterSeconds()).isEqualTo(2);
    assertThat(recovery.gapSeconds()).isEqualTo(1.4);
    assertThat(recovery.longestWaitMillis()).isCloseTo(1_410, within(15.0));
  }

  @Test
  void salesThatNeverResumeHaveNoTime() {
    Recovery recovery = summary(KILL, due -> due >= 5_000 ? NEVER : due + 10).recovery();

    assertThat(recovery.resumedAfterSeconds()).isInfinite();
    assertThat(recovery.normalAfterSeconds()).isInfinite();
  }

  @Test
  void aGapInHotSalesIsNoGapInAnswers() {
    RunSamples samples = new RunSamples(SECONDS);
    for (long due = 0; due < SECONDS * 1_000; due++) {
      samples.answered(due < 5_000 || due >= 5_500, true, true, due * MILLI, due * MILLI);
    }
    Recovery recovery = Recovery.of(samples, KILL);

    assertThat(recovery.stallSeconds()).isEqualTo(0.5);
    assertThat(recovery.gapSeconds()).isZero();
  }

  @Test
  void aDeployIsTimedFromTheFirstSecondThatItDisturbs() {
    FaultSpan deploy = new FaultSpan(FaultSpan.Kind.PLANNED, 3, 10.5);

    assertThat(summary(deploy, slowBetween(10, 13, 100)).recovery().normalAfterSeconds())
        .isEqualTo(3);
    assertThat(summary(deploy, due -> due + 10).recovery().normalAfterSeconds()).isZero();
    assertThat(summary(deploy, slowBetween(10, 17, 100)).recovery().normalAfterSeconds())
        .isInfinite();
  }

  @Test
  void noiseIsJudgedFromItsThirdAndItsTenthSecond() {
    FaultSpan span = new FaultSpan(FaultSpan.Kind.NOISE, 5.02, SECONDS);

    assertThat(summary(span, slowBetween(5, 7, 200)).noise().p99FromThirdMillis()).isLessThan(11);
    assertThat(summary(span, slowBetween(5, 8, 200)).noise().p99FromThirdMillis())
        .isGreaterThan(199);
    assertThat(summary(span, slowBetween(5, 14, 200)).noise().p99FromTenthMillis()).isLessThan(11);
    assertThat(summary(span, slowBetween(5, 15, 200)).noise().p99FromTenthMillis())
        .isGreaterThan(199);
    assertThat(
            summary(new FaultSpan(FaultSpan.Kind.NOISE, 11, SECONDS), due -> due)
                .noise()
                .p99FromTenthMillis())
        .isNull();
  }

  @Test
  void recoveryFromAFloodCountsFromItsEnd() {
    RunSummary summary =
        summary(new FaultSpan(FaultSpan.Kind.FLOOD, 5, 10), slowBetween(5, 12, 100));

    assertThat(summary.recovery().normalAfterSeconds()).isEqualTo(2);
    assertThat(summary.flood().soldPerSecond()).isEqualTo(982);
  }

  @Test
  void onlyABuyerWhomLaterOnesPassIsOvertaken() {
    assertThat(summary(null, due -> due + 3_000).overtakenMillis()).isZero();
    assertThat(summary(null, due -> due == 4_000 ? 4_700 : due).overtakenMillis()).isEqualTo(699);
  }

  @Test
  void anOpeningKeepsUpOnceItAnswersAsFastAsBuyersCome() {
    // Half the rate for four seconds, then twice the rate until the backlog is gone.
    OpeningSummary opening =
        OpeningSummary.of(samples(due -> due < 2_000 ? 2 * due : Math.max(due, 3_000 + due / 2)));

    assertThat(opening.keepsUpFromSecond()).isEqualTo(5);
    assertThat(opening.earlySoldPerSecond()).isEqualTo(800);
    assertThat(opening.p99Millis()).isCloseTo(1_933, within(30.0));
    assertThat(OpeningSummary.of(samples(due -> 2 * due)).keepsUpFromSecond()).isNull();
  }

  @Test
  void theWorstSecondOfAnOpeningIsSoughtFromTheTenthOn() {
    OpeningSummary opening =
        OpeningSummary.of(samples(due -> due + (due < 9_000 ? 900 : due < 10_000 ? 300 : 10)));

    assertThat(opening.worstLateSecond()).isEqualTo(10);
    assertThat(opening.worstLateP99Millis()).isCloseTo(300, within(3.0));
  }

  private static LongUnaryOperator slowBetween(int fromSecond, int toSecond, int waitMillis) {
    return due -> due + (due >= fromSecond * 1_000L && due < toSecond * 1_000L ? waitMillis : 10);
  }

  private static RunSummary summary(FaultSpan fault, LongUnaryOperator answeredMillis) {
    Usage none = new Usage(0, null, 0, 0, 0, Map.of(), Map.of());
    return new MeasuredRun(1_000, 0, fault, samples(answeredMillis), none).summary();
  }

  private static RunSamples samples(LongUnaryOperator answeredMillis) {
    RunSamples samples = new RunSamples(SECONDS);
    for (long due = 0; due < SECONDS * 1_000; due++) {
      long answered = answeredMillis.applyAsLong(due);
      if (answered == NEVER) {
        samples.unanswered(true, due * MILLI);
      } else {
        samples.answered(true, true, true, due * MILLI, answered * MILLI);
        samples.placed(due * MILLI, answered * MILLI);
      }
    }
    return samples;
  }
}
