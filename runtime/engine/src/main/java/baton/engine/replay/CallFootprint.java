package baton.engine.replay;

import baton.engine.run.Growth;
import baton.engine.run.ImposedAborts;
import baton.engine.run.StepExecutor;
import baton.steps.Facts;
import java.util.List;

/**
 * What the objects of the call that is being replayed take. A worker with more memory may have run
 * that call first, and this one must find that out before its heap is full.
 */
final class CallFootprint {
  /** The rest is for the store's index, changes that are in no snapshot, and waiting clients. */
  private static final int MAX_HEAP_PERCENT = 60;

  private final long budgetBytes;
  private final long maxCountedBytes;
  private final long maxHeapBytes;
  private long countedBytes;
  private long largestBytes;
  private long heapBytes;

  CallFootprint(long budgetBytes, long workersHeapBytes) {
    this.budgetBytes = budgetBytes;
    maxCountedBytes = budgetBytes + budgetBytes / 4;
    maxHeapBytes = maxBytesIn(workersHeapBytes);
  }

  static long maxBytesIn(long workersHeapBytes) {
    return workersHeapBytes / 100 * MAX_HEAP_PERCENT;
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

  /**
   * Likewise for what a call that has ended has added. Its objects may share that until they are
   * encoded, so ask before.
   */
  boolean hasOutgrownWorker(StepExecutor executor, Facts facts, List<ReplaySlot> written) {
    long allowedBytes = ImposedAborts.maxGrownBytes(facts, budgetBytes);
    Growth growth = new Growth(executor, Math.max(maxHeapBytes, allowedBytes + allowedBytes / 2));
    written.forEach(growth::entered);
    return growth.isOverLimit();
  }

  void clear() {
    countedBytes = 0;
    largestBytes = 0;
    heapBytes = 0;
  }
}
