package baton.review.upgrade;

import baton.Effect;
import baton.abi.CompiledWait;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.WaitName;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides whether the runs that were stored at each wait can go on in the next version. They do so
 * at the wait of the same name, with the variables of the same names, and no old code is kept.
 */
public final class WaitChanges {
  private final ClassMapping mapping;
  private final StoredTypes stored;

  WaitChanges(ClassMapping mapping, StoredTypes stored) {
    this.mapping = mapping;
    this.stored = stored;
  }

  static boolean isWait(Class<?> type) {
    return type.isAnnotationPresent(CompiledWait.class);
  }

  /** Whether it is a wait, or the abstract class that declares a wait's variables. */
  static boolean isOfAWait(Class<?> type) {
    return isWait(type)
        || (type.getSuperclass() != null
            && type.getSuperclass().getName().equals(HiddenRun.WAIT_CLASS));
  }

  /**
   * The dictionary for the next version to start from. In it, whatever was stored at a dropped wait
   * reads as a wait without a name, which makes its run a cancelled one. So a deploy need not find
   * those runs, and a later wait of that name starts afresh.
   */
  public static TypeDictionary withoutDropped(CodecTable present, AcceptedLosses consent) {
    return without(present, consent.droppedWaits());
  }

  /**
   * A sentence for each dropped wait that the running code does not know, as after a typo. The last
   * deploy may be repeated.
   */
  public static List<String> obstaclesToDropping(
      CodecTable present, AcceptedLosses consent, LastDeploy last) {
    return consent.droppedWaits().stream()
        .filter(name -> !last.droppedWaits().contains(name))
        .filter(
            name ->
                present
                    .dictionary()
                    .namesReadAs(HiddenRun.WAIT_CLASS, without(present, Set.of(name)))
                    .isEmpty())
        .sorted()
        .map(
            "--drop-wait names %s, but the running code has no such wait. Correct the name, or leave the flag out if that wait has been dropped already."
                ::formatted)
        .toList();
  }

  private static TypeDictionary without(CodecTable present, Set<String> waits) {
    return present
        .dictionary()
        .withLayoutsReadAs(
            HiddenRun.WAIT_CLASS,
            storedName ->
                WaitName.ofClass(storedName).isPresent()
                    && Stream.of(storedName, present.classNamed(storedName).getName())
                        .flatMap(name -> WaitName.ofClass(name).stream())
                        .anyMatch(wait -> waits.contains(wait.toString())));
  }

  /** Such as {@code the variable hold at Reservation.card}. */
  static String describe(Class<?> wait, String fieldName) {
    return fieldName.equals(CompiledWait.ANSWER_FIELD)
        ? "the answer at " + nameOf(wait)
        : "the variable %s at %s".formatted(HiddenRun.nameOfVariable(fieldName), nameOf(wait));
  }

  /** A sentence for each stored wait that is dropped or renamed. */
  List<String> remarks() {
    List<String> remarks = new ArrayList<>();
    stored
        .classNames()
        .forEach(
            (name, type) -> {
              if (isWait(type) && mapping.isDroppedWait(name)) {
                remarks.add(
                    "Drops the wait %s, and cancels every run that is stored there."
                        .formatted(WaitName.ofClass(name).orElseThrow()));
              } else if (isWait(type)
                  && name.equals(type.getName())
                  && mapping.successor(type) instanceof Class<?> successor
                  && !name.equals(successor.getName())) {
                remarks.add(
                    "Sends the runs at %s to %s.".formatted(nameOf(type), nameOf(successor)));
              }
            });
    return remarks;
  }

  /** For runs that may still be stored under that name, which the wait has or once had. */
  Optional<String> obstacleToName(String storedName, Class<?> wait) {
    Class<?> next = mapping.next().classNamed(storedName);
    WaitName name = WaitName.ofClass(storedName).orElseThrow();
    if (mapping.isDroppedWait(storedName) || next == mapping.successor(wait)) {
      return Optional.empty();
    } else if (isWait(next) || mapping.successor(wait) != null) {
      return Optional.of(
          "Runs may still be stored at the wait %s, which is now %s. Keep its @RenamedWait, and give that name to no other wait.%s"
              .formatted(name, nameOf(wait), orDrop(name)));
    }
    return Optional.empty(); // The wait itself is gone, which is an obstacle of its own.
  }

  /** Empty if the runs at this stored wait can go on, or are dropped. */
  List<String> obstacles(Class<?> wait) {
    Class<?> successor = mapping.successor(wait);
    WaitName name = nameOf(wait);
    if (successor == null) {
      return List.of(
          "The wait %s is gone, but runs may be stored there. Keep it, or put @RenamedWait(from = \"%s\", to = ...) on %s.%s"
              .formatted(name, name.name(), name.run(), orDrop(name)));
    } else if (!isWait(successor)) {
      return List.of();
    } else if (!methodOf(wait).equals(methodOf(successor))) {
      return List.of(
          "The runs at the wait %s were stored by %s, and would go on in %s. Keep that call, and give the new one another name.%s"
              .formatted(name, methodOf(wait), methodOf(successor), orDrop(name)));
    }
    Map<String, Field> was = StoredClasses.fieldsOf(wait);
    List<String> obstacles = new ArrayList<>();
    StoredClasses.fieldsOf(successor)
        .forEach(
            (fieldName, now) ->
                obstacleToVariable(
                        wait, was.get(fieldName), DeclaredType.of(now, successor), fieldName)
                    .ifPresent(obstacle -> obstacles.add(obstacle + orDrop(name))));
    return obstacles;
  }

  /** The further obstacles that only the types which the compiler has inferred can show. */
  List<String> obstacles(
      Class<?> wait, Map<String, InferredType> old, Map<String, InferredType> next) {
    if (!obstacles(wait).isEmpty()) {
      return List.of();
    }
    String successor = mapping.successor(wait).getName();
    List<String> obstacles = new ArrayList<>();
    for (String field : StoredClasses.fieldsOf(wait).keySet()) {
      if (old.get(InferredType.keyOf(wait.getName(), field)) instanceof InferredType was
          && next.get(InferredType.keyOf(successor, field)) instanceof InferredType now) {
        obstacleBetween(was, now, describe(wait, field))
            .ifPresent(obstacle -> obstacles.add(obstacle + orDrop(nameOf(wait))));
      }
    }
    if (isWait(mapping.successor(wait))
        && old.get(InferredType.keyOf(wait.getName(), InferredType.EFFECTS))
            instanceof InferredType effects) {
      mapping.old().classes().stream()
          .filter(effect -> effects.names().contains(effect.getName()) && hasAnotherAnswer(effect))
          .forEach(
              effect ->
                  obstacles.add(
                      "The effect %s may be pending for the runs at %s, and its answer has another type now. Keep it, and add another effect.%s"
                          .formatted(effect.getSimpleName(), nameOf(wait), orDrop(nameOf(wait)))));
    }
    return obstacles;
  }

  private boolean hasAnotherAnswer(Class<?> effect) {
    return mapping.successor(effect) instanceof Class<?> successor
        && Effect.class.isAssignableFrom(successor)
        && !mapping
            .unchanged(DeclaredType.inside(effect).as(Effect.class))
            .equals(DeclaredType.inside(successor).as(Effect.class));
  }

  private Optional<String> obstacleBetween(InferredType was, InferredType now, String variable) {
    if (!was.mayFit(now, mapping::successorName)) {
      return Optional.of(
          "The code gave %s the type %s and now gives it %s, which does not fit what is stored. Keep its type, or make it a field with an initialiser. If its type holds both, take its value from a method that declares that type."
              .formatted(variable, was, now));
    }
    return was.mayBe().stream()
        .filter(now.mustNotBe()::contains)
        .findFirst()
        .map(
            trait ->
                "What is stored for %s may be %s, which the new code does not allow for. Keep its type, or make it a field with an initialiser."
                    .formatted(variable, trait));
  }

  /** Those that come from the variables which javac has folded. Empty for any other class. */
  List<String> obstaclesToConstants(Class<?> wait, Literals old, Literals next) {
    if (!isWait(wait)) {
      return List.of();
    }
    return old.overriddenBy(next, wait, mapping.successor(wait)).stream()
        .map(
            field ->
                "The new code has %s as a constant, which is copied to each use, so waiting runs would lose the value that they began with. Keep the value, and add another wait for new runs. To change it for waiting runs too, rename the variable.%s"
                    .formatted(describe(wait, field), orDrop(nameOf(wait))))
        .toList();
  }

  /**
   * Those that come from the values that kotlinc knows. They count only against the running
   * version, or no later edit of that method would pass.
   */
  List<String> obstaclesToNumbers(Class<?> wait, Literals old, Literals next) {
    if (!old.isKnown()
        || !obstacles(wait).isEmpty()
        || !obstaclesToConstants(wait, old, next).isEmpty()) {
      return List.of();
    }
    Class<?> successor = mapping.successor(wait);
    Map<String, Field> newFields = StoredClasses.fieldsOf(successor);
    List<String> obstacles = new ArrayList<>();
    for (String field : old.withFoldedTests(FoldedTests::mayDifferIn, next, wait, successor)) {
      obstacles.add(
          "The new code has another value for %s, which kotlinc tests as a constant, and other code after that wait, so waiting runs may take a branch that their value does not. Change the value in a deploy of its own, or take it from a function.%s"
              .formatted(describe(wait, field), orDrop(nameOf(wait))));
    }
    StoredClasses.fieldsOf(wait)
        .forEach(
            (name, field) -> {
              if (newFields.get(name) instanceof Field now
                  && now.getType().isPrimitive()
                  && now.getType() != field.getType()
                  && old.mayBeUnsigned(next, wait, successor, name)) {
                obstacles.add(
                    "What is stored for %s may be unsigned, and would be widened as a negative number. Keep its type.%s"
                        .formatted(describe(wait, name), orDrop(nameOf(wait))));
              }
            });
    return obstacles;
  }

  /** The few of those that count against an earlier version too. */
  List<String> obstaclesToEarlierNumbers(Class<?> wait, Literals earlier, Literals next) {
    if (!obstacles(wait).isEmpty()) {
      return List.of();
    }
    return earlier
        .withFoldedTests(FoldedTests::gainsATestIn, next, wait, mapping.successor(wait))
        .stream()
        .map(
            field ->
                "An earlier version stored another value for %s, which kotlinc tests as a constant, so waiting runs may take a branch that their value does not. Take the value from a function.%s"
                    .formatted(describe(wait, field), orDrop(nameOf(wait))))
        .toList();
  }

  /** {@code field} is null if the wait did not store it. */
  private Optional<String> obstacleToVariable(
      Class<?> wait, Field field, DeclaredType now, String fieldName) {
    if (field == null) {
      return Optional.of(
          "The new code needs %s, which was not stored there. Make it a field with an initialiser."
              .formatted(describe(wait, fieldName)));
    }
    DeclaredType was = DeclaredType.of(field, wait);
    if (fieldName.equals(CompiledWait.ANSWER_FIELD)) {
      DeclaredType answer = was.arguments().getFirst();
      return mapping.unchanged(answer).equals(now.arguments().getFirst())
          ? Optional.empty()
          : Optional.of(
              "The type of %s was %s and is now %s. Keep it, and give the new wait another name."
                  .formatted(describe(wait, fieldName), answer, now.arguments().getFirst()));
    }
    boolean isBoxedAsNarrower =
        was.raw().isPrimitive() && !now.raw().isPrimitive() && stored.mayBeNarrower(field, wait);
    return mapping.fits(was, now) && !isBoxedAsNarrower
        ? Optional.empty()
        : Optional.of(
            "The type of %s was %s and is now %s, which does not fit what is stored. Keep its type, or make it a field with an initialiser."
                .formatted(describe(wait, fieldName), was, now));
  }

  private static WaitName nameOf(Class<?> wait) {
    return WaitName.ofClass(wait.getName()).orElseThrow();
  }

  private static String methodOf(Class<?> wait) {
    return wait.getAnnotation(CompiledWait.class).method();
  }

  private static String orDrop(WaitName name) {
    return " To cancel those runs by force, deploy with --drop-wait %s.".formatted(name);
  }
}
