package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.settings.Settings;
import baton.engine.state.DatedIds;
import baton.steps.calls.InternalCall;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PurgeScheduleTest {
  private Settings settings = Settings.DEFAULT;

  @Test
  void nothingIsPurgedByTimeUnlessRepliesExpireOrAPeriodIsSet() {
    assertThat(PurgeSchedule.period(settings, 1L << 40)).isZero();
    settings = settings.with("keepRepliesSeconds", 5);
    assertThat(PurgeSchedule.period(settings, 0)).hasMinutes(1);
    settings = settings.with("keepRepliesSeconds", 3_600);
    assertThat(PurgeSchedule.period(settings, 0)).hasHours(1);
    settings = settings.with("purgeSeconds", 20);
    assertThat(PurgeSchedule.period(settings, 0)).hasSeconds(20);
  }

  @Test
  void aPurgeGoesOnWhileTheLogsTimeIsAheadOfThisClock() {
    long dayMillis = Duration.ofDays(1).toMillis();
    long logMillis = System.currentTimeMillis() + dayMillis;
    String id =
        DroppedValueRemover.withId(new InternalCall.Rewrite("Box", "a"), logMillis).requestId();

    assertThat(DatedIds.millisOf(id)).isEqualTo(logMillis);
    assertThat(PurgeSchedule.needsBase(-dayMillis, Duration.ofHours(1))).isTrue();
    assertThat(PurgeSchedule.needsBase(-1_000, Duration.ofHours(1))).isFalse();
  }

  @Test
  void aLargeStateIsRewrittenForAtMostATenthOfTheTime() {
    settings = settings.with("purgeSeconds", 20);
    assertThat(PurgeSchedule.period(settings, 100 * settings.snapshots().baseBytesPerSecond()))
        .hasSeconds(1_000);
  }
}
