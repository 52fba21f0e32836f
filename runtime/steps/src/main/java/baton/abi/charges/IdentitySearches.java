package baton.abi.charges;

import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Aborts a search of one of the JDK's own collections, such as a {@code List.of}, if it could miss
 * a copy. An array, a {@code Pattern}, a plain {@code Object} or a JDK exception is equal only to
 * itself, and is called {@linkplain #isBare bare} here. Once it has passed between entities, its
 * copy must still count as the same object. Baton's stand-ins know that, but the JDK's code does
 * not.
 *
 * <p>The decision rests on frozen marks, and never on whether this worker happens to hold the
 * original or a copy, so every worker decides alike.
 */
public final class IdentitySearches {
  private static final ClassValue<Boolean> JDK_SEARCHES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Arrays.stream(type.getMethods())
              .filter(method -> method.getName().matches("contains(Key|Value)?|get"))
              .filter(
                  method ->
                      Arrays.equals(method.getParameterTypes(), new Class<?>[] {Object.class}))
              .anyMatch(method -> isOfTheJdk(method.getDeclaringClass()));
        }
      };

  private IdentitySearches() {}

  /**
   * Before a collection or a map is searched. Aborts if the JDK might pass over a copy of what is
   * wanted.
   */
  public static void searched(Object collection, Object wanted) {
    if (collection == null
        || Nesting.isFlat(wanted)
        || wanted instanceof Tracked
        || !JDK_SEARCHES.get(collection.getClass())) {
      return;
    }
    List<Long> names = new ArrayList<>();
    for (Object bare : bareIn(wanted, false)) {
      if (hasPassed(bare)) {
        names.add(MarkWord.of(bare));
      }
    }
    if (!names.isEmpty()
        && (!LibrarySizes.isLibrary(collection)
            || bareIn(collection, true).stream()
                .map(MarkWord::of)
                .anyMatch(Set.copyOf(names)::contains))) {
      refuseSearch();
    }
  }

  private static void refuseSearch() {
    throw Context.current()
        .meter
        .unsupported(
            "a search of one of the JDK's own collections for an array, a Pattern, a bare Object"
                + " or a JDK exception that has passed between entities. Search an ArrayList or a HashMap");
  }

  /** Before a collection is searched for each element of another. */
  public static void probed(Object elements, Object collection) {
    if (elements instanceof Collection<?> wanted
        && collection != null
        && JDK_SEARCHES.get(collection.getClass())) {
      if (LibrarySizes.isLibrary(wanted)) {
        wanted.forEach(each -> searched(collection, each));
      } else if (bareIn(collection, true).stream().anyMatch(IdentitySearches::hasPassed)) {
        // What is wanted is in a collection of the application's, which cannot be read without
        // running its code.
        refuseSearch();
      }
    }
  }

  /**
   * The bare objects that the value is or holds. A stand-in's {@code equals} knows about copies, so
   * stand-ins need to be entered only on the side of the collection that is searched.
   */
  public static List<Object> bareIn(Object value, boolean entersStandIns) {
    if (Nesting.isFlat(value) || (value instanceof Tracked && !entersStandIns)) {
      return List.of();
    }
    List<Object> found = new ArrayList<>();
    collect(value, entersStandIns, 0, found);
    return found;
  }

  private static void collect(Object value, boolean entersStandIns, int depth, List<Object> found) {
    if (Nesting.isFlat(value)) {
      return;
    } else if (isBare(value)) {
      found.add(value);
    } else if (entersStandIns || isOfTheJdk(value.getClass())) {
      for (Object part : Nesting.parts(value)) {
        Meter meter = Context.current().meter;
        meter.spendTicks(Meter.TICKS_PER_TURN);
        meter.noteChain(depth);
        collect(part, entersStandIns, depth + 1, found);
      }
    }
  }

  /**
   * Whether the object has passed between entities, and so may have copies. A constant is frozen
   * too, but is never copied.
   */
  public static boolean hasPassed(Object bare) {
    return MarkWord.isFrozen(MarkWord.of(bare)) && !Context.current().values.isConstant(bare);
  }

  private static boolean isOfTheJdk(Class<?> type) {
    return type.getClassLoader() == null;
  }

  /** Whether it has an identity, but no {@code equals} that knows its copies. */
  public static boolean isBare(Object value) {
    return !(value instanceof Tracked) && hasIdentity(value);
  }

  /** False of strings, boxes and the like, whose equal instances count as one. */
  public static boolean hasIdentity(Object value) {
    return value instanceof Tracked
        || value instanceof Throwable
        || value instanceof Pattern
        || value.getClass().isArray()
        || value.getClass() == Object.class;
  }
}
