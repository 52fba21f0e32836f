package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketPriceTest {
  private static final long MAX_NANOS = 250_000;

  private PacketPrice price = new PacketPrice(MAX_NANOS, /* hasPeers= */ true, 0, 0);
  private long nowNanos;
  private long idleNanos;

  @Test
  void messagesAreDearUntilTheyAreMeasured() {
    assertThat(afterAPeriod(100)).isEqualTo(MAX_NANOS);
  }

  @Test
  void thePriceRisesAsTheIdleTimeShrinks() {
    measure(160_000);

    assertThat(afterAPeriod(100)).isEqualTo(20_000);
    assertThat(afterAPeriod(50)).isEqualTo(80_000);
    assertThat(afterAPeriod(25)).isEqualTo(MAX_NANOS);
    assertThat(afterAPeriod(0)).isEqualTo(MAX_NANOS);
  }

  @Test
  void aSlowNetworkKeepsThePriceHighOnAnIdleWorker() {
    measure(160_000);
    measure(2_000_000);

    assertThat(afterAPeriod(100)).isEqualTo(MAX_NANOS);
  }

  @Test
  void aPingThatMeetsAPauseChangesNothing() {
    price.noteRoundTrip(160_000);
    price.noteRoundTrip(50_000_000);

    assertThat(afterAPeriod(100)).isEqualTo(20_000);
  }

  @Test
  void aLoneWorkerNeedsNoPing() {
    price = new PacketPrice(MAX_NANOS, /* hasPeers= */ false, 0, 0);

    assertThat(afterAPeriod(50)).isEqualTo(4 * PacketPrice.MIN_COST_NANOS);
  }

  private void measure(long roundTripNanos) {
    for (int i = 0; i < PacketPrice.SAMPLE_COUNT; i++) {
      price.noteRoundTrip(roundTripNanos);
    }
  }

  private long afterAPeriod(int idlePercent) {
    nowNanos += PacketPrice.PERIOD_NANOS;
    idleNanos += PacketPrice.PERIOD_NANOS / 100 * idlePercent;
    return price.nanosAt(nowNanos, idleNanos);
  }
}
