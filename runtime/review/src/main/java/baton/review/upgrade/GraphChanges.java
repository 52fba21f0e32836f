package baton.review.upgrade;

import baton.Entity;
import baton.Renamed;
import baton.abi.JdkNames;
import baton.abi.MethodTest;
import baton.abi.codec.StoredClasses;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Node;
import baton.review.upgrade.CodeGraph.Ref;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares the {@link CodeGraph}s of two versions. A method has changed if anything that it depends
 * on has. Only the old version's edges are followed, since a new class has no stored objects.
 */
final class GraphChanges {
  static final MethodTest HAS_DEFAULT_HASH =
      new MethodTest(CodeGraph.HASH_CODE, MethodTest::isDefault);

  /** {@code now} is null if the class is gone. */
  private record Pair(Ref was, Ref now) {}

  private final ClassMapping mapping;
  private final ConstantChanges constants;
  private final Map<Ref, Node> old;
  private final Map<Ref, Node> next;
  private final Set<String> nextEscapedOrders;
  private final boolean isSameBuild;

  /** For each pair that has been met, those that depend on it. */
  private final Map<Pair, List<Pair>> dependants = new HashMap<>();

  private final List<Pair> differences;
  private final Set<Pair> changed;

  GraphChanges(CodeChanges code, ConstantChanges constants, CodeGraph old, CodeGraph next) {
    this.constants = constants;
    this.old = old.nodes();
    this.next = next.nodes();
    nextEscapedOrders = next.escapedOrders();
    mapping = code.mapping();
    isSameBuild = code.isSameBuild();
    differences =
        differencesFrom(
            Stream.concat(
                    this.old.keySet().stream()
                        .filter(
                            ref ->
                                ref.kind() == Kind.CALLBACKS || isHashCode(ref) || ref.isSearch())
                        .map(this::pairOf),
                    walksWithOneBody())
                .toList());
    // A class that is gone takes no part in the next version's hash codes.
    changed = changesThrough(pair -> pair.now != null || pair.was.kind() == Kind.DISPATCH);
  }

  /**
   * All that has changed of what the JDK can learn from the objects of those classes. If the old
   * jar has no graph, that is everything or nothing.
   */
  List<Ref> changedCallbacks(Set<String> classNames) {
    if (old.isEmpty() && !isSameBuild) {
      return mapping.old().classes().stream()
          .flatMap(
              type ->
                  Stream.of("equals", "compare")
                      .map(method -> new Ref(Kind.METHOD, type.getName(), method)))
          .toList();
    }
    Set<Pair> met = changesAmong(classNames);
    return old.entrySet().stream()
        .filter(each -> each.getKey().kind() == Kind.CALLBACKS)
        .filter(each -> classNames.contains(each.getKey().className()))
        .flatMap(each -> Stream.concat(Stream.of(each.getKey()), each.getValue().uses().stream()))
        .filter(ref -> met.contains(pairOf(ref)))
        .distinct()
        .toList();
  }

  /**
   * The next version's classes in which a binary search remains, but has another comparator.
   *
   * @param classNames those of which a stored comparator can consist
   */
  List<Class<?>> classesWithChangedSearches(Set<String> classNames, Set<String> storedClassNames) {
    Set<Pair> met = changesAmong(classNames);
    Predicate<Pair> counts = used -> (used.was.needsAnObject() ? met : changed).contains(used);
    return old.keySet().stream()
        .filter(Ref::isSearch)
        // Code that makes a stored comparator is free to change, since the stored one remains.
        .filter(
            search ->
                nodesOf(old.get(search)).map(Ref::className).noneMatch(storedClassNames::contains))
        .map(this::pairOf)
        .filter(pair -> next.containsKey(pair.now))
        .filter(pair -> differs(pair) || dependenciesOf(pair).stream().anyMatch(counts))
        .<Class<?>>map(pair -> successorOf(pair.was.className()))
        .distinct()
        .toList();
  }

  /** Walks are matched by their code, so one may be renamed or moved. */
  private Stream<Pair> walksWithOneBody() {
    List<Ref> candidates = walksIn(next);
    return walksIn(old).stream()
        .flatMap(was -> candidates.stream().map(now -> new Pair(was, now)))
        .filter(pair -> isSame(old.get(pair.was), next.get(pair.now)));
  }

  /**
   * The old version's walks of stored nodes that the next one lacks, while it has a new walk that
   * may be of the same nodes. So a walk may be added or removed, but not replaced.
   *
   * @param classNames those of which a walk can meet an object
   */
  List<Ref> replacedWalks(Set<String> classNames, Set<String> storedClassNames) {
    if (old.isEmpty() && !isSameBuild) { // The old jar has no graph, so any walk may have changed.
      return walksIn(next).stream()
          .filter(now -> isOfAny(next.get(now), storedClassNames))
          .toList();
    }
    Set<Pair> met = changesAmong(classNames);
    List<Pair> kept = walksWithOneBody().filter(pair -> !met.contains(pair)).toList();
    List<Ref> added =
        walksIn(next).stream()
            .filter(now -> kept.stream().noneMatch(pair -> pair.now.equals(now)))
            .toList();
    return walksIn(old).stream()
        .filter(was -> isOfAny(old.get(was), storedClassNames))
        .filter(
            was ->
                next.containsKey(pairOf(was).now)
                    ? !kept.contains(pairOf(was))
                    : kept.stream().noneMatch(pair -> pair.was.equals(was))
                        && added.stream().anyMatch(now -> mayShareNodes(was, now)))
        .toList();
  }

  private static boolean isOfAny(Node walk, Set<String> classNames) {
    return mayOverlap(nodesOf(walk).map(Ref::className).toList(), classNames);
  }

  private boolean mayShareNodes(Ref was, Ref now) {
    return mayOverlap(
        nodesOf(old.get(was)).map(node -> pairOf(node).now).toList(),
        nodesOf(next.get(now)).toList());
  }

  /** A walk that names no class is of an array or a list, which may lie anywhere. */
  private static <T> boolean mayOverlap(Collection<T> first, Collection<T> second) {
    return first.isEmpty() || second.isEmpty() || !Collections.disjoint(first, second);
  }

  private static List<Ref> walksIn(Map<Ref, Node> graph) {
    return graph.keySet().stream().filter(Ref::isWalk).toList();
  }

  private static Stream<Ref> nodesOf(Node walk) {
    return walk.uses().stream().filter(use -> use.kind() == Kind.WALKED);
  }

  private Set<Pair> changesAmong(Set<String> classNames) {
    return changesThrough(
        pair -> !pair.was.needsAnObject() || classNames.contains(pair.was.className()));
  }

  /** Whether the successor of the class that had this name may give other hash codes. */
  boolean changesHashCode(String className, Class<?> successor) {
    Ref root = hashCodeOf(className);
    Class<?> type = mapping.old().classNamed(className);
    if (JdkNames.isSubstitute(successor)) {
      return false;
    } else if (Entity.class.isAssignableFrom(successor)) { // It hashes its package's name too.
      return !successor.getName().equals(className);
    } else if (old.containsKey(root)) {
      return changed.contains(pairOf(root));
    } else if (!mapping.isOld(type)) { // It comes back, after a version that had no graph.
      return hasOwnHashCode(successor);
    } else if (type.isEnum()) {
      return !allConstantsKeep(type, (was, now) -> was.name().equals(now.name()));
    }
    return old.isEmpty() && !isSameBuild && (hasOwnHashCode(type) || hasOwnHashCode(successor));
  }

  /** Whether that class of the next version has its hash code from a field that is filled early. */
  boolean precomputesHashCode(Class<?> successor) {
    return Stream.ofNullable(next.get(hashCodeOf(successor.getName())))
        .flatMap(method -> method.callees().stream())
        .flatMap(code -> next.get(code).callees().stream())
        .anyMatch(callee -> callee.member().startsWith(CodeGraph.WRITER));
  }

  /**
   * The next version's graph, with the code of the old {@code hashCode} of each of those classes.
   * They are gone, but a later version may bring them back.
   */
  CodeGraph nextGraphWith(List<String> goneClassNames) {
    Map<Ref, Node> nodes = new LinkedHashMap<>(next);
    Deque<Ref> open =
        new ArrayDeque<>(goneClassNames.stream().map(GraphChanges::hashCodeOf).toList());
    for (Ref ref = open.poll(); ref != null; ref = open.poll()) {
      if (old.get(ref) instanceof Node node && nodes.putIfAbsent(ref, node) == null) {
        open.addAll(node.callees());
        open.addAll(node.uses());
      }
    }
    return new CodeGraph(nodes, nextEscapedOrders);
  }

  /** The class of the next version that takes the place of the one with this name, or null. */
  Class<?> successorOf(String className) {
    Class<?> type = mapping.old().classNamed(className);
    if (mapping.isOld(type)) {
      return mapping.successor(type);
    }
    Class<?> returned = mapping.next().classNamed(className);
    return returned != Object.class && StoredClasses.isOwn(returned) ? returned : null;
  }

  private static Ref hashCodeOf(String className) {
    return new Ref(Kind.METHOD, className, CodeGraph.HASH_CODE);
  }

  private static boolean isHashCode(Ref ref) {
    return ref.equals(hashCodeOf(ref.className()));
  }

  /** The JDK's interfaces for collections say how those hash. */
  private static boolean hasOwnHashCode(Class<?> type) {
    return !Modifier.isAbstract(type.getModifiers())
        && !HAS_DEFAULT_HASH.get(type)
        && Stream.of(List.class, Set.class, Map.class, Map.Entry.class)
            .noneMatch(contract -> contract.isAssignableFrom(type));
  }

  private Pair pairOf(Ref was) {
    return new Pair(
        was,
        successorOf(was.className()) instanceof Class<?> successor
            ? new Ref(was.kind(), successor.getName(), was.member())
            : null);
  }

  /** The pairs that differ in themselves, of all that those depend on. */
  private List<Pair> differencesFrom(List<Pair> roots) {
    List<Pair> found = new ArrayList<>();
    Deque<Pair> open = new ArrayDeque<>(roots);
    roots.forEach(root -> dependants.put(root, new ArrayList<>()));
    for (Pair pair = open.poll(); pair != null; pair = open.poll()) {
      if (differs(pair)) {
        found.add(pair);
      }
      for (Pair used : dependenciesOf(pair)) {
        if (dependants.putIfAbsent(used, new ArrayList<>()) == null) {
          open.add(used);
        }
        dependants.get(used).add(pair);
      }
    }
    return found;
  }

  /** The differences and all that depends on them, but only through what passes the test. */
  private Set<Pair> changesThrough(Predicate<Pair> counts) {
    Set<Pair> found = new HashSet<>();
    Deque<Pair> open = new ArrayDeque<>(differences);
    for (Pair pair = open.poll(); pair != null; pair = open.poll()) {
      if (counts.test(pair) && found.add(pair)) {
        open.addAll(dependants.get(pair));
      }
    }
    return found;
  }

  private List<Pair> dependenciesOf(Pair pair) {
    List<Pair> pairs = new ArrayList<>();
    if (pair.was.kind() == Kind.STATIC) {
      functionsIn(pair.was).map(this::pairOf).forEach(pairs::add);
    } else if (old.get(pair.was) instanceof Node was
        && (pair.now != null || pair.was.kind() == Kind.DISPATCH || isNumbered(pair.was))) {
      was.uses().stream().map(this::pairOf).forEach(pairs::add);
      if (next.get(pair.now) instanceof Node now && isSame(was, now)) {
        for (int i = 0; i < was.callees().size(); i++) {
          pairs.add(new Pair(was.callees().get(i), now.callees().get(i)));
        }
      }
    }
    return pairs;
  }

  /** A static may hold a comparator that the JDK has composed of the application's functions. */
  private Stream<Ref> functionsIn(Ref field) {
    return staticOf(mapping.old().classNamed(field.className()), field.member())
        .flatMap(each -> ObjectGraph.from(mapping.old(), StoredClasses.read(each, null)).stream())
        .filter(part -> !(part instanceof Enum))
        .map(part -> new Ref(Kind.CALLBACKS, part.getClass().getName()))
        .distinct()
        .filter(old::containsKey)
        .flatMap(callbacks -> old.get(callbacks).uses().stream())
        .filter(Ref::maySort);
  }

  private static boolean isSame(Node was, Node now) {
    return was.body().isSameAs(now.body()) && was.callees().size() == now.callees().size();
  }

  private boolean isNumbered(Ref ref) {
    return ClassMapping.isNumbered(mapping.old().classNamed(ref.className()));
  }

  /**
   * A class that is gone has no objects. But a lambda in a constant may live on under another
   * number, where we cannot follow it.
   */
  private boolean differs(Pair pair) {
    Ref ref = pair.was;
    if (ref.kind() == Kind.DISPATCH || ref.kind() == Kind.MADE || ref.kind() == Kind.WALKED) {
      return false;
    } else if (pair.now == null) {
      return isNumbered(ref);
    }
    Class<?> type = mapping.old().classNamed(ref.className());
    return switch (ref.kind()) {
      case CODE, METHOD, CALLBACKS, DISPATCH, MADE, WALKED ->
          !(old.get(ref) instanceof Node was
              && next.get(pair.now) instanceof Node now
              && isSame(was, now));
      case STATIC -> !keepsValue(type, ref.member());
      case CLASS_NAME -> !ref.className().equals(pair.now.className());
      case CONSTANT_NAMES -> !allConstantsKeep(type, (was, now) -> was.name().equals(now.name()));
      case ORDINALS -> !allConstantsKeep(type, (was, now) -> was.ordinal() == now.ordinal());
      case CONSTANT_FIELDS -> !allConstantsKeep(type, constants::areSurelyAlike);
    };
  }

  private boolean allConstantsKeep(Class<?> type, BiPredicate<Enum<?>, Enum<?>> isKept) {
    return !type.isEnum()
        || Stream.of(type.getEnumConstants())
            .map(constant -> (Enum<?>) constant)
            .allMatch(
                was ->
                    !(constants.successorOf(was) instanceof Enum<?> now) || isKept.test(was, now));
  }

  /** The compiler leaves out a static that no code which can run uses. */
  private boolean keepsValue(Class<?> type, String name) {
    return staticOf(type, name)
        .map(was -> StoredClasses.read(was, null))
        .allMatch(
            was ->
                staticOf(mapping.successor(type), name)
                    .allMatch(now -> constants.areSurelyAlike(was, StoredClasses.read(now, null))));
  }

  private Stream<Field> staticOf(Class<?> type, String name) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(
            field ->
                field.getName().equals(name)
                    || StoredClasses.oldNames(field.getAnnotation(Renamed.class)).contains(name));
  }
}
