package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PricesTest {
  private static final long MAX_NANOS = 250_000;

  private Prices price = new Prices(MAX_NANOS, /* linkCount= */ 9, 0, 0);
  private long nowNanos;
  private long idleNanos;

  @Test
  void messagesAreDearUntilTheyAreMeasured() {
    assertThat(afterAPeriod(100)).isEqualTo(MAX_NANOS);
  }

  @Test
  void thePriceRisesAsTheIdleTimeShrinks() {
    measure(480_000);

    assertThat(afterAPeriod(100)).isEqualTo(20_000);
    assertThat(afterAPeriod(50)).isEqualTo(80_000);
    assertThat(afterAPeriod(25)).isEqualTo(MAX_NANOS);
    assertThat(afterAPeriod(0)).isEqualTo(MAX_NANOS);
  }

  @Test
  void aSlowNetworkKeepsThePriceHighOnAnIdleWorker() {
    measure(480_000);
    measure(6_000_000);

    assertThat(afterAPeriod(100)).isEqualTo(MAX_NANOS);
  }

  @Test
  void aPingThatMeetsAPauseChangesNothing() {
    price.noteRoundTrip(480_000);
    price.noteRoundTrip(50_000_000);

    assertThat(afterAPeriod(100)).isEqualTo(20_000);
  }

  @Test
  void aLoneWorkerNeedsNoPing() {
    price = new Prices(MAX_NANOS, /* linkCount= */ 0, 0, 0);

    assertThat(afterAPeriod(50)).isEqualTo(4 * Prices.MIN_COST_NANOS);
  }

  @Test
  void aTurnGetsDearerAsTheIdleTimeShrinks() {
    afterAPeriod(100);
    long idlePrice = price.turnNanos();

    afterAPeriod(50);

    assertThat(price.turnNanos()).isEqualTo(4 * idlePrice);
  }

  @Test
  void aBacklogRaisesBothPricesOnlyWhileAHostKeepsSayingSo() {
    measure(480_000);
    price.heardOfBacklog(nowNanos);

    assertThat(afterAPeriod(100)).isGreaterThan(MAX_NANOS);
    assertThat(price.turnNanos()).isEqualTo(6_000_000);

    nowNanos += 2 * Prices.BACKLOG_PERIOD_NANOS - 3 * Prices.PERIOD_NANOS;
    idleNanos += 2 * Prices.BACKLOG_PERIOD_NANOS - 3 * Prices.PERIOD_NANOS;
    assertThat(afterAPeriod(100)).isGreaterThan(MAX_NANOS);
    assertThat(afterAPeriod(100)).isEqualTo(20_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1_200_000", "9, 6_000_000", "39, 12_000_000"})
  void underABacklogEveryLinkSendsWithinTwoOfTheLongestTurns(int linkCount, long roundNanos) {
    price = new Prices(MAX_NANOS, linkCount, 0, 0);
    price.heardOfBacklog(0);

    assertThat((1 + linkCount) * afterAPeriod(100)).isEqualTo(roundNanos);
  }

  private void measure(long roundTripNanos) {
    for (int i = 0; i < Prices.SAMPLE_COUNT; i++) {
      price.noteRoundTrip(roundTripNanos);
    }
  }

  private long afterAPeriod(int idlePercent) {
    nowNanos += Prices.PERIOD_NANOS;
    idleNanos += Prices.PERIOD_NANOS / 100 * idlePercent;
    price.advance(nowNanos, idleNanos);
    return price.packetNanos();
  }
}
