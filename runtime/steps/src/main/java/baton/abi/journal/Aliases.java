package baton.abi.journal;

/**
 * A second name for a frozen object that may, in Java, be another object. What a clone caches has a
 * name of its own, and the name of its source's value as an alias. The alias is stored and sent
 * with the object. Few objects have one, so it is kept in a table and not in a field.
 */
public final class Aliases {
  private static final WeakTable<Long> TABLE = new WeakTable<>();

  private Aliases() {}

  /** The alias of the object that has this name, or the name itself if it has none. */
  public static long of(Object value, long name) {
    return TABLE.get(value) instanceof Long alias ? alias : name;
  }

  public static void set(Object value, long alias) {
    TABLE.put(value, alias);
  }
}
