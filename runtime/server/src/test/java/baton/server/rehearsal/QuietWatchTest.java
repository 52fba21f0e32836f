package baton.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.AdmissionQueue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When a worker may rehearse. The clock is the test's own. */
class QuietWatchTest {
  private static final long STEP_NANOS = 100_000_000;
  private static final int STEPS_IN_A_SECOND = 10;

  private long nowNanos;
  private long answered;
  private long position;
  private long resting;
  private String codeHash = "first";
  private final QuietWatch watch = new QuietWatch(this::status, 0);

  @Test
  void aFewCallsLeaveItQuietAndALoadEndsThatAtTheNextLook() {
    assertThat(isQuietAfter(2, 100, 100)).isFalse();
    assertThat(isQuietAfter(2, 100, 100)).isTrue();
    long begunNanos = nowNanos;

    assertThat(step(5_000, 5_000)).isFalse();

    assertThat(isQuietAfter(7, 0, 0)).isTrue();
    assertThat(watch.isQuietSince(begunNanos, nowNanos)).isFalse();
  }

  @Test
  void aWorkerWithNoWorkOfItsOwnIsNotQuietInABusyClusterOrWhileItRests() {
    assertThat(isQuietAfter(60, 0, 200_000)).isFalse();
    resting = 1;
    assertThat(isQuietAfter(60, 0, 0)).isFalse();
    resting = 0;
    assertThat(isQuietAfter(4, 0, 0)).isTrue();
  }

  @Test
  void oneLongLoadDoesNotPutItOff() {
    isQuietAfter(60, 20_000, 200_000);
    assertThat(isQuietAfter(4, 0, 0)).isTrue();
  }

  @Test
  void burstsPutItOffUnlessTheCodeIsNew() {
    for (int burst = 0; burst < 6; burst++) {
      assertThat(isQuietAfter(46, 0, 0)).isTrue();
      isQuietAfter(1, 20_000, 200_000);
    }
    assertThat(isQuietAfter(40, 0, 0)).isFalse();
    assertThat(isQuietAfter(6, 0, 0)).isTrue();

    isQuietAfter(30, 20_000, 200_000);
    codeHash = "second";
    assertThat(isQuietAfter(4, 0, 0)).isTrue();
  }

  private boolean isQuietAfter(int seconds, int answersPerSecond, int positionsPerSecond) {
    boolean isQuiet = false;
    for (int i = 0; i < seconds * STEPS_IN_A_SECOND; i++) {
      isQuiet = step(answersPerSecond, positionsPerSecond);
    }
    return isQuiet;
  }

  private boolean step(int answersPerSecond, int positionsPerSecond) {
    nowNanos += STEP_NANOS;
    answered += answersPerSecond / STEPS_IN_A_SECOND;
    position += positionsPerSecond / STEPS_IN_A_SECOND;
    return watch.isQuiet(nowNanos);
  }

  private WorkerStatus status() {
    return new WorkerStatus(
        WorkerStatus.Phase.SERVING,
        1,
        1,
        List.of(),
        List.of(),
        codeHash,
        Map.of(AdmissionQueue.ANSWERED, answered),
        Map.of("position", position, "resting", resting),
        List.of(),
        List.of(),
        Map.of(),
        List.of());
  }
}
