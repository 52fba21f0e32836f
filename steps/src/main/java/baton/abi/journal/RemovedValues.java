package baton.abi.journal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The objects that each unfinished transaction has removed from an entity's state. Its local
 * variables may still refer to an array from there, and an array has no mark to say that it was
 * once in the state. So these are searched too before an array is moved to another entity.
 *
 * <p>Undo can leave this as it is. What it puts back is in the state again, and the rest is
 * unreachable.
 */
public final class RemovedValues {
  private static final class Several {
    final Set<Object> holders = Collections.newSetFromMap(new IdentityHashMap<>(2));

    Several(Object first) {
      holders.add(first);
    }
  }

  private final Journal journal;

  /** For each removed value, what it was removed from: one holder, or {@link Several}. */
  private Map<Long, Map<Object, Object>> byPosition = new HashMap<>();

  private long position;

  RemovedValues(Journal journal) {
    this.journal = journal;
  }

  public void beginVisit(long position) {
    this.position = position;
  }

  public void add(Object holder, Object value) {
    if (!Leaves.isLeaf(value)) {
      journal.uncertainMarks.noteRemoval();
      byPosition
          .computeIfAbsent(position, _ -> new IdentityHashMap<>(2))
          .merge(
              value,
              holder instanceof ObjectPart part ? part.batonWhole() : holder,
              RemovedValues::both);
    }
  }

  private static Object both(Object earlier, Object holder) {
    if (earlier == holder) {
      return holder;
    }
    Several several = earlier instanceof Several known ? known : new Several(earlier);
    several.holders.add(holder);
    return several;
  }

  public Set<Object> ofThisTransaction() {
    return holders().keySet();
  }

  /** The same values, by the identity of each object or array that they were removed from. */
  public Map<Object, List<Object>> byHolder() {
    Map<Object, List<Object>> removed = new IdentityHashMap<>();
    holders()
        .forEach(
            (value, from) -> {
              for (Object holder :
                  from instanceof Several several ? several.holders : Collections.singleton(from)) {
                removed.computeIfAbsent(holder, _ -> new ArrayList<>()).add(value);
              }
            });
    return removed;
  }

  private Map<Object, Object> holders() {
    return byPosition.isEmpty() ? Map.of() : byPosition.getOrDefault(position, Map.of());
  }

  void clear() {
    if (!byPosition.isEmpty()) {
      byPosition = new HashMap<>();
    }
  }
}
