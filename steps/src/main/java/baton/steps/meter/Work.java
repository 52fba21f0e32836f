package baton.steps.meter;

import static baton.steps.meter.LibrarySizes.count;
import static baton.steps.meter.LibrarySizes.times;

import baton.steps.Context;
import java.util.Map;
import java.util.Set;

/** Charges for the loops inside the JDK. A tick is about one element looked at. */
public final class Work {
  /** Moving or comparing a block of memory takes much less for each element. */
  private static final int BLOCK_ELEMENTS_PER_TICK = 16;

  private static final int TICKS_PER_COMPARISON = 4;

  private static final int MOVED_ENTRIES_PER_TICK = 32;

  private Work() {}

  public static void each(Object container, Meter meter) {
    meter.spendTicks(count(container));
  }

  public static void block(Object container, Meter meter) {
    meter.spendTicks(count(container) / BLOCK_ELEMENTS_PER_TICK);
  }

  public static void span(long length, Meter meter) {
    meter.spendTicks(Math.max(length, 0) / BLOCK_ELEMENTS_PER_TICK);
  }

  public static void span(long from, long to, Meter meter) {
    span(to - from, meter);
  }

  /** Comparing two strings ends with the shorter. */
  public static void shorter(Object first, Object second, Meter meter) {
    if (first instanceof String one && second instanceof String other) {
      span(Math.min(one.length(), other.length()), meter);
    }
  }

  /** A forward search that has ended at {@code found}, or found nothing. */
  public static void searched(Object text, long from, long found, Meter meter) {
    span(Math.max(from, 0), found < 0 ? count(text) : found, meter);
  }

  public static void searched(Object text, long found, Meter meter) {
    searched(text, 0, found, meter);
  }

  /** The worst case of looking for a long text in another. Short ones are paid for by distance. */
  public static void overlaps(Object text, Object part, Meter meter) {
    long rounds = count(part) / (BLOCK_ELEMENTS_PER_TICK * BLOCK_ELEMENTS_PER_TICK);
    meter.spendTicks(times(count(text) - count(part), rounds));
  }

  /** Looking for one element, which a set or a map does at once. */
  public static void search(Object container, Object element, Meter meter) {
    if (!(container instanceof Set || container instanceof Map)) {
      meter.spendTicks(count(container) * TICKS_PER_COMPARISON);
    }
    Nesting.deep(element, meter);
    Copies.searched(container, element);
  }

  /** Looking for each element of one collection in another. */
  public static void probes(Object elements, Object searched, Meter meter) {
    pairs(elements, searched, meter);
    Copies.probed(elements, searched);
  }

  /** The comparisons of {@link #probes}, for a search that knows a copy when it sees one. */
  public static void pairs(Object elements, Object searched, Meter meter) {
    long comparisons = searched instanceof Set ? 1 : Math.max(count(searched), 1);
    meter.spendTicks(times(count(elements), comparisons * TICKS_PER_COMPARISON));
  }

  /** A set that is the larger of the two is searched instead of walked. */
  public static void removal(Object from, Object elements, Meter meter) {
    if (from instanceof Set && count(from) > count(elements)) {
      probes(elements, from, meter);
    } else {
      probes(from, elements, meter);
    }
  }

  /**
   * A hash table has tried a key with the same hash. That depends only on the keys and their order,
   * and not on the table's size.
   */
  public static void collided() {
    Context context = Context.current();
    if (context != null) {
      context.meter.spendTicks(Meter.TICKS_PER_TURN);
    }
  }

  /** A list, a queue or a sorted map may move this many elements to open or close a gap. */
  public static void moved(int elements) {
    int ticks = elements / MOVED_ENTRIES_PER_TICK;
    if (ticks > 0 && Context.current() != null) {
      Context.current().meter.spendTicks(ticks);
    }
  }

  /** Opening or closing a gap at an index, which moves memory in bulk. */
  public static void shift(Object list, long index, Meter meter) {
    span((count(list) - Math.max(index, 0)) / BLOCK_ELEMENTS_PER_TICK, meter);
  }

  public static void sort(Object container, Meter meter) {
    sort(0, count(container), meter);
  }

  public static void sort(long from, long to, Meter meter) {
    int levels = Long.SIZE - Long.numberOfLeadingZeros(to - from);
    meter.spendTicks(times(to - from, levels * TICKS_PER_COMPARISON));
  }
}
