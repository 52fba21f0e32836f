package baton.engine.batch;

/**
 * Limits the bytes of large calls in one sub-batch. One such call may name tens of thousands of
 * keys, and the time budget does not cover claiming, lending and logging those. Ordinary calls are
 * not limited.
 */
public final class LargeCalls {
  private static final int MIN_LARGE_BYTES = 16 << 10;
  private static final int MAX_BYTES = 512 << 10;

  private long takenBytes;

  /**
   * Whether a call of that size may be added, in which case it is counted. The first always may.
   */
  public boolean admit(long sizeBytes) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      return true;
    } else if (takenBytes >= MAX_BYTES) {
      return false;
    }
    takenBytes += sizeBytes;
    return true;
  }
}
