package baton.steps;

import java.util.random.RandomGenerator;

/**
 * The inputs of a transaction that the log fixes, besides its call: its time, the seed of its
 * random numbers, and its limits. Every worker knows them, so messages leave them out. Random
 * numbers come from the secret seed and the request ID.
 *
 * @param position tells apart the transactions that a runner has in progress, and may be
 *     provisional. Results and state depend only on {@link Host#position}, which is the same once
 *     the order is known
 */
public record Facts(long position, long timeMillis, long seedHigh, long seedLow, Limits limits) {
  /** What {@code Request.random()} gives this transaction, before its first draw. */
  public RandomGenerator random(String requestId) {
    return new RequestRandom(this, requestId, 0);
  }
}
