package baton.engine.cluster.serving;

import static baton.engine.cluster.serving.BacklogPrice.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogPriceTest {
  @Test
  void itHoldsOnlyWhileAHostKeepsSayingSo() {
    BacklogPrice price = new BacklogPrice(10);
    assertThat(price.nanosAt(-PERIOD_NANOS)).isZero();

    price.heardOfBacklog(0);

    assertThat(price.nanosAt(PERIOD_NANOS)).isPositive();
    assertThat(price.nanosAt(2 * PERIOD_NANOS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 1_200_000", "10, 6_000_000", "100, 6_000_000"})
  void aTurnThatSendsToEveryPeerIsBoundedInAClusterOfAnySize(int workerCount, long turnNanos) {
    BacklogPrice price = new BacklogPrice(workerCount);
    price.heardOfBacklog(0);

    assertThat(workerCount * price.nanosAt(0)).isEqualTo(turnNanos);
  }
}
