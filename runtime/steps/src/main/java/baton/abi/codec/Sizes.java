package baton.abi.codec;

import baton.Entity;
import baton.abi.journal.Leaves;
import java.util.List;
import java.util.Optional;

/**
 * How the sizes of entities and values are counted for their limit. A primitive counts its width, a
 * reference {@link #REFERENCE_BYTES}, an object {@link #OBJECT_BYTES} more, and a string its
 * length, once however often it occurs. These do not depend on how anything is encoded, so a change
 * to the encoding cannot change which requests abort.
 */
public final class Sizes {
  public static final int REFERENCE_BYTES = 4;
  static final int OBJECT_BYTES = 8;

  /** What {@link #ofPlainValue} answers, or more, if it cannot vouch for the value. */
  public static final long UNKNOWN = Leaves.UNKNOWN_SIZE;

  /**
   * In place of a first depth of zero, this has {@link #ofPlainValue} vouch for no {@code subList},
   * since that keeps its whole list in memory. It is a bit of the depth, which compiled records
   * pass on.
   */
  public static final int WITHOUT_VIEWS = 1 << 8;

  private static final int SCALAR_BYTES = 32;
  private static final int DEEPEST = 16;
  static final Class<?> SUBLIST = List.of(0, 1).subList(0, 1).getClass();
  static final Class<?> SHORT_LIST = List.of(0).getClass();
  static final Class<?> LONG_LIST = List.of().getClass();

  /** About what a JVM adds to the counted size of a value: a header, padding and a map's node. */
  private static final int HEAP_BYTES_FOR_A_VALUE = 32;

  /** What each kind of collection takes beyond that, however few its elements. */
  public static final int HEAP_BYTES_FOR_A_TABLE = 120;

  public static final int HEAP_BYTES_FOR_A_TREE = 60;
  public static final int HEAP_BYTES_FOR_A_SEQUENCE = 28;

  /** Mostly its stack trace. */
  static final int HEAP_BYTES_FOR_AN_EXCEPTION = 720;

  private static final int HEAP_BYTES_FOR_HALF_A_NODE = 24;

  private Sizes() {}

  /**
   * What a map's key or value takes beyond the allowance for a value. That covers half a node
   * beside a box or a small object, but a string needs all of it, and null has none.
   */
  public static int moreHeapInANode(Object value) {
    return value == null || value instanceof String ? HEAP_BYTES_FOR_HALF_A_NODE : 0;
  }

  /**
   * Roughly the heap that so many values take, given their counted size. No limit depends on it.
   */
  static long onTheHeap(long countedBytes, long valueCount) {
    return countedBytes + HEAP_BYTES_FOR_A_VALUE * valueCount;
  }

  /** Whether it came from {@code List.of}, {@code List.copyOf} or {@code Stream.toList}. */
  public static boolean isImmutableList(Object value) {
    Class<?> type = value.getClass();
    return type == SHORT_LIST || type == LONG_LIST || type == SUBLIST;
  }

  /**
   * A quick upper bound for a value that is deeply immutable and has no identity. For any other,
   * and for a very large one, it is at least {@link #UNKNOWN}.
   */
  public static long ofPlainValue(Object value, int depth) {
    if (value instanceof String text) {
      return SCALAR_BYTES + 2L * text.length();
    } else if (value == null || value instanceof Integer || value instanceof Long) {
      return SCALAR_BYTES;
    } else if (value instanceof Entity entity) {
      return SCALAR_BYTES + 2L * entity.key().length();
    }
    boolean isBarredView = depth >= WITHOUT_VIEWS && value.getClass() == SUBLIST;
    return isBarredView || depth % WITHOUT_VIEWS > DEEPEST
        ? UNKNOWN
        : ofComposite(value, depth + 1);
  }

  private static long ofComposite(Object value, int depth) {
    if (isImmutableList(value)) {
      List<?> list = (List<?>) value;
      long bytes = SCALAR_BYTES;
      for (int i = 0, size = list.size(); i < size && bytes < UNKNOWN; i++) {
        bytes += ofPlainValue(list.get(i), depth);
      }
      return bytes;
    } else if (value instanceof ValueRecord record) {
      return SCALAR_BYTES + record.batonSize(depth);
    } else if (value instanceof Optional<?> optional) {
      return SCALAR_BYTES + ofPlainValue(optional.orElse(null), depth);
    }
    return value instanceof Enum<?> ? SCALAR_BYTES : Leaves.sizeBound(value);
  }
}
