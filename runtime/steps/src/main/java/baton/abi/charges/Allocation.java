package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.ELEMENT_BYTES;
import static baton.abi.charges.LibrarySizes.ENTRY_BYTES;
import static baton.abi.charges.LibrarySizes.HEADER_BYTES;
import static baton.abi.charges.LibrarySizes.REFERENCE_BYTES;
import static baton.abi.charges.LibrarySizes.STRING_BYTES;
import static baton.abi.charges.LibrarySizes.count;
import static baton.abi.charges.LibrarySizes.times;

import baton.abi.meter.Meter;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/**
 * Charges for objects, arrays and collections before they are made. No method here throws for a bad
 * argument, such as a negative length, so that the application gets the JDK's own exception from
 * the call that follows.
 */
public final class Allocation {
  private Allocation() {}

  public static void bytes(long bytes, Meter meter) {
    meter.allocate(Math.max(bytes, 0));
  }

  public static void array(int length, int bytesPerElement, Meter meter) {
    meter.allocate(HEADER_BYTES + (long) Math.max(length, 0) * bytesPerElement);
  }

  /** Charges one level of a many-dimensional array, and returns how many elements it has. */
  public static long dimension(long arrays, int length, int bytesPerElement, Meter meter) {
    meter.allocate(times(arrays, HEADER_BYTES + times(length, bytesPerElement)));
    return times(arrays, length);
  }

  /** Charges for the buffer inside one of the JDK's readers or streams. */
  public static void buffer(Meter meter) {
    bytes(16 << 10, meter);
  }

  /** Charges for the capacity that a collection is asked to reserve. */
  public static void slots(long capacity, Meter meter) {
    meter.allocate(times(capacity, REFERENCE_BYTES));
  }

  public static void element(Meter meter) {
    meter.allocate(ELEMENT_BYTES);
  }

  public static void element(Object element, Meter meter) {
    meter.allocate(ELEMENT_BYTES + LibrarySizes.dateBytes(element));
  }

  /**
   * Charges for a key or a value that was given to a set or a map, if the call made that grow and
   * so it now holds it.
   */
  public static void held(Object collection, long sizeBefore, Object value, Meter meter) {
    int bytes = LibrarySizes.dateBytes(value);
    if (bytes > 0 && count(collection) > sizeBefore) {
      meter.allocate(bytes);
    }
  }

  /** Charges for a new list or array that has the source's elements. */
  public static void copy(Object source, Meter meter) {
    boolean isArray = source != null && source.getClass().isArray();
    int each = isArray ? LibrarySizes.bytesPerElement(source) : REFERENCE_BYTES;
    meter.allocate(HEADER_BYTES + count(source) * each);
  }

  /** Charges for a new set, map or linked list that has the source's elements, each in a node. */
  public static void entries(Object source, Meter meter) {
    meter.allocate(HEADER_BYTES + count(source) * ENTRY_BYTES);
  }

  public static void resized(Object array, long length, Meter meter) {
    if (array != null) {
      meter.allocate(HEADER_BYTES + times(length, LibrarySizes.bytesPerElement(array)));
    }
  }

  public static void resized(Object array, long from, long to, Meter meter) {
    resized(array, to - from, meter);
  }

  public static void bits(long highestIndex, Meter meter) {
    bytes(highestIndex / Byte.SIZE, meter);
  }

  /** Charges for the words that a bit set must add to reach this index. */
  public static void reach(Object set, long index, Meter meter) {
    if (set instanceof BitSet bits && index >= bits.length()) {
      bytes((index / Long.SIZE - bits.length() / Long.SIZE) * Long.BYTES, meter);
    }
  }

  /** Called before a call that may add to a collection. Its result goes to {@link #grew}. */
  public static long sizeBefore(Object collection) {
    return count(collection);
  }

  public static void grew(Object collection, long sizeBefore, Meter meter) {
    long added = LibrarySizes.isLibrary(collection) ? count(collection) - sizeBefore : 1;
    if (added > 0) {
      boolean hasNodes = collection instanceof Set || collection instanceof Map;
      meter.allocate(added * (hasNodes ? ENTRY_BYTES : ELEMENT_BYTES));
    }
  }

  /**
   * Charges for a call's result after it is made. That is safe only for methods whose result cannot
   * be much larger than their operands.
   */
  public static void made(Object result, Meter meter) {
    if (result instanceof String text) {
      meter.allocate(STRING_BYTES + text.length());
    } else if (result != null) {
      copy(result, meter);
    }
  }

  /**
   * Like {@link #made}, for methods that return their receiver if there is nothing to change, which
   * is then free.
   */
  public static void changed(Object receiver, Object result, Meter meter) {
    // This cannot use ==: two equal strings may be one object on one worker and two on another, and
    // the charge must be the same on both.
    if (!receiver.equals(result)) {
      made(result, meter);
    }
  }
}
