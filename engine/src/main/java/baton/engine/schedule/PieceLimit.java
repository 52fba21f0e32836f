package baton.engine.schedule;

/**
 * How many requests a worker puts into a batch. Budgets alone would bound a batch, but a request
 * that is struck for lack of room has wasted its reconnaissance, so the rate would fall under
 * overload.
 */
final class PieceLimit {
  private static final int LEAST_COUNT = 4;
  private static final int DOUBLE_BELOW_PERCENT = 40;
  private static final int GROW_BELOW_PERCENT = 70;

  private final int mostCount;
  private int count;

  PieceLimit(int firstCount, int mostCount) {
    this.mostCount = mostCount;
    count = Math.min(firstCount, mostCount);
  }

  int count() {
    return count;
  }

  /** Takes the size of this worker's last piece, and the most that any worker used of a budget. */
  void adjust(int pieceSize, long peakPercent) {
    if (peakPercent >= Budget.FULL_PERCENT) {
      count = Math.max(Math.min(LEAST_COUNT, count), count - count / 4);
    } else if (pieceSize >= count && peakPercent < GROW_BELOW_PERCENT) {
      count =
          (int)
              Math.min(
                  mostCount, count + 1L + (peakPercent < DOUBLE_BELOW_PERCENT ? count : count / 4));
    }
  }
}
