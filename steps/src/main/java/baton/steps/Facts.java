package baton.steps;

import java.util.random.RandomGenerator;

/**
 * What the log fixes about a transaction. Every worker knows it, so messages leave it out. Random
 * numbers come from the secret seed, which a batch shares, and the position.
 */
public record Facts(long position, long timeMillis, long seedHigh, long seedLow, Limits limits) {
  /** What {@code Request.random()} gives this transaction, before its first draw. */
  public RandomGenerator random() {
    return new RequestRandom(this, 0);
  }
}
