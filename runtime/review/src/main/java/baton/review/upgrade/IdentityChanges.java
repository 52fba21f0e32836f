package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.Abort;
import baton.abi.codec.CodecTable;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.Reassigned;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.abi.codec.ValueRecord;
import baton.abi.journal.LostIdentities;
import baton.abi.journal.MarkWord;
import baton.abi.run.Sandbox;
import baton.abi.util.Lookalikes;
import baton.abi.values.Context;
import baton.review.upgrade.CodeGraph.Ref;
import baton.steps.Limits;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The records that were stored as copies, and that the next version can tell apart. A comparison of
 * two that may be one aborts as it runs ({@link Lookalikes}). But a change to one would silently
 * miss the other, so they may become changeable only if no copy may be shared, within an entity or
 * between two.
 */
public final class IdentityChanges {
  /** Bounds the constant collections that it goes through. */
  private static final int MOST_PARTS = 1_000_000;

  private final CodecTable next;
  private final ClassMapping mapping;

  /**
   * The old classes whose objects may lack their identity in the next version, and their
   * successors.
   */
  private final Map<Class<?>, Class<?>> successors = new LinkedHashMap<>();

  private final Set<Class<?>> newlyChangeable = new HashSet<>();
  private final Set<List<Object>> contentsOfConstants;

  private final SeenCopies seenCopies = new SeenCopies();

  public IdentityChanges(CodecTable old, CodecTable next) {
    this.next = next;
    mapping = new ClassMapping(old, next);
    for (Class<?> type : old.classes()) {
      if ((ValueRecord.class.isAssignableFrom(type) || old.mayLackIdentity(type))
          && mapping.successor(type) instanceof Class<?> successor
          && next.mayLackIdentity(successor)) {
        successors.put(type, successor);
        if (canChange(successor) && !canChange(type)) {
          newlyChangeable.add(successor);
        }
      }
    }
    contentsOfConstants =
        next.constantNames().values().stream()
            .filter(constant -> newlyChangeable.contains(constant.getClass()))
            .map(this::contentOf)
            .collect(Collectors.toSet());
  }

  /** Each copy gets its own initial or migrated value, so a change inside that counts too. */
  private static boolean canChange(Class<?> type) {
    return !Record.class.isAssignableFrom(type)
        && StoredClasses.fieldsOf(type).values().stream()
            .anyMatch(
                field ->
                    field.isAnnotationPresent(Reassigned.class)
                        || ((field.isAnnotationPresent(HasInitialiser.class)
                                || StoredClasses.versionOf(type) > 1)
                            && !field.getType().isPrimitive()));
  }

  /** That dictionary, with each copy counted as an object of its own where the deploy says so. */
  public static TypeDictionary withConsent(
      TypeDictionary dictionary, CodecTable next, AcceptedLosses consent) {
    return dictionary.withCopiesSeparate(
        name -> consent.allowsDropping(consentFor(next.classNamed(name))));
  }

  static String consentFor(Class<?> successor) {
    return DeployChanges.nameFor(successor, "objectIdentity");
  }

  List<String> sentences(StoredTypes stored) {
    return successors.keySet().stream()
        .filter(type -> ValueRecord.class.isAssignableFrom(type) && stored.hasInstances(type))
        .map(
            type ->
                "Gives %s an identity. Its objects were stored as copies, so == between two old ones that are alike aborts."
                    .formatted(nameOf(type)))
        .toList();
  }

  /**
   * A comparison aborts only if a copy is like the constant. So one with a constant that has
   * changed since it was copied would be false, although the code had stored that constant.
   */
  List<String> obstaclesToComparisons(
      StoredTypes stored, Set<String> statics, BiPredicate<Object, Object> isReadAs) {
    List<String> obstacles = new ArrayList<>();
    for (String name : successors.isEmpty() ? Set.<String>of() : statics) {
      Object old = staticIn(mapping.old(), mapping::successorName, name);
      List<?> before = elementsOf(old);
      List<?> after = elementsOf(staticIn(next, UnaryOperator.identity(), name));
      for (int place = 0; place < Math.min(before.size(), after.size()); place++) {
        if (after.get(place) instanceof Object now
            && next.mayLackIdentity(now.getClass())
            && before.get(place) instanceof ValueRecord was
            && stored.hasInstances(was.getClass())
            && !mapping.old().isConstant(was)
            && !isReadAs.test(was, now)
            && after.stream().noneMatch(moved -> moved != null && isReadAs.test(was, moved))) {
          obstacles.add(
              describeComparison(old instanceof ValueRecord ? name : "an element of " + name, now));
          break;
        }
      }
    }
    return obstacles;
  }

  private static String describeComparison(String what, Object now) {
    return "The code may compare %s with ==, but it was stored as copies and has changed since, so none of them would match. Compare their contents. If no copy is to match, deploy with --drop %s."
        .formatted(what, consentFor(now.getClass()));
  }

  /** The same for statics that an earlier deploy has changed. */
  List<String> obstaclesToComparing(Set<String> changedStatics) {
    List<String> obstacles = new ArrayList<>();
    for (String name : changedStatics) {
      Object value = staticIn(next, UnaryOperator.identity(), name);
      elementsOf(value).stream()
          .filter(now -> now != null && next.mayLackIdentity(now.getClass()))
          .findFirst()
          .ifPresent(
              now ->
                  obstacles.add(
                      describeComparison(now == value ? name : "an element of " + name, now)));
    }
    return obstacles;
  }

  /**
   * By their next names, the statics with a record that may be stored as a copy, and that they no
   * longer have.
   */
  Set<String> changedStatics(StoredTypes stored, BiPredicate<Object, Object> isReadAs) {
    Set<String> changed = new HashSet<>();
    if (stored.classes().stream().noneMatch(ValueRecord.class::isAssignableFrom)) {
      return changed;
    }
    for (Class<?> type : mapping.old().classes()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          String name = mapping.successorOfMember(FieldUses.nameOf(field));
          if (hasLostACopy(StoredClasses.read(field, null), name, stored, isReadAs)) {
            changed.add(name);
          }
        }
      }
    }
    return changed;
  }

  private boolean hasLostACopy(
      Object old, String name, StoredTypes stored, BiPredicate<Object, Object> isReadAs) {
    List<?> before = elementsOrNone(old);
    List<?> after = null;
    for (int place = 0; place < before.size(); place++) {
      if (before.get(place) instanceof ValueRecord was
          && stored.hasInstances(was.getClass())
          && !mapping.old().isConstant(was)) {
        after =
            after != null ? after : elementsOrNone(staticIn(next, UnaryOperator.identity(), name));
        // It is nearly always where it was, so that place is tried first.
        if (Stream.concat(after.stream().skip(place).limit(1), after.stream())
            .noneMatch(now -> now != null && isReadAs.test(was, now))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A collection of the application's or a library's may throw, or never end. */
  private static List<?> elementsOrNone(Object value) {
    Context.current().meter.begin(Limits.DEFAULT);
    try {
      return value instanceof Collection<?> all && all.size() > MOST_PARTS
          ? List.of()
          : elementsOf(value);
    } catch (RuntimeException | Abort unlistable) {
      return List.of();
    }
  }

  /** The statics that hold such records, and the same ones in both versions. */
  Set<String> unchangedAmong(Set<String> statics, BiPredicate<Object, Object> isReadAs) {
    Set<String> unchanged = new HashSet<>();
    for (String name : successors.isEmpty() ? Set.<String>of() : statics) {
      List<?> before = elementsOf(staticIn(mapping.old(), mapping::successorName, name));
      List<?> after = elementsOf(staticIn(next, UnaryOperator.identity(), name));
      if (before.size() == after.size()
          && !before.isEmpty()
          && IntStream.range(0, before.size())
              .allMatch(
                  i ->
                      before.get(i) instanceof Object was
                          && successors.containsKey(was.getClass())
                          && after.get(i) instanceof Object now
                          && isReadAs.test(was, now))) {
        unchanged.add(name);
      }
    }
    return unchanged;
  }

  /** A value that holds no others is its own element. */
  private static List<?> elementsOf(Object value) {
    return switch (value) {
      case Map<?, ?> map -> new ArrayList<>(map.values());
      case Collection<?> collection -> new ArrayList<>(collection);
      case Object[] array -> Arrays.asList(array);
      case null -> List.of();
      default -> List.of(value);
    };
  }

  /** Of the static that has that name in the next version. Null if there was none. */
  private static Object staticIn(CodecTable version, UnaryOperator<String> nextNames, String name) {
    for (Class<?> type : version.classes()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && name.equals(nextNames.apply(type.getName()) + "." + field.getName())) {
          return StoredClasses.read(field, null);
        }
      }
    }
    return null;
  }

  /** A {@link SearchPlan} that has one of these has every entity checked. */
  List<Ref> searchedClasses(StoredTypes stored) {
    return successors.keySet().stream()
        .filter(type -> newlyChangeable.contains(successors.get(type)) && stored.hasInstances(type))
        .map(type -> new Ref(CodeGraph.Kind.CODE, type.getName()))
        .toList();
  }

  /** The obstacle, as a sentence, if there is one. The sandbox is the next version's. */
  public Optional<String> obstacleIn(Sandbox sandbox, String typeName, String key, byte[] state) {
    if (newlyChangeable.isEmpty()) {
      return Optional.empty();
    }
    Set<List<Object>> seen = new HashSet<>();
    return sandbox.valuesIn(typeName, key, state).values().stream()
        .filter(
            value -> newlyChangeable.contains(value.getClass()) && LostIdentities.includes(value))
        .filter(
            copy -> {
              List<Object> content = contentOf(copy);
              return !seen.add(content)
                  || contentsOfConstants.contains(content)
                  || mayLieElsewhere(copy, content, typeName + "/" + key);
            })
        .findFirst()
        .map(
            copy ->
                "Objects of %s can now change, but were stored as copies, and %s/%s holds one that may also lie in another place, which a change would not reach. Keep it unchangeable, and add a new class. If each place may have an object of its own, deploy with --drop %s."
                    .formatted(
                        nameOf(copy.getClass()), typeName, key, consentFor(copy.getClass())));
  }

  /** That does no harm if the copy is frozen, since a change then aborts. */
  private boolean mayLieElsewhere(Object copy, List<Object> content, String entity) {
    return !MarkWord.isFrozen(MarkWord.of(copy)) && seenCopies.mayLieElsewhere(content, entity);
  }

  private List<Object> contentOf(Object value) {
    return Lookalikes.contentOf(value, next::isConstant);
  }
}
