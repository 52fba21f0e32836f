package baton.abi.journal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The objects that each unfinished transaction has removed from an entity's state. Its local
 * variables may still refer to an array from there, and an array has no mark to say that it was
 * once in the state. So these are searched too before an array is moved to another entity.
 *
 * <p>Undo can leave this as it is. What it puts back is in the state again, and the rest is
 * unreachable.
 */
public final class RemovedValues {
  private static final class Removed {
    final Set<Object> distinct = Collections.newSetFromMap(new IdentityHashMap<>(2));
    final List<Object> inOrder = new ArrayList<>(2);
  }

  private final Journal journal;
  private Map<Long, Removed> byPosition = new HashMap<>();
  private long position;
  private BiConsumer<Object, Object> arrayTaken = (_, _) -> {};

  RemovedValues(Journal journal) {
    this.journal = journal;
  }

  public void beginVisit(long position) {
    this.position = position;
  }

  public void add(Object value) {
    if (!Leaves.isLeaf(value)) {
      journal.uncertainMarks.noteRemoval();
      Removed removed = byPosition.computeIfAbsent(position, _ -> new Removed());
      if (removed.distinct.add(value)) {
        removed.inOrder.add(value);
      }
    }
  }

  /** Tells of each array that a collection has let go of, and that collection. */
  public void whenArrayTaken(BiConsumer<Object, Object> listener) {
    arrayTaken = listener;
  }

  /** The collection has one reference fewer to that value, which must be added here as well. */
  public void noteTaken(Object value, Object collection) {
    if (value != null && value.getClass().isArray()) {
      arrayTaken.accept(value, collection);
    }
  }

  /** Each comes once, the oldest first. */
  public List<Object> ofThisTransaction() {
    return !byPosition.isEmpty() && byPosition.get(position) instanceof Removed removed
        ? removed.inOrder
        : List.of();
  }

  void clear() {
    if (!byPosition.isEmpty()) {
      byPosition = new HashMap<>();
    }
  }
}
