package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.count;
import static baton.abi.charges.LibrarySizes.times;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.Buffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Charges for the loops inside the JDK's methods, which the compiler cannot instrument. Each method
 * estimates the work of one kind of call from its operands. Looking at one element costs about one
 * tick.
 */
public final class JdkLoops {
  /** Moving or comparing a block of memory takes much less for each element. */
  private static final int BLOCK_ELEMENTS_PER_TICK = 16;

  private static final int TICKS_PER_COMPARISON = 4;

  private static final int TICKS_PER_LINK = 4;

  private static final int MOVED_ENTRIES_PER_TICK = 32;

  private static final int COMPARED_CHARACTERS_PER_TICK = 64;

  /**
   * The price of each position in a search for a text rises by the base price for every this many
   * characters of the text that is sought.
   */
  private static final int SOUGHT_CHARACTERS_PER_PASS = 4;

  private static final int LONG_PART_CHARACTERS = 256;

  private JdkLoops() {}

  public static void turns(long turns, Meter meter) {
    meter.spendTicks(turns * Meter.TICKS_PER_TURN);
  }

  /** A turn for each character or element, where nothing better is known. */
  public static void sized(Object operand, Meter meter) {
    long size = operand instanceof URI uri ? uri.toString().length() : count(operand);
    meter.spendTicks(size * Meter.TICKS_PER_TURN);
  }

  /** What comparing this value takes beyond comparing a small one. It does not look inside. */
  static long extraTicks(Object value) {
    if (value instanceof String text) {
      return text.length() / COMPARED_CHARACTERS_PER_TICK;
    }
    return value instanceof BigInteger || value instanceof BigDecimal ? Numbers.words(value) : 0;
  }

  private static long extraTicksOfAll(Object container) {
    long ticks = 0;
    for (Object element : elementsOf(container)) {
      ticks += extraTicks(element);
    }
    return ticks;
  }

  /** The same for {@code equals}, which unlike {@code compareTo} enters nested collections. */
  private static long extraTicksOfAllNested(Object container, Meter meter) {
    long ticks = 0;
    for (Object element : elementsOf(container)) {
      boolean isNested =
          element instanceof Collection
              || element instanceof Map
              || element instanceof Map.Entry
              || element instanceof Optional;
      ticks += isNested ? Nesting.extraTicks(element, meter) : extraTicks(element);
    }
    return ticks;
  }

  private static Iterable<?> elementsOf(Object container) {
    return container instanceof Object[] array
        ? Arrays.asList(array)
        : container == null ? List.of() : Nesting.parts(container);
  }

  /** Charges for a composed function or a view passing a call on to another. */
  public static void link(Meter meter) {
    meter.spendTicks(TICKS_PER_LINK);
  }

  /** One comparison of this value with another, if it is a long text or number. */
  public static void compare(Object value, Meter meter) {
    meter.spendTicks(extraTicks(value));
  }

  /** A priority queue or one of the JDK's comparators is comparing this value. */
  public static void comparing(Object value) {
    searching(value, 1);
  }

  /** A sorted map of this size is searched for the key. */
  public static void searching(Object key, int size) {
    Context context = Context.current();
    if (context != null) {
      context.meter.spendTicks(levels(size) * (TICKS_PER_COMPARISON + extraTicks(key)));
    }
  }

  /** One comparison of each element. */
  public static void compareEach(Object container, Meter meter) {
    meter.spendTicks(count(container) * TICKS_PER_COMPARISON + extraTicksOfAll(container));
  }

  public static void binarySearch(Object container, Object key, Meter meter) {
    meter.spendTicks(levels(count(container)) * (TICKS_PER_COMPARISON + extraTicks(key)));
  }

  public static void each(Object container, Meter meter) {
    meter.spendTicks(count(container));
  }

  public static void range(long from, long to, Meter meter) {
    meter.spendTicks(Math.max(to - from, 0));
  }

  public static void block(Object container, Meter meter) {
    meter.spendTicks(count(container) / BLOCK_ELEMENTS_PER_TICK);
  }

  public static void remaining(Object buffer, Meter meter) {
    meter.spendTicks(buffer instanceof Buffer bytes ? bytes.remaining() : 0);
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

  /** The same, for a comparison that takes one character at a time. */
  public static void shorterByCharacter(Object first, Object second, Meter meter) {
    characters(Math.min(count(first), count(second)), meter);
  }

  public static void characters(long length, Meter meter) {
    meter.spendTicks(Math.abs(length));
  }

  /** A forward search that has ended at {@code found}, or found nothing. */
  public static void searched(Object text, long from, long found, Meter meter) {
    span(Math.max(from, 0), found < 0 ? count(text) : found, meter);
  }

  public static void searched(Object text, long found, Meter meter) {
    searched(text, 0, found, meter);
  }

  /** A forward search for a text, much of which may match at every place that it passes. */
  public static void found(Object text, Object part, long from, long found, Meter meter) {
    passed((found < 0 ? count(text) : found) - Math.max(from, 0), part, meter);
  }

  public static void found(Object text, Object part, long found, Meter meter) {
    found(text, part, 0, found, meter);
  }

  /** Like the other {@code found}, for a method whose result does not say how far it searched. */
  public static void found(Object text, Object part, Meter meter) {
    passed(count(text), part, meter);
  }

  public static void foundBackwards(Object text, Object part, long from, long found, Meter meter) {
    passed(2 * (Math.min(from, count(text)) - found), part, meter);
  }

  public static void foundBackwards(Object text, Object part, long found, Meter meter) {
    foundBackwards(text, part, count(text), found, meter);
  }

  public static void searchedBackwards(Object text, long from, long found, Meter meter) {
    foundBackwards(text, null, from, found, meter);
  }

  public static void searchedBackwards(Object text, long found, Meter meter) {
    foundBackwards(text, null, found, meter);
  }

  private static void passed(long places, Object part, Meter meter) {
    long passes = Math.min(count(part), LONG_PART_CHARACTERS) / SOUGHT_CHARACTERS_PER_PASS + 1;
    span(times(places, passes) + count(part), meter);
  }

  /** The worst case of looking for a long text in another. Short ones are paid for by distance. */
  public static void overlaps(Object text, Object part, Meter meter) {
    long rounds = count(part) / LONG_PART_CHARACTERS * TICKS_PER_COMPARISON;
    meter.spendTicks(times(count(text) - count(part), rounds));
  }

  /**
   * Charges for looking for one element. A set or a map only hashes or compares it, and anything
   * else is scanned.
   */
  public static void search(Object container, Object element, Meter meter) {
    if (container instanceof Set || container instanceof Map) {
      Nesting.deep(element, meter);
    } else {
      scan(container, element, meter);
    }
    IdentitySearches.searched(container, element);
  }

  /** Comparing one value with every element. */
  public static void scan(Object container, Object value, Meter meter) {
    long each = TICKS_PER_COMPARISON + Nesting.extraTicks(value, meter);
    meter.spendTicks(times(count(container), each));
  }

  /** Looking for each element of one collection in another. */
  public static void probes(Object elements, Object searched, Meter meter) {
    pairs(elements, searched, meter);
    IdentitySearches.probed(elements, searched);
  }

  /**
   * Like {@link #probes}, for a search by a stand-in, which recognises copies and so needs no
   * {@link IdentitySearches}.
   */
  public static void pairs(Object elements, Object searched, Meter meter) {
    long comparisons =
        searched instanceof Set
            ? Meter.TICKS_PER_TURN / TICKS_PER_COMPARISON
            : Math.max(count(searched), 1);
    meter.spendTicks(times(count(elements), comparisons * TICKS_PER_COMPARISON));
    meter.spendTicks(times(extraTicksOfAllNested(elements, meter), comparisons));
  }

  /**
   * Charges for {@code removeAll}. A set that is the larger of the two is searched for each
   * element, and not scanned.
   */
  public static void removal(Object from, Object elements, Meter meter) {
    if (from instanceof Set && count(from) > count(elements)) {
      probes(elements, from, meter);
    } else {
      probes(from, elements, meter);
    }
  }

  /**
   * Charges for a hash table comparing a key with another that has the same hash. The number of
   * those depends only on the keys and their order, and not on the table's size, so every worker
   * agrees on it.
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

  /** Opening or closing a gap in a text, which moves memory in bulk. */
  public static void shift(Object text, long index, Meter meter) {
    meter.spendTicks(Math.max(count(text) - Math.max(index, 0), 0) / COMPARED_CHARACTERS_PER_TICK);
  }

  public static void sort(Object container, Meter meter) {
    sort(0, count(container), meter);
    meter.spendTicks(times(extraTicksOfAll(container), levels(count(container))));
  }

  public static void sort(long from, long to, Meter meter) {
    meter.spendTicks(times(to - from, levels(to - from) * TICKS_PER_COMPARISON));
  }

  private static long levels(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(count);
  }
}
