package baton.engine.replay;

/**
 * What the objects of the call that is being replayed take. A worker with more memory may have run
 * that call first, and this one must find that out before its heap is full.
 */
final class CallFootprint {
  /** The rest is for the store's index, changes that are in no snapshot, and waiting clients. */
  private static final int MAX_HEAP_PERCENT = 60;

  private final long maxCountedBytes;
  private final long maxHeapBytes;
  private long countedBytes;
  private long largestBytes;
  private long heapBytes;

  CallFootprint(long budgetBytes, long workersHeapBytes) {
    maxCountedBytes = budgetBytes + budgetBytes / 4;
    maxHeapBytes = workersHeapBytes / 100 * MAX_HEAP_PERCENT;
  }

  /** It must be decoded. */
  void used(ReplaySlot copy) {
    countedBytes += copy.memoryBytes();
    largestBytes = Math.max(largestBytes, copy.memoryBytes());
    heapBytes += copy.heapBytes();
  }

  /**
   * It is never true of a call that a worker with this budget could have run, since nobody might
   * have a larger one. A first run leaves out its largest object, and the last that it enters.
   */
  boolean exceedsWorker() {
    return countedBytes - 2 * largestBytes > maxCountedBytes && heapBytes > maxHeapBytes;
  }

  void clear() {
    countedBytes = 0;
    largestBytes = 0;
    heapBytes = 0;
  }
}
