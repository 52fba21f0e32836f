package baton.review.upgrade;

import baton.Entity;
import baton.abi.LoweredLambda;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.WaitName;
import java.lang.invoke.MethodType;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Matches the classes and types of an old version of an application with those of the next. */
final class ClassMapping {
  /** Each may widen to any after it without losing a digit. */
  private static final List<List<Class<?>>> WIDENINGS =
      List.of(
          List.of(byte.class, short.class, int.class, long.class),
          List.of(char.class, int.class, double.class),
          List.of(byte.class, short.class, float.class, double.class));

  private final CodecTable old;
  private final CodecTable next;
  private final Map<String, Class<?>> oldByName = new HashMap<>();
  private final List<Class<?>> nextClasses;

  /** Indexes into {@link #nextClasses}, by each name under which one may succeed an old class. */
  private final Map<String, List<Integer>> nextByName = new HashMap<>();

  private final Set<String> droppedWaits;
  private final Map<Class<?>, Optional<Class<?>>> successors = new HashMap<>();

  ClassMapping(CodecTable old, CodecTable next) {
    this.old = old;
    this.next = next;
    old.classes().forEach(type -> oldByName.put(type.getName(), type));
    nextClasses = List.copyOf(next.classes());
    for (int i = 0; i < nextClasses.size(); i++) {
      Class<?> type = nextClasses.get(i);
      Set<String> names = new HashSet<>(StoredClasses.namesOf(type));
      if (Entity.class.isAssignableFrom(type)) {
        names.add(type.getSimpleName());
      }
      for (String name : names) {
        nextByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(i);
      }
    }
    droppedWaits = old.dictionary().namesReadAs(HiddenRun.WAIT_CLASS, next.dictionary());
  }

  /** Whether a deploy since the old version has dropped the wait whose class has that name. */
  boolean isDroppedWait(String className) {
    return droppedWaits.contains(className) && WaitName.ofClass(className).isPresent();
  }

  CodecTable old() {
    return old;
  }

  CodecTable next() {
    return next;
  }

  /** Whether it is one of the old version's own classes. */
  boolean isOld(Class<?> type) {
    return type != null && oldNamed(type.getName()) == type;
  }

  /** The old version's class that has this name now, or null. */
  Class<?> oldNamed(String name) {
    return oldByName.get(name);
  }

  /** The same class in the new version, or null. */
  Class<?> successor(Class<?> type) {
    if (type.isArray()) {
      Class<?> component = successor(type.componentType());
      return component == null ? null : component.arrayType();
    }
    return isOld(type) ? successors.computeIfAbsent(type, this::search).orElse(null) : type;
  }

  /** The name that the class has in the new version. It stays if either version lacks the class. */
  String successorName(String oldName) {
    return oldNamed(oldName) instanceof Class<?> type
            && successor(type) instanceof Class<?> successor
        ? successor.getName()
        : oldName;
  }

  /** The same for a member that is named like {@code shop.Plan.FREE}. */
  String successorOfMember(String oldName) {
    int dot = oldName.lastIndexOf('.');
    return successorName(oldName.substring(0, dot)) + oldName.substring(dot);
  }

  private Optional<Class<?>> search(Class<?> type) {
    boolean isEntity = Entity.class.isAssignableFrom(type);
    String name = isDroppedWait(type.getName()) ? HiddenRun.WAIT_CLASS : type.getName();
    return Stream.of(name, type.getSimpleName())
        .flatMap(each -> nextByName.getOrDefault(each, List.of()).stream())
        .sorted()
        .<Class<?>>map(nextClasses::get)
        .filter(
            each ->
                isEntity && Entity.class.isAssignableFrom(each)
                    ? each.getSimpleName().equals(type.getSimpleName())
                    : StoredClasses.namesOf(each).contains(name))
        .findFirst();
  }

  /** The same type in the new version, with {@code Object} for any class that is gone. */
  DeclaredType unchanged(DeclaredType type) {
    return successor(type.raw()) instanceof Class<?> raw
        ? new DeclaredType(
            raw, type.arguments().stream().map(this::unchanged).toList(), type.variable())
        : DeclaredType.of(Object.class);
  }

  /** Whether what was stored in a field of one type can be read into a field of the other. */
  boolean fits(DeclaredType was, DeclaredType now) {
    Class<?> from = was.raw();
    Class<?> to = now.raw();
    if (now.variable() != null && now.variableIndex() != was.variableIndex()) {
      return false; // Whoever fills the variable in may expect anything.
    } else if (now.variable() != null && !keepsBounds(was.variable(), now.variable())) {
      return false;
    } else if (from.isPrimitive()) {
      return from == to
          || to.isAssignableFrom(MethodType.methodType(from).wrap().returnType())
          || WIDENINGS.stream()
              .anyMatch(row -> row.contains(from) && row.indexOf(from) < row.indexOf(to));
    }
    Class<?> successor = successor(from);
    if (successor == null) {
      // A class that is gone is reported as such, if anything of it was stored.
      return !to.isPrimitive() && !to.getModule().isNamed() && allFit(was, now);
    }
    return to.isAssignableFrom(successor)
        && allFit(new DeclaredType(successor, was.arguments(), null).as(to), now);
  }

  /** Whether whatever fits the bounds of one variable fits all those of the other. */
  private boolean keepsBounds(TypeVariable<?> was, TypeVariable<?> now) {
    return Arrays.stream(now.getBounds())
        .skip(1) // The first is the variable's raw type.
        .map(GenericTypes::erase)
        .allMatch(
            bound ->
                Arrays.stream(was.getBounds())
                    .map(each -> successor(GenericTypes.erase(each)))
                    .anyMatch(each -> each != null && bound.isAssignableFrom(each)));
  }

  private boolean allFit(DeclaredType was, DeclaredType now) {
    return IntStream.range(0, Math.min(was.arguments().size(), now.arguments().size()))
        .allMatch(i -> fits(was.arguments().get(i), now.arguments().get(i)));
  }

  /** Whether a class's objects, which a field of one type may hold, fit a field of the other. */
  boolean staysSubtype(Class<?> type, Class<?> successor, Class<?> was, Class<?> now) {
    return now.isAssignableFrom(successor)
        && (successor(was) != now
            || allFit(DeclaredType.inside(type).as(was), DeclaredType.inside(successor).as(now)));
  }

  /**
   * A name for the way that the class is stored, apart from its fields. A class can only succeed
   * one of the same family.
   */
  static String familyOf(Class<?> type) {
    if (Entity.class.isAssignableFrom(type)) {
      return "an entity";
    } else if (type.isEnum() || Throwable.class.isAssignableFrom(type)) {
      return type.isEnum() ? "an enum" : "an exception";
    }
    Class<?> base = StoredClasses.standInBeneath(type);
    return base == null ? "a plain class or record" : "a " + base.getSimpleName();
  }

  /**
   * Whether its name is only a number that the compiler gave it, as for a lambda or an anonymous
   * class. An edit elsewhere may give that name to another class.
   */
  static boolean isNumbered(Class<?> type) {
    return LoweredLambda.class.isAssignableFrom(type) || type.isAnonymousClass();
  }
}
