package baton.abi.journal;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads and writes an object's mark: one {@code long} that tells the barriers what a write to the
 * object must do.
 *
 * <p>A negative mark means that the object is frozen, and a write aborts. Its value is then also
 * the object's <em>name</em>. All copies of the object have the same name, which lets {@code ==}
 * treat them as one object.
 *
 * <p>Any other mark is an epoch of the {@link Journal}, with two flags in its low bits. If that is
 * the current epoch, a write needs no journal entry, because the object is new in this visit or has
 * been {@link #SAVED}.
 */
public final class MarkWord {
  /**
   * The object may be part of an entity's state. It surely is, or was in this transaction, unless
   * it is among the {@link UncertainMarks}.
   */
  public static final long IN_STATE = 1;

  /** All the object's fields have been journalled in the mark's epoch. */
  static final long SAVED = 2;

  public static final long FLAGS = IN_STATE | SAVED;

  /** Arrays and the JDK's exceptions have no field for a mark, so theirs are kept in this table. */
  private static final Map<Key, Long> SIDE_TABLE = new ConcurrentHashMap<>();

  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  /**
   * Whether any array of each length, modulo the size of this table, has ever been frozen. It
   * spares most writes to arrays the look-up in {@link #SIDE_TABLE}.
   */
  private static final boolean[] FROZEN_LENGTHS = new boolean[4096];

  private MarkWord() {}

  public static boolean isFrozen(long mark) {
    return mark < 0;
  }

  public static boolean isInState(long mark) {
    return mark > 0 && (mark & IN_STATE) != 0;
  }

  /** A frozen mark that is a hash of two numbers. */
  public static long name(long first, long second) {
    return scramble(scramble(first) + second) | Long.MIN_VALUE;
  }

  public static long of(Object value) {
    if (value instanceof Tracked tracked) {
      return tracked.batonMark();
    }
    if (value.getClass().isArray() && !mayBeFrozen(Array.getLength(value))) {
      return 0;
    }
    return SIDE_TABLE.isEmpty() ? 0 : SIDE_TABLE.getOrDefault(new Key(value, null), 0L);
  }

  /**
   * Sets the mark, and journals nothing. To keep the side table small, an array's mark is
   * remembered only if it is frozen, and a JDK exception's only if it is frozen or {@link
   * #IN_STATE}.
   */
  public static void set(Object value, long mark) {
    if (value instanceof Tracked tracked) {
      tracked.batonMark(mark);
    } else if (isFrozen(mark) || (mark == IN_STATE && value instanceof Throwable)) {
      for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
        SIDE_TABLE.remove(gone);
      }
      if (value.getClass().isArray()) {
        FROZEN_LENGTHS[Array.getLength(value) % FROZEN_LENGTHS.length] = true;
      }
      SIDE_TABLE.put(new Key(value, COLLECTED), mark);
    }
  }

  /** Notes that an object which is not frozen has become part of an entity's state. */
  public static void setInState(Object value) {
    set(value, of(value) | IN_STATE);
  }

  /** Gives a frozen object an ordinary mark again, as an old object. It journals nothing. */
  public static void thaw(Object value, long oldMark) {
    if (!(value instanceof Tracked)) {
      SIDE_TABLE.remove(new Key(value, null));
    }
    set(value, oldMark & IN_STATE);
  }

  static boolean mayBeFrozen(int arrayLength) {
    return FROZEN_LENGTHS[arrayLength & (FROZEN_LENGTHS.length - 1)];
  }

  private static long scramble(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 32);
  }

  /** Holds an object weakly, by its identity. */
  public static final class Key extends WeakReference<Object> {
    private final int hash;

    public Key(Object value, ReferenceQueue<Object> queue) {
      super(value, queue);
      hash = System.identityHashCode(value);
    }

    @Override
    public boolean equals(Object other) {
      Object value = get();
      return this == other || (value != null && other instanceof Key key && key.refersTo(value));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
