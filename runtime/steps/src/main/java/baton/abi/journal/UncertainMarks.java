package baton.abi.journal;

import java.util.IdentityHashMap;
import java.util.Map;

/**
 * The objects that one transaction has marked {@link MarkWord#IN_STATE} on this worker without
 * knowing that they are: what it put in an array, which may be a temporary one, what thawed after a
 * borrow, and what it added beneath either. They need the mark so that the barriers report their
 * changes. Whoever would take that mark for a fact must search the state instead.
 *
 * <p>The doubt ends when the transaction has no frames left on the worker, since an object can then
 * be reached only if a state does hold it.
 */
public final class UncertainMarks {
  /** For each object, whether its contents have been counted as an addition. Null if empty. */
  private Map<Object, Boolean> counted;

  private boolean hasRemovals;

  public boolean contains(Object value) {
    return counted != null && counted.containsKey(value);
  }

  /** Whether the object has the mark, although nothing has looked at what it holds. */
  public boolean isUncounted(Object value) {
    return counted != null && !counted.getOrDefault(value, true);
  }

  public void add(Object value, boolean isCounted) {
    if (counted == null) {
      counted = new IdentityHashMap<>(4);
    }
    counted.put(value, isCounted);
  }

  /** Notes that the object has been added to what is surely a state. */
  public void confirm(Object value) {
    if (counted != null) {
      counted.remove(value);
    }
  }

  void noteRemoval() {
    hasRemovals = true;
  }

  /** Whether any other marked object may have left its state, and still be in use. */
  public boolean hasRemovals() {
    return hasRemovals;
  }

  public void clear() {
    hasRemovals = false;
    counted = null;
  }
}
