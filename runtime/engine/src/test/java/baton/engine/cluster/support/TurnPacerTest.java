package baton.engine.cluster.support;

import static baton.engine.cluster.support.TurnPacer.MAX_TURN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPacerTest {
  private static final long FRAME_NANOS = 150_000;

  private final TurnPacer pacer = new TurnPacer(FRAME_NANOS, 0);
  private long nowNanos;

  @Test
  void theTurnsOfALoneRequestDoNotRest() {
    restAfter(1_000, 9, 0);
    nowNanos += TurnPacer.MAX_SAVED_NANOS;

    assertThat(restAfter(12, 1, 0)).isZero();
  }

  @Test
  void underLoadATurnTakesATimeForEachFrame() {
    assertThat(restAfter(100, 9, FRAME_NANOS)).isEqualTo(9 * FRAME_NANOS);
    assertThat(restAfter(100, 999, 0)).isEqualTo(MAX_TURN_NANOS);
  }

  @Test
  void aThreadWithEnoughWorkDoesNotRest() {
    assertThat(restAfter(100, 9, 10 * FRAME_NANOS)).isZero();
  }

  private long restAfter(int turnCount, int framesInEach, long workNanos) {
    long restNanos = 0;
    for (int turn = 0; turn < turnCount; turn++) {
      for (int frame = 0; frame < framesInEach; frame++) {
        pacer.sentFrame();
      }
      restNanos = pacer.restNanos(nowNanos, nowNanos + workNanos);
      nowNanos += workNanos + restNanos;
    }
    return restNanos;
  }
}
