package baton.review.upgrade;

import baton.Effect;
import baton.Entity;
import baton.Renamed;
import baton.abi.CompiledWait;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.HiddenRun;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Says before a deploy whether it can be undone. It reviews the opposite deploy, so it follows the
 * rules that would later refuse the way back, and has none of its own.
 */
public final class Reversibility {
  private final Version present;
  private final Version next;
  private final List<String> lines = new ArrayList<>();

  private Reversibility(Version present, Version next) {
    this.present = present;
    this.next = next;
  }

  /**
   * Empty if the present version could come back at any time, and lose nothing.
   *
   * @param nextJar has the kept code
   */
  public static List<String> warnings(
      Version present, byte[] presentJar, Version next, byte[] nextJar, BitSet storedKinds) {
    Reversibility review = new Reversibility(present, next);
    BitSet storable = review.storableKinds();
    storable.or(storedKinds);
    List<String> certain = review.refusals(storedKinds);
    review.add("This cannot be undone. The way back would be refused:", certain);
    review.add(
        "This cannot be undone once the new code has stored the following. The way back would be refused:",
        review.refusals(storable).stream().filter(each -> !certain.contains(each)).toList());
    review.add(
        "This cannot be undone once a run waits in the new code. The way back would be refused:",
        review.refusalsToKeep(nextJar, presentJar));
    review.add(
        "This cannot be undone without losing the values of:", lostFields(next, present, storable));
    review.add(
        "This cannot be undone. No later deploy brings back the values of:",
        lostFields(present, next, storedKinds));
    return List.copyOf(review.lines);
  }

  private void add(String heading, List<String> reasons) {
    if (!reasons.isEmpty()) {
      lines.add(heading);
      reasons.forEach(reason -> lines.add("  " + reason));
    }
  }

  private List<String> refusals(BitSet kinds) {
    Upgrade back = new Upgrade(next, present, kinds);
    return reasonsIn(
        Stream.of(
                back.obstacles(),
                MoveNumbers.obstacles(next, present),
                back.hashChanges(AcceptedLosses.NONE).obstacles(),
                back.obstaclesToSearches(AcceptedLosses.NONE),
                back.obstaclesToWalks(AcceptedLosses.NONE))
            .flatMap(List::stream));
  }

  /** As if a run waited at each wait that only the next version has. */
  private List<String> refusalsToKeep(byte[] nextJar, byte[] presentJar) {
    ClassMapping back = new ClassMapping(next.codecs(), present.codecs());
    SortedMap<String, Integer> waits = new TreeMap<>();
    next.codecs().classes().stream()
        .filter(type -> StoredWaits.isWait(type) && back.successor(type) == null)
        .filter(type -> !type.getAnnotation(CompiledWait.class).isKept())
        .forEach(
            type -> waits.put(type.getName(), KeptRuns.newestMigrationBefore(type, next.codecs())));
    return waits.isEmpty()
        ? List.of()
        : reasonsIn(RunLinker.find().obstaclesTo(nextJar, presentJar, waits).stream());
  }

  /** An obstacle's first sentence is its reason. The rest is advice for whoever meets it. */
  private static List<String> reasonsIn(Stream<String> obstacles) {
    return obstacles.map(obstacle -> obstacle.split("(?<=\\.) ", 2)[0]).toList();
  }

  /** The stored fields that a deploy from one version to the other drops. */
  private static List<String> lostFields(Version from, Version to, BitSet kinds) {
    ClassMapping mapping = new ClassMapping(from.codecs(), to.codecs());
    CodeChanges codeChanges = new CodeChanges(mapping, from.code(), to.code());
    KotlinChanges kotlin = new KotlinChanges(mapping, from.kotlin(), to.kotlin());
    StoredTypes stored = new StoredTypes(from.codecs(), kinds);
    List<String> fields = new ArrayList<>();
    for (Class<?> type : stored.classes()) {
      if (stored.hasInstances(type)
          && !StoredWaits.isWait(type)
          && mapping.successor(type) instanceof Class<?> successor
          && codeChanges.isSameClass(type, successor)) {
        Set<String> known = StoredClasses.fieldsByAnyName(successor).keySet();
        Map<String, Field> had = StoredClasses.fieldsOf(type);
        had.keySet().stream()
            .filter(name -> !from.fieldUses().isUnreadOuter(had.get(name)))
            .filter(name -> !known.contains(name) && !HiddenMembers.isField(name))
            .filter(name -> !new ClassMigration(type, kotlin).takes(name))
            .forEach(name -> fields.add(describeLoss(type, name, known)));
      }
    }
    return fields;
  }

  private static String describeLoss(Class<?> type, String name, Set<String> otherNames) {
    Renamed mark = StoredClasses.fieldsOf(type).get(name).getAnnotation(Renamed.class);
    return DeployChanges.nameFor(type, name)
        + StoredClasses.oldNames(mark).stream()
            .filter(otherNames::contains)
            .findFirst()
            .map(old -> ", unless %s comes back with @Renamed(\"%s\")".formatted(old, name))
            .orElse("");
  }

  /** Leaves out what fits no field, such as most results and lambdas, whose edits are harmless. */
  private BitSet storableKinds() {
    Set<Class<?>> declared = typesInState();
    BitSet kinds = new BitSet();
    kinds.set(0, next.codecs().dictionary().size());
    StoredTypes all = new StoredTypes(next.codecs(), kinds);
    all.namesByNumber()
        .forEach(
            (kind, name) -> {
              Class<?> type =
                  all.constants().get(name) instanceof Object constant
                      ? constant.getClass()
                      : all.classNames().get(name);
              boolean isValue =
                  all.constants().containsKey(name)
                      ? !name.contains(".$")
                      : type != null && (type.isEnum() || next.codecs().canStore(type));
              kinds.set(
                  kind,
                  next.comparators().include(name)
                      || (type != null && isNewEffect(type))
                      || (isValue
                          && Stream.of(type, makerOf(type))
                              .flatMap(each -> SubtypeIndex.supertypesOf(each).stream())
                              .anyMatch(declared::contains)));
            });
    return kinds;
  }

  private boolean isNewEffect(Class<?> type) {
    return Effect.class.isAssignableFrom(type)
        && new ClassMapping(next.codecs(), present.codecs()).successor(type) == null;
  }

  /**
   * The class whose constructor makes that lambda, or else the class itself. Such a lambda may lie
   * where no type names it, as the comparator of a sorted collection does.
   */
  private Class<?> makerOf(Class<?> type) {
    int end = type.getName().indexOf("$$Lambda$new$");
    return end < 0 ? type : next.codecs().classNamed(type.getName().substring(0, end));
  }

  /**
   * The types that the fields of entities and the indexes name, and the fields of whatever fits
   * those.
   */
  private Set<Class<?>> typesInState() {
    SubtypeIndex classes = new SubtypeIndex(next.codecs().classes());
    Set<Class<?>> declared = new HashSet<>();
    Deque<DeclaredType> open = new ArrayDeque<>(List.of(DeclaredType.of(Entity.class)));
    IndexChanges.declaredIn(next.codecs()).values().forEach(open::addAll);
    while (!open.isEmpty()) {
      DeclaredType each = open.remove();
      open.addAll(each.arguments());
      if (!declared.add(each.raw())) {
        continue;
      }
      for (Class<?> type : classes.of(each.raw())) {
        if (next.codecs().canStore(type) && !HiddenIndex.isNode(type)) {
          StoredClasses.fieldsOf(type)
              .forEach(
                  (name, field) -> {
                    if (!name.equals(HiddenMembers.OUTBOX) && !HiddenRun.holdsAnswers(field)) {
                      open.add(DeclaredType.of(field, type));
                    }
                  });
        }
      }
    }
    return declared;
  }
}
