package baton.abi.journal;

/**
 * The objects that have an identity now, but were stored as copies by a version that could not
 * observe it. In Java such an object may be the same as any other that is alike. That fact is
 * stored and sent with the object. Most applications have none, so it is kept in a table and not in
 * a field.
 */
public final class LostIdentities {
  /** About what the table takes for each. */
  public static final int HEAP_BYTES = 72;

  private static final WeakTable<Boolean> TABLE = new WeakTable<>();

  private LostIdentities() {}

  public static boolean includes(Object value) {
    return TABLE.get(value) != null;
  }

  public static void add(Object value) {
    TABLE.put(value, true);
  }
}
