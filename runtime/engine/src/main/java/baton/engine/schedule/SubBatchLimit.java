package baton.engine.schedule;

/**
 * Adapts the number of requests that a worker puts into a batch: it grows while the budgets are far
 * from spent, and shrinks by a quarter when any is. Budgets alone would bound a batch, but a
 * request that is struck for lack of room has wasted its reconnaissance, so throughput would fall
 * under overload.
 *
 * <p>A worker that has to wait for a processor overruns its time whatever the size, and smaller
 * batches only do less. So up to its first count, the limit goes by how many requests found no
 * room, and not by the time.
 */
final class SubBatchLimit {
  /**
   * How a batch went.
   *
   * @param size of this worker's sub-batch
   * @param noRoomCount how many of those were struck for lack of room
   * @param peakPercent the most that any worker used of a budget
   * @param isShortOfMemory whether any worker used over half its memory
   */
  record Load(int size, int noRoomCount, long peakPercent, boolean isShortOfMemory) {}

  private static final int MIN_COUNT = 4;
  private static final int DOUBLE_BELOW_PERCENT = 40;
  private static final int GROW_BELOW_PERCENT = 70;

  private final int firstCount;
  private final int maxCount;
  private int count;

  SubBatchLimit(int firstCount, int maxCount) {
    this.firstCount = Math.min(firstCount, maxCount);
    this.maxCount = maxCount;
    count = this.firstCount;
  }

  int count() {
    return count;
  }

  void adjust(Load last) {
    boolean ignoresTime =
        count <= firstCount && !last.isShortOfMemory && last.noRoomCount <= last.size / 4;
    boolean wasFull = last.size >= count;
    if (last.peakPercent >= Budget.FULL_PERCENT && !ignoresTime) {
      count = Math.max(Math.min(MIN_COUNT, count), count - count / 4);
    } else if (wasFull && last.peakPercent < GROW_BELOW_PERCENT) {
      grow(last.peakPercent < DOUBLE_BELOW_PERCENT ? count : count / 4, maxCount);
    } else if (wasFull && ignoresTime && last.noRoomCount == 0) {
      grow(count / 4, firstCount);
    }
  }

  private void grow(int by, int upTo) {
    count = (int) Math.min(upTo, count + 1L + by);
  }
}
