package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.settings.Settings;
import baton.engine.state.DatedIds;
import baton.engine.state.Partitioner;
import baton.server.archive.LogHead;
import baton.steps.calls.InternalCall;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgeScheduleTest {
  private Settings settings = Settings.DEFAULT;

  @Test
  void thePeriodIsADayUnlessRepliesExpireOrAnotherIsSet() {
    assertThat(PurgeSchedule.period(settings, 0)).hasDays(1);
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

  @Test
  void aNewClusterIsFirstPurgedAfterHalfAPeriodAndAnOlderOneAtOnce() {
    Duration day = Duration.ofDays(1);
    long hourMillis = Duration.ofHours(1).toMillis();

    assertThat(PurgeSchedule.timeUntilFirstPurge(head(0), day, hourMillis)).hasHours(11);
    assertThat(PurgeSchedule.timeUntilFirstPurge(head(0), day, 13 * hourMillis)).isNegative();
    assertThat(PurgeSchedule.timeUntilFirstPurge(head(5), day, hourMillis)).isZero();
  }

  /** That of a log whose timeline begins at that position, and at the time zero. */
  private static LogHead head(long firstPosition) {
    Snapshot none = Snapshot.first(1, 0, Partitioner.UNKEYED);
    Snapshot latest =
        new Snapshot(
            1,
            1,
            1,
            0,
            9,
            0,
            0,
            0,
            List.of(),
            none.streamOffsets(),
            none.base(),
            none.spare(),
            0,
            none.storedKinds(),
            List.of(),
            0,
            Partitioner.UNKEYED);
    Timeline timeline =
        new Timeline(List.of(new Timeline.Epoch(firstPosition, 0, 1, 0)), List.of());
    return new LogHead(latest, null, List.of(), List.of(), timeline, ClusterVersion.FIRST);
  }
}
