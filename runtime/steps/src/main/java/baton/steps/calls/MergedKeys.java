package baton.steps.calls;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.NavigableSet;

/**
 * Refuses an argument in which a map or a sorted set would take two different values for one, as a
 * {@code TreeMap} does with 1.0 and 1.00. It aborts the transaction, and is no {@link BadCall},
 * since Baton 0.2 accepted such calls, and a retry of one must still reach its first reply.
 */
public final class MergedKeys {
  private MergedKeys() {}

  public static IllegalArgumentException refusalOf(Object key) {
    String name = key instanceof Number ? BadCall.quote(key.toString()) : "a key";
    return new IllegalArgumentException(name + " is given twice, in two spellings");
  }

  /**
   * Follows an {@code add} that changed nothing. A set may be given equal elements, and a class of
   * the application's decides for itself which of its objects are one. Of the JDK's types that JSON
   * has, only a decimal has an order that disagrees with {@code equals}.
   */
  public static void requireKept(Collection<Object> set, Object element) {
    if (element instanceof BigDecimal
        && set instanceof NavigableSet<Object> sorted
        && !element.equals(sorted.floor(element))) {
      throw refusalOf(element);
    }
  }
}
