package baton.server.disk;

import java.util.ArrayDeque;

/**
 * The addresses that a scan has yet to visit, as ascending ranges that begin and end between
 * records. It follows the records that compaction moves, so a scan that waits holds no space.
 */
final class UnvisitedRecords {
  private record Range(long from, long to) {}

  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /** They must lie after all the others. */
  void add(long from, long to) {
    if (from < to) {
      boolean adjoins = !ranges.isEmpty() && ranges.getLast().to() == from;
      ranges.add(new Range(adjoins ? ranges.removeLast().from() : from, to));
    }
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** The largest long if there is none. */
  long first() {
    return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().from();
  }

  /**
   * The end of the run of records from that address, of which either all or none are unvisited. No
   * unvisited one may lie before it.
   */
  long endOfRunAt(long address) {
    return address < first() ? first() : ranges.getFirst().to();
  }

  /** Returns whether there were any. */
  boolean removeBefore(long address) {
    boolean hadAny = first() < address;
    while (first() < address) {
      Range passed = ranges.removeFirst();
      if (address < passed.to()) {
        ranges.addFirst(new Range(address, passed.to()));
      }
    }
    return hadAny;
  }
}
