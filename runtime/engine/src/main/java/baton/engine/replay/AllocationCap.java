package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.cluster.settings.Settings;
import baton.engine.run.StepExecutor;
import baton.steps.Facts;

/**
 * Holds a replayed call to what this worker's heap allows. Its batch may have a higher limit, if
 * the heaps have been made smaller since. A call that stays below the cap runs just as it first
 * did.
 */
record AllocationCap(long heapBytes) {
  Facts factsOf(Batch batch, long position) {
    return lowers(batch)
        ? batch.factsAt(
            position, batch.limits().withAllocatedBytes(CallFootprint.maxBytesIn(heapBytes)))
        : batch.factsAt(position);
  }

  /**
   * If so, the last visit's outcome is not the logged one, and only a larger worker can get that.
   */
  boolean hasStopped(StepExecutor executor, Batch batch) {
    return lowers(batch) && executor.exceededAllocation();
  }

  private boolean lowers(Batch batch) {
    return heapBytes < Settings.minHeapBytesFor(batch.limits().allocatedBytes());
  }
}
