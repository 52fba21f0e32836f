package baton.benchmarks.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;

/**
 * How far the serial order departs from the order of arrival. A reply's time never goes back along
 * the serial order, so it is enough to keep the first and the last arrival of each tick's sales.
 */
final class SaleOrder {
  @JsonProperty int[] firstArrivalMillis;
  @JsonProperty int[] lastArrivalMillis;

  private SaleOrder() {}

  SaleOrder(int ticks) {
    firstArrivalMillis = new int[ticks];
    lastArrivalMillis = new int[ticks];
    Arrays.fill(firstArrivalMillis, Integer.MAX_VALUE);
    Arrays.fill(lastArrivalMillis, Integer.MIN_VALUE);
  }

  void add(int tick, int arrivalMillis) {
    widen(tick, arrivalMillis, arrivalMillis);
  }

  void add(SaleOrder other) {
    for (int tick = 0; tick < firstArrivalMillis.length; tick++) {
      widen(tick, other.firstArrivalMillis[tick], other.lastArrivalMillis[tick]);
    }
  }

  /** The most by which a buyer arrived after another, and yet was sold to in an earlier tick. */
  long overtakenMillis() {
    long most = 0;
    long lastServedMillis = Integer.MIN_VALUE;
    for (int tick = 0; tick < firstArrivalMillis.length; tick++) {
      most = Math.max(most, lastServedMillis - firstArrivalMillis[tick]);
      lastServedMillis = Math.max(lastServedMillis, lastArrivalMillis[tick]);
    }
    return most;
  }

  private void widen(int tick, int firstMillis, int lastMillis) {
    firstArrivalMillis[tick] = Math.min(firstArrivalMillis[tick], firstMillis);
    lastArrivalMillis[tick] = Math.max(lastArrivalMillis[tick], lastMillis);
  }
}
