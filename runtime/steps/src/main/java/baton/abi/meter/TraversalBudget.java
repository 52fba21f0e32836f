package baton.abi.meter;

/**
 * Counts the bytes of stored state that one visit has decoded, searched or measured. How many that
 * is depends on what the worker has cached, so it cannot count towards the logged limits, which
 * every replay must agree on. It only lets a host stop a costly run whose outcome it will not use,
 * and run the request elsewhere.
 */
public final class TraversalBudget {
  private final Meter meter;
  private long budgetBytes = Long.MAX_VALUE;
  private long totalBytes;
  private long largestBytes;

  public TraversalBudget(Meter meter) {
    this.meter = meter;
  }

  public void beginVisit(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    totalBytes = 0;
    largestBytes = 0;
  }

  public void add(long bytes) {
    totalBytes += bytes;
    largestBytes = Math.max(largestBytes, bytes);
  }

  /**
   * The bytes so far, less those of the largest single traversal. Otherwise an entity that is
   * larger than the budget could never be decoded, and so never be cached.
   */
  public long chargedBytes() {
    return totalBytes - largestBytes;
  }

  public void requireWithinBudget() {
    if (chargedBytes() > budgetBytes) {
      throw meter.limitExceeded("over " + budgetBytes + " bytes of state decoded or searched");
    }
  }
}
