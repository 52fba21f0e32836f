package baton.engine.cluster.admission;

/**
 * How much more a worker would queue before it refuses. It is a copy that any thread may read, so
 * that a flood is refused before it is parsed.
 *
 * @param count how many submissions, for a client that has not waited. It may be negative
 * @param countPerMilli how many the worker answers in a millisecond
 * @param maxCreditMillis the most by which earlier waiting lengthens the queue that a client joins
 */
public record Headroom(long count, double countPerMilli, long maxCreditMillis) {
  public static final Headroom AMPLE = new Headroom(Integer.MAX_VALUE, 0, 0);

  /**
   * A client that has waited longer may join a longer queue, so whenever a buyer is admitted, every
   * earlier one would be too. The credit approaches its bound without reaching it.
   *
   * @param pendingCount submissions that are ahead of it, and came after this copy was made
   * @param waitedMillis the time since its first attempt
   */
  public boolean admits(long pendingCount, long waitedMillis) {
    double creditMillis =
        (double) maxCreditMillis * waitedMillis / Math.max(1, maxCreditMillis + waitedMillis);
    return pendingCount < count + countPerMilli * creditMillis;
  }
}
