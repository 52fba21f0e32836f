package baton.review.upgrade;

import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import kotlin.metadata.ClassKind;

/**
 * Compares what Kotlin's types say beyond the JVM's: which value class a bare value belongs to,
 * where null may be, and which collections can change. Only the present version is compared with
 * the next, since what fitted each deploy's types in turn fits the last.
 */
record KotlinChanges(ClassMapping mapping, KotlinClasses old, KotlinClasses next) {
  /** For the stored objects of a class that has a successor. */
  List<String> obstacles(Class<?> type, AcceptedLosses consent) {
    Class<?> successor = mapping.successor(type);
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(successor);
    List<String> obstacles = new ArrayList<>();
    StoredClasses.fieldsOf(type)
        .forEach(
            (name, was) -> {
              // A type that does not fit on the JVM is an obstacle already.
              if (newFields.get(name) instanceof Field now
                  && mapping.fits(DeclaredType.of(was, type), DeclaredType.of(now, successor))) {
                obstacleTo(was, now, DeployChanges.nameFor(type, name), consent)
                    .ifPresent(obstacles::add);
              }
            });
    for (Class<?> each = type; StoredClasses.isOwn(each); each = each.getSuperclass()) {
      if (mapping.successor(each) instanceof Class<?> heir) {
        obstacleInSuperclass(each, heir).ifPresent(obstacles::add);
      }
    }
    return obstacles;
  }

  private Optional<String> obstacleTo(
      Field oldField, Field newField, String name, AcceptedLosses consent) {
    KotlinType was = old.typeOf(oldField);
    KotlinType now = next.typeOf(newField);
    if (!keepsValueClasses(oldField, newField)
        || was.isMoreReadOnlyThan(now)
        || (hidesArguments(oldField) && differ(was, now))) {
      return Optional.of(Upgrade.describeMisfit(name, was, now));
    } else if (consent.leftEmpty().contains(name)) {
      return Optional.empty();
    }
    List<KotlinType> oldLayers = old.layersOf(oldField);
    List<KotlinType> newLayers = next.layersOf(newField);
    return IntStream.range(0, oldLayers.size())
        .filter(i -> oldLayers.get(i).hasMoreNullsThan(newLayers.get(i)))
        .mapToObj(
            i ->
                "The type of %s was %s and is now %s, which does not fit a stored null. Keep it nullable. If none is stored, deploy with --leave-empty %1$s."
                    .formatted(name, oldLayers.get(i), newLayers.get(i)))
        .findFirst();
  }

  /** The arguments that a class gives to its superclass are the types of inherited fields. */
  private Optional<String> obstacleInSuperclass(Class<?> type, Class<?> successor) {
    KotlinType was = old.superclassOf(type).orElse(KotlinType.UNDECLARED);
    return next.superclassOf(successor)
        .filter(now -> isSameClass(was.name(), now.name()))
        .filter(now -> was.hasMoreNullsThan(now) || was.isMoreReadOnlyThan(now))
        .map(now -> Upgrade.describeNewSuperclass(type, was, now));
  }

  /** Either version may say so, since a jar of 0.2 says nothing. */
  boolean declares(Class<?> type, ClassKind kind) {
    return old.is(type, kind) || next.is(type, kind);
  }

  /** Whether the bare value in the one field means the same in the other. */
  boolean keepsValueClasses(Field oldField, Field newField) {
    List<KotlinType> was = old.layersOf(oldField);
    List<KotlinType> now = next.layersOf(newField);
    return was.size() == now.size()
        && IntStream.range(0, was.size() - 1)
            .allMatch(i -> isSameClass(was.get(i).name(), now.get(i).name()));
  }

  /** The JVM knows no type arguments of a delegate, or of a value class that is not boxed. */
  private boolean hidesArguments(Field field) {
    return old.typeOf(field).isDelegate() || old.layersOf(field).size() > 1;
  }

  private boolean differ(KotlinType oldType, KotlinType newType) {
    return oldType.anyPair(
        newType, (was, now) -> !now.isAny() && !isSameClass(was.name(), now.name()));
  }

  private boolean isSameClass(String oldName, String newName) {
    return mapping.successorName(oldName).equals(newName);
  }
}
