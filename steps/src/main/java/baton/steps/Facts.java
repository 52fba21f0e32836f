package baton.steps;

import java.util.random.RandomGenerator;

/**
 * What the log fixes about a transaction. Every worker knows it, so messages leave it out. Random
 * numbers come from the secret seed and the request ID.
 *
 * @param position tells apart the transactions that a runner has in progress; results and state
 *     depend only on {@link Host#position}, which is the same once it is known
 */
public record Facts(long position, long timeMillis, long seedHigh, long seedLow, Limits limits) {
  /** What {@code Request.random()} gives this transaction, before its first draw. */
  public RandomGenerator random(String requestId) {
    return new RequestRandom(this, requestId, 0);
  }
}
