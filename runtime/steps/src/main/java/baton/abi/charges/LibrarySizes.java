package baton.abi.charges;

import baton.abi.meter.Meter;
import java.lang.reflect.Array;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;

/** How large the JDK's objects are, found without running any of the application's code. */
final class LibrarySizes {
  static final int HEADER_BYTES = 16;
  static final int REFERENCE_BYTES = 4;
  static final int STRING_BYTES = 24;

  /** A place in a list, and the box that is usually in it. */
  static final int ELEMENT_BYTES = 16;

  /** A node of a set or a map. */
  static final int ENTRY_BYTES = 40;

  /** An Instant takes 24 bytes, and a ZonedDateTime with its parts 96. */
  private static final int DATE_BYTES = 48;

  private LibrarySizes() {}

  /**
   * The JDK's dates and UUIDs are charged for when they are put in a collection, and not when they
   * are made. Most are garbage at once, and charging for all would limit a request to a million
   * steps through a calendar.
   */
  static int dateBytes(Object value) {
    return value instanceof Temporal || value instanceof TemporalAmount || value instanceof UUID
        ? DATE_BYTES
        : 0;
  }

  /** The number of elements, characters or words. The application's own classes have none. */
  static long count(Object value) {
    if (value instanceof String text) {
      return text.length();
    }
    if (value instanceof Object[] array) {
      return array.length;
    }
    if (value == null || !isLibrary(value)) {
      return 0;
    }
    return value instanceof Collection<?> elements ? elements.size() : countOfRarer(value);
  }

  private static long countOfRarer(Object value) {
    return switch (value) {
      case Map<?, ?> entries -> entries.size();
      case CharSequence text -> text.length();
      case BitSet bits -> bits.length() / Long.SIZE + 1;
      default -> value.getClass().isArray() ? Array.getLength(value) : 0;
    };
  }

  static int bytesPerElement(Object array) {
    Class<?> type = array.getClass();
    if (type == byte[].class || type == boolean[].class) {
      return 1;
    }
    if (type == char[].class || type == short[].class) {
      return 2;
    }
    return type == long[].class || type == double[].class ? 8 : 4;
  }

  /** Whether it is of a class of the JDK, or one of Baton's stand-ins for them. */
  static boolean isLibrary(Object value) {
    ClassLoader loader = value.getClass().getClassLoader();
    return loader == null || loader == LibrarySizes.class.getClassLoader();
  }

  /** A product that stops growing at {@link Meter#HUGE}. Negative amounts count as nothing. */
  static long times(long first, long second) {
    return first <= 0 || second <= 0 ? 0 : (long) Math.min((double) first * second, Meter.HUGE);
  }
}
