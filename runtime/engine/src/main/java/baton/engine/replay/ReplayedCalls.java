package baton.engine.replay;

/**
 * Some calls of the batch that begins at that position, as one host has run them again.
 *
 * @param firstRequestId and {@code firstPosition} are those of the earliest of the calls
 */
public record ReplayedCalls(
    long batchPosition, long digest, int callCount, long firstPosition, String firstRequestId) {
  public ReplayedCalls plus(ReplayedCalls other) {
    ReplayedCalls earlier = firstPosition < other.firstPosition ? this : other;
    return new ReplayedCalls(
        batchPosition,
        digest + other.digest,
        callCount + other.callCount,
        earlier.firstPosition,
        earlier.firstRequestId);
  }
}
