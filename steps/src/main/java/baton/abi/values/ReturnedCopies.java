package baton.abi.values;

import baton.Entity;
import baton.abi.journal.MarkWord;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the copies of an entity's own state that have come back to it, as in {@code best =
 * judge.pick(offers)}. They share nothing with another entity, so they need no pin. But a copy is
 * still another object than its original, and {@link Values#rebuild} makes the two one.
 */
final class ReturnedCopies {
  private ReturnedCopies() {}

  /** The entity must be the current one, and the parts must be all that it holds. */
  static Set<Object> among(Set<Object> parts, Entity entity, Context context) {
    Borrows borrows = context.values.borrows;
    Set<Object> returned = Borrows.newIdentitySet();
    for (Object part : parts) {
      Object original = borrows.originalOf(MarkWord.of(part));
      if (original != null && original != part && SizeAccounting.canStore(original)) {
        returned.add(part);
      }
    }
    if (returned.isEmpty()) {
      return returned;
    }
    // A temporary object has an owner only if the frame that made it has not travelled, and the
    // outcome must not depend on that.
    Set<Object> everHeld = everHeldBy(entity, context);
    returned.removeIf(copy -> !everHeld.contains(borrows.originalOf(MarkWord.of(copy))));

    // All that lies beneath an object that stays frozen must stay so too.
    Parts staying = context.values.newSearch();
    for (Object part : parts) {
      if (MarkWord.isFrozen(MarkWord.of(part))
          && !borrows.isOriginal(part)
          && !returned.contains(part)) {
        staying.ofValue(part);
      }
    }
    staying.inOrder().forEach(returned::remove);
    return returned;
  }

  /** What the entity would hold if this transaction had removed nothing. */
  private static Set<Object> everHeldBy(Entity entity, Context context) {
    Map<Object, List<Object>> removed = context.journal.removals().byHolder();
    Parts search = context.values.newSearch();
    Set<Object> held = search.ofState(entity);
    removed.getOrDefault(entity, List.of()).forEach(search::ofValue);
    for (int i = 0; i < search.inOrder().size(); i++) {
      removed.getOrDefault(search.inOrder().get(i), List.of()).forEach(search::ofValue);
    }
    return held;
  }
}
