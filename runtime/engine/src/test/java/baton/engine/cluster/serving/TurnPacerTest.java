package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPacerTest {
  private static final long FRAME_NANOS = 90_000;

  private final TurnPacer pacer = new TurnPacer(0);
  private final Prices prices = new Prices(FRAME_NANOS, 63, 0, 0);
  private long nowNanos;

  @Test
  void theTurnsOfALoneRequestDoNotWait() {
    waitAfter(1_000, 9, 0);
    nowNanos += TurnPacer.MAX_SAVED_NANOS;

    assertThat(waitAfter(12, 1, 0)).isZero();
    assertThat(pacer.restNanos(nowNanos)).isZero();
  }

  @Test
  void underLoadATurnTakesATimeForEachFrame() {
    assertThat(waitAfter(100, 9, FRAME_NANOS)).isEqualTo(9 * FRAME_NANOS);
    assertThat(waitAfter(100, 63, 0)).isEqualTo(64 * FRAME_NANOS);
  }

  @Test
  void theThreadLooksForUrgentWorkBetweenTurns() {
    waitAfter(100, 63, 0);
    pacer.took(nowNanos, 63, prices);

    assertThat(pacer.restNanos(nowNanos)).isEqualTo(16 * FRAME_NANOS);
  }

  @Test
  void anIdleThreadTakesSeveralTurnsWhileEachLinkSendsOnce() {
    prices.advance(Prices.PERIOD_NANOS, Prices.PERIOD_NANOS);

    assertThat(waitAfter(100, 63, 0)).isEqualTo(prices.turnNanos()).isLessThan(8 * FRAME_NANOS);
  }

  @Test
  void aThreadWithEnoughWorkDoesNotWait() {
    assertThat(waitAfter(100, 9, 10 * FRAME_NANOS)).isZero();
  }

  private long waitAfter(int turnCount, int framesInEach, long workNanos) {
    long waitNanos = 0;
    for (int turn = 0; turn < turnCount; turn++) {
      pacer.took(nowNanos, framesInEach, prices);
      waitNanos = Math.max(0, pacer.nextTurnNanos() - nowNanos - workNanos);
      nowNanos += workNanos + waitNanos;
    }
    return waitNanos;
  }
}
