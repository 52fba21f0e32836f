package baton.compiler.library;

/**
 * What is left to read of a range of an index.
 *
 * @param limit is zero if the scan only asks whether anything follows
 * @param removes whether what is read leaves the index
 */
public record IndexScan(
    String from, String before, boolean isReversed, int limit, boolean removes) {
  boolean isOver() {
    return from.compareTo(before) >= 0 || (removes && limit == 0);
  }

  /**
   * What is left beyond that leaf. A trial run may meet any node in the place of another, so a
   * fence that would not advance ends the scan, as the lack of one does.
   */
  IndexScan after(IndexSlice leaf) {
    int left = limit - leaf.values().size();
    String fence = leaf.fence();
    if (fence == null || fence.compareTo(from) <= 0 || fence.compareTo(before) >= 0) {
      return new IndexScan(before, before, isReversed, left, removes);
    }
    return new IndexScan(
        isReversed ? from : fence, isReversed ? fence : before, isReversed, left, removes);
  }
}
