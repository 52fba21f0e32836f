package baton.review.upgrade;

import baton.Effect;
import baton.Entity;
import baton.abi.CompiledWait;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.WaitName;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The stored waits, results and pending effects that hold values from before a deploy's {@link
 * MeaningChange}s. It does not matter whether their code was edited, or what that may reach.
 */
public final class HeldValues {
  private static final String ANSWER_CLASS = "baton.library.StoredAnswer";

  /** These have no unit, and mean the same after any migration. */
  private static final Set<Class<?>> WITHOUT_UNIT =
      Set.of(boolean.class, Boolean.class, Void.class);

  private final Version present;
  private final Version next;
  private final ClassMapping mapping;
  private final StoredTypes stored;
  private final SubtypeIndex storedClasses;
  private final Set<String> migratedNames;
  private final List<MeaningChange> unwaived;

  public HeldValues(Version present, Version next, BitSet storedKinds, AcceptedLosses consent) {
    this.present = present;
    this.next = next;
    mapping = new ClassMapping(present.codecs(), next.codecs());
    stored = new StoredTypes(present.codecs(), storedKinds);
    storedClasses = new SubtypeIndex(stored.classesOfValues());
    List<MeaningChange> changes = MeaningChange.between(present, next);
    migratedNames = changes.stream().map(MeaningChange::name).collect(Collectors.toSet());
    unwaived = changes.stream().filter(each -> !each.isWaivedBy(consent)).toList();
  }

  /** For each kind that no entity may hold at the switch, the end of a sentence about one. */
  public SortedMap<Integer, String> refusalsByKind() {
    SortedMap<Integer, String> refusals = new TreeMap<>();
    for (Class<?> type : unwaived.isEmpty() ? Set.<Class<?>>of() : stored.classes()) {
      if (mapping.successor(type) instanceof Class<?> successor
          && (goesOnWaiting(successor) || handlesItsAnswer(successor))
          && objectsHoldValues(DeclaredType.of(type), new HashSet<>())) {
        String refusal = StoredWaits.isWait(type) ? refusalOfWait(type) : refusalOfEffect(type);
        stored.layoutsOf(type).stream().forEach(kind -> refusals.put(kind, refusal));
      }
    }
    return refusals;
  }

  /** The same for each class of runs, by its simple name, of which none may have a result. */
  public SortedMap<String, String> refusalsOfResults() {
    SortedMap<String, String> refusals = new TreeMap<>();
    for (Class<?> type : unwaived.isEmpty() ? Set.<Class<?>>of() : stored.classes()) {
      if (HiddenRun.isRun(type)
          && mapping.successor(type) instanceof Class<?> successor
          && isValue(resultOf(type), new HashSet<>())
          && !migratesItsResult(type, successor)) {
        refusals.put(type.getSimpleName(), refusalOfResult(type));
      }
    }
    return refusals;
  }

  /**
   * A text such as "paid" has none. Nor has one such as "order 17", unless code reads it and so may
   * take it apart.
   */
  static boolean mayHaveAUnit(Object result, boolean isUsed) {
    return !(result instanceof String text)
        || text.matches(isUsed ? "(?s).*\\d.*" : "[-+]?\\d[\\d.,]*");
  }

  private static DeclaredType resultOf(Class<?> run) {
    return DeclaredType.of(StoredClasses.fieldsOf(run).get(HiddenRun.RESULT_FIELD), run);
  }

  private boolean migratesItsResult(Class<?> run, Class<?> successor) {
    return next.migrations().stream()
        .anyMatch(
            each ->
                each.className().equals(successor.getName())
                    && each.number() > StoredClasses.versionOf(run)
                    && each.fields().contains(HiddenRun.RESULT_FIELD));
  }

  private String refusalOfResult(Class<?> run) {
    return """
        has ended %s Or convert its result, by completing this in %s, or the same in Kotlin:
          @Migration(%d)
          private void migrateTo%3$d() {
            migrateResult(result -> TODO);
          }"""
        .formatted(reason(), run.getSimpleName(), StoredClasses.versionOf(run) + 1);
  }

  private static boolean goesOnWaiting(Class<?> type) {
    return StoredWaits.isWait(type) && !HiddenRun.isMovedWait(type);
  }

  /** No code sees the components of any other effect again, since its body stays as it was sent. */
  private static boolean handlesItsAnswer(Class<?> type) {
    return Effect.class.isAssignableFrom(type)
        && Stream.of(type.getMethods())
            .anyMatch(
                each ->
                    each.getName().startsWith("onAnswer")
                        && each.getDeclaringClass() != Effect.class);
  }

  /** An object whose class has one of the migrations is brought up to date by that. */
  private boolean objectsHoldValues(DeclaredType type, Set<Class<?>> seen) {
    boolean isMigrated =
        mapping.successor(type.raw()) instanceof Class<?> successor
            && migratedNames.contains(DeployChanges.nameFor(successor));
    return !isMigrated
        && seen.add(type.raw())
        && (StoredClasses.standInBeneath(type.raw()) != null
            || StoredClasses.fieldsOf(type.raw()).values().stream()
                .anyMatch(field -> isValue(type.typeOf(field), seen)));
  }

  private boolean isValue(DeclaredType type, Set<Class<?>> seen) {
    Class<?> raw = type.raw();
    if (WITHOUT_UNIT.contains(raw) || raw.isEnum() || Entity.class.isAssignableFrom(raw)) {
      return false;
    } else if (raw.getName().equals(ANSWER_CLASS)) {
      return storedClasses.of(Effect.class).stream()
          .map(effect -> DeclaredType.inside(effect).as(Effect.class).arguments().getFirst())
          .anyMatch(answer -> isValue(answer, seen));
    } else if (mapping.isOld(raw)) {
      return storedClasses.of(raw).stream()
          .anyMatch(each -> objectsHoldValues(DeclaredType.of(each), seen));
    }
    boolean isContainer =
        raw.isArray() || Collection.class.isAssignableFrom(raw) || Map.class.isAssignableFrom(raw);
    return !isContainer
        || type.arguments().isEmpty()
        || type.arguments().stream().anyMatch(each -> isValue(each, seen));
  }

  private String refusalOfWait(Class<?> type) {
    WaitName wait = StoredWaits.nameOf(type);
    String variables =
        StoredClasses.fieldsOf(type).values().stream()
            .filter(field -> !field.getName().equals(CompiledWait.ANSWER_FIELD))
            .map(field -> declarationOf(field, type))
            .collect(Collectors.joining(", "));
    return "waits at %s %s%s"
        .formatted(
            wait,
            reason(),
            StoredWaits.waysOut(
                wait,
                MoveNumbers.nextNumberOf(wait.run(), present.codecs().dictionary()),
                variables));
  }

  /** One that shares its name with another has its method's in front. */
  private static String declarationOf(Field variable, Class<?> wait) {
    String name = variable.getName();
    String ending = name.substring(name.lastIndexOf(CompiledWait.SEPARATOR));
    boolean isUnique =
        StoredClasses.fieldsOf(wait).keySet().stream().filter(each -> each.endsWith(ending)).count()
            == 1;
    return "%s %s"
        .formatted(
            GenericTypes.nameOf(variable.getGenericType())
                .replace("StoredAnswer", "Answer")
                .replaceAll("(\\w+\\$)+[0-9]*", ""),
            isUnique ? ending.substring(1) : name.replace(CompiledWait.SEPARATOR, "_"));
  }

  private String refusalOfEffect(Class<?> type) {
    return "has a pending %s %s Or give %1$s a @Migration(%d) that converts them for its onAnswer, or deploy once `baton pending` shows none."
        .formatted(DeployChanges.nameFor(type), reason(), StoredClasses.versionOf(type) + 1);
  }

  private String reason() {
    return "with values from before the migration of %s, which may give them another meaning, such as another unit. If the values that waits, results and pending effects hold all keep their meaning, deploy with %s."
        .formatted(MeaningChange.namesOf(unwaived), MeaningChange.flagsFor(unwaived));
  }
}
