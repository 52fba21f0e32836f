package baton.review.upgrade;

import baton.Effect;
import baton.Entity;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.util.PriorityQueue;
import baton.abi.util.TreeMap;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.HiddenRun;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Finds the classes and constants that are stored only in fields that have been dropped. A dropped
 * value stays in its object's bytes and is still decoded, but nothing can reach it.
 *
 * <p>Types can lie, through a view or an unchecked cast. So it is not enough that no remaining
 * field fits a class: a dropped field must also explain how it came to be stored. And what is
 * excused here goes into the deploy's {@link SearchPlan}, so the state is searched for it.
 */
final class DroppedValues {
  private static final List<Class<?>> ORDERING =
      List.of(
          Comparator.class,
          Function.class,
          ToIntFunction.class,
          ToLongFunction.class,
          ToDoubleFunction.class);

  private static final List<Class<?>> SORTED =
      List.of(TreeMap.class, baton.abi.util.TreeSet.class, PriorityQueue.class);

  /** Among the names once any version's code may have stored a view of a map. */
  private static final String VIEWS = "views of maps";

  private final StoredTypes stored;
  private final SortedSet<String> names;

  /** Every class that the type of a remaining field of a stored class names. */
  private final Set<Class<?>> remaining = new HashSet<>();

  /** The stored names of what the next version lacks or has changed. */
  private final Set<String> excused = new HashSet<>();

  DroppedValues(
      Version old,
      ClassMapping mapping,
      StoredTypes stored,
      IndexChanges indexes,
      Function<Class<?>, Set<String>> keptNames) {
    this.stored = stored;
    names = new TreeSet<>(old.history().inDroppedFields());
    Deque<DeclaredType> dropped = new ArrayDeque<>();
    if (old.history().version() == 0 && !old.codecs().retired().counts().isEmpty()) {
      dropped.add(DeclaredType.of(Object.class)); // 0.2.0 did not note what it dropped.
    }
    for (Class<?> type : stored.classes()) {
      Class<?> successor = mapping.successor(type);
      if (successor != null && stored.hasInstances(type) && !HiddenIndex.isNode(type)) {
        sortFields(type, keptNames.apply(type), dropped);
      }
    }
    // An index counts as a field. If it is gone but still has entries, the search finds them.
    dropped.addAll(indexes.valuesOfRemoved());
    indexes
        .kept()
        .forEach(index -> index.was().withArguments().forEach(each -> remaining.add(each.raw())));
    addContents(dropped);
    if (names.contains(VIEWS) || old.codecs().classes().stream().anyMatch(MapViews::mayBeKeptBy)) {
      names.add(VIEWS);
      if (remaining.stream().anyMatch(each -> each.isAssignableFrom(NavigableSet.class))) {
        remaining.add(Object.class);
      }
    }
    if (remaining.stream().anyMatch(ORDERING::contains)) {
      remaining.addAll(ORDERING); // A composed comparator holds functions.
    }
  }

  /** What a dropped field may have held, in this deploy or an earlier one. */
  SortedSet<String> names() {
    return names;
  }

  private boolean mayInclude(Class<?> type) {
    return StoredClasses.namesOf(type).stream().anyMatch(names::contains);
  }

  /** Whether the next version may do without that class. If so, it is noted. */
  boolean excuse(Class<?> type) {
    boolean mayGo = mayInclude(type) && canBeLost(type);
    if (mayGo) {
      stored.classNames().entrySet().stream()
          .filter(name -> name.getValue() == type)
          .forEach(name -> excused.add(name.getKey()));
    }
    return mayGo;
  }

  void noteChanged(String constantName) {
    excused.add(constantName);
  }

  boolean isExcused(String storedName) {
    return excused.contains(storedName);
  }

  boolean includeAllOf(String constantName, Object constant) {
    return names.contains(constantName)
        && canBeLost(constant.getClass())
        && !(constant instanceof Collection || constant instanceof Map)
        && !(constant instanceof Throwable || constant.getClass().isArray());
  }

  /** A view cannot even be decoded unless the collection beneath it can. */
  private boolean canBeLost(Class<?> type) {
    boolean mayHaveViews =
        (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
            && StoredClasses.standInBeneath(type) == null;
    return !mayHaveViews && remaining.stream().noneMatch(each -> each.isAssignableFrom(type));
  }

  private void sortFields(Class<?> type, Set<String> keptNames, Deque<DeclaredType> dropped) {
    if (HiddenMembers.isOutbox(type)) {
      remaining.add(Effect.class); // It declares them as objects.
      return;
    }
    for (Map.Entry<String, Field> field : StoredClasses.fieldsOf(type).entrySet()) {
      DeclaredType declared = DeclaredType.of(field.getValue(), type);
      if (HiddenRun.holdsAnswers(field.getValue())) {
        continue;
      } else if (keptNames.contains(field.getKey())) {
        declared.withArguments().forEach(each -> remaining.add(each.raw()));
      } else {
        dropped.add(declared);
      }
    }
    if (StoredClasses.standInBeneath(type) instanceof Class<?> base) {
      DeclaredType.inside(type)
          .as(base)
          .withArguments()
          .skip(1)
          .forEach(each -> remaining.add(each.raw()));
    }
  }

  private void addContents(Deque<DeclaredType> open) {
    Set<Class<?>> seen = new HashSet<>();
    while (!open.isEmpty()) {
      DeclaredType declared = open.remove();
      open.addAll(declared.arguments());
      Class<?> raw = declared.raw();
      if (!seen.add(raw)) {
        continue;
      }
      if (ORDERING.contains(raw) || SORTED.stream().anyMatch(raw::isAssignableFrom)) {
        ORDERING.forEach(each -> open.add(DeclaredType.of(each)));
      }
      stored.constants().entrySet().stream()
          .filter(constant -> raw.isInstance(constant.getValue()))
          .forEach(constant -> names.add(constant.getKey()));
      for (Class<?> type : stored.classes()) {
        // A field holds only a reference to an entity, which lives on without it.
        if (raw.isAssignableFrom(type) && !Entity.class.isAssignableFrom(type)) {
          names.add(type.getName());
          StoredClasses.fieldsOf(type).values().forEach(f -> open.add(DeclaredType.of(f, type)));
          if (StoredClasses.standInBeneath(type) instanceof Class<?> base) {
            open.add(DeclaredType.inside(type).as(base));
          }
        }
      }
    }
  }
}
