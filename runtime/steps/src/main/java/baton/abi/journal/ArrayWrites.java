package baton.abi.journal;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * The write barrier's bookkeeping for arrays. An object's {@link MarkWord} says whether it is new,
 * saved or frozen. An array has no room for one, so this class keeps the same facts beside it, to
 * decide which writes need a journal entry.
 */
public final class ArrayWrites {
  private static final int NEWBORN_COUNT = 8;
  private static final int SAVED = -1;

  /** An entry takes about as much memory as this many elements of a copy. */
  private static final int ELEMENTS_PER_ENTRY = 8;

  private final Journal journal;

  /**
   * The last few arrays that were made in this epoch. Writes to them need no entries. An array that
   * drops out of here is treated as old, which is safe and only costs needless entries.
   */
  private final Object[] newborn = new Object[NEWBORN_COUNT];

  private int births;

  /**
   * The number of entries that were made for each array, or {@link #SAVED} once it has been copied
   * whole. It is kept only in a visit that has made many entries.
   */
  private Map<Object, int[]> entryCounts;

  private Object lastSaved;

  ArrayWrites(Journal journal) {
    this.journal = journal;
  }

  void beginEpoch() {
    if (births > 0) {
      Arrays.fill(newborn, null);
      births = 0;
    }
    entryCounts = null;
    lastSaved = null;
  }

  public void born(Object array) {
    newborn[births % NEWBORN_COUNT] = array;
    births = births == 2 * NEWBORN_COUNT - 1 ? NEWBORN_COUNT : births + 1;
  }

  /** True only of an array that was made in this visit and has not joined an entity's state. */
  public boolean isNewborn(Object array) {
    for (int i = Math.min(births, NEWBORN_COUNT) - 1; i >= 0; i--) {
      if (newborn[i] == array) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it was newborn. */
  public boolean forgetNewborn(Object array) {
    boolean found = false;
    for (int i = Math.min(births, NEWBORN_COUNT) - 1; i >= 0; i--) {
      if (newborn[i] == array) {
        newborn[i] = null;
        found = true;
      }
    }
    return found;
  }

  void forgetSaved(Object array) {
    if (lastSaved == array) {
      lastSaved = null;
    }
  }

  public void beforeElement(
      Object array, int length, int index, boolean changes, long bits, Object old) {
    if (mayNeedEntry(array, length) && changes && !saveWholeIfCheaper(array, length, 1)) {
      journal.record(array, index, bits, old);
    }
  }

  /**
   * Called before a write to a range of the array. A range that is out of bounds is cut to fit,
   * because it is for the write itself to throw.
   */
  public void beforeRange(Object array, int from, long to) {
    int length = Array.getLength(array);
    int start = Math.clamp(from, 0, length);
    int count = Math.clamp(to, start, length) - start;
    if (count > 0
        && mayNeedEntry(array, length)
        && !saveWholeIfCheaper(array, length, 1 + count / ELEMENTS_PER_ENTRY)) {
      recordRange(array, start, count);
    }
  }

  private boolean mayNeedEntry(Object array, int length) {
    if (array == lastSaved || isNewborn(array)) {
      return false;
    }
    if (MarkWord.mayBeFrozen(length) && MarkWord.isFrozen(MarkWord.of(array))) {
      throw journal.frozen(array);
    }
    return true;
  }

  private boolean saveWholeIfCheaper(Object array, int length, int entries) {
    if (!journal.isBusy() && entries < Journal.MANY_ENTRIES) {
      return false;
    }
    if (entryCounts == null) {
      entryCounts = new IdentityHashMap<>();
    }
    int[] count = entryCounts.computeIfAbsent(array, _ -> new int[1]);
    if (count[0] != SAVED) {
      count[0] += entries;
      if (count[0] <= length / ELEMENTS_PER_ENTRY) {
        return false;
      }
      count[0] = SAVED;
      recordRange(array, 0, length);
    }
    lastSaved = array;
    return true;
  }

  private void recordRange(Object array, int start, int count) {
    Object copy = Array.newInstance(array.getClass().componentType(), count);
    System.arraycopy(array, start, copy, 0, count);
    journal.record(new Range(array, copy), start, count, null);
  }

  private record Range(Object array, Object copy) implements ObjectPart {
    @Override
    public Object batonWhole() {
      return array;
    }

    @Override
    public void batonRestore(int start, long count, Object unused) {
      System.arraycopy(copy, 0, array, start, (int) count);
    }
  }

  /** The first letter of the descriptor of an array's elements. */
  public static char elementTypeOf(Object array) {
    return array.getClass().getName().charAt(1);
  }

  /** An element of an array of primitives, as an entry would have it. */
  public static long bitsAt(Object array, int index) {
    if (array instanceof int[] ints) {
      return ints[index];
    } else if (array instanceof long[] longs) {
      return longs[index];
    } else if (array instanceof double[] doubles) {
      return Double.doubleToRawLongBits(doubles[index]);
    } else if (array instanceof float[] floats) {
      return Float.floatToRawIntBits(floats[index]);
    } else if (array instanceof boolean[] flags) {
      return flags[index] ? 1 : 0;
    }
    return Array.getLong(array, index);
  }

  static void restore(Object array, int index, long bits, Object old) {
    switch (array) {
      case Object[] references -> references[index] = old;
      case int[] ints -> ints[index] = (int) bits;
      case long[] longs -> longs[index] = bits;
      case byte[] bytes -> bytes[index] = (byte) bits;
      case boolean[] flags -> flags[index] = bits != 0;
      case char[] characters -> characters[index] = (char) bits;
      case short[] shorts -> shorts[index] = (short) bits;
      case float[] floats -> floats[index] = Float.intBitsToFloat((int) bits);
      case double[] doubles -> doubles[index] = Double.longBitsToDouble(bits);
      default -> throw new IllegalStateException("cannot restore a " + array.getClass());
    }
  }
}
