package baton.review.upgrade;

import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import kotlin.metadata.ClassKind;

/**
 * Compares what Kotlin's types say beyond the JVM's: which value class a bare value belongs to,
 * where null may be, and which collections can change. Only the present version is compared with
 * the next, since what fitted each deploy's types in turn fits the last.
 */
record KotlinChanges(ClassMapping mapping, KotlinClasses old, KotlinClasses next) {
  /** For what the stored objects of a class inherit. It must have a successor. */
  List<String> obstacles(Class<?> type) {
    List<String> obstacles = new ArrayList<>();
    for (Class<?> each = type; StoredClasses.isOwn(each); each = each.getSuperclass()) {
      if (mapping.successor(each) instanceof Class<?> heir) {
        obstacleInSuperclass(each, heir).ifPresent(obstacles::add);
      }
    }
    return obstacles;
  }

  /** Whether the values of one field fit the other by Kotlin's rules, if they do by the JVM's. */
  boolean fits(Field oldField, Field newField) {
    KotlinType was = old.typeOf(oldField);
    KotlinType now = next.typeOf(newField);
    List<KotlinType> oldLayers = old.layersOf(oldField);
    List<KotlinType> newLayers = next.layersOf(newField);
    return keepsValueClasses(oldField, newField)
        && !was.isMoreReadOnlyThan(now)
        && !(hidesArguments(oldField) && differ(was, now))
        && IntStream.range(0, oldLayers.size())
            .noneMatch(i -> oldLayers.get(i).hasMoreNullsThan(newLayers.get(i)));
  }

  /** If a value class has the same name as before, it is its bare value that has changed. */
  String describeMisfit(String name, Field was, Field now) {
    return old.typeOf(was).toString().equals(next.typeOf(now).toString())
        ? Upgrade.describeMisfit(name, old.layersOf(was).getLast(), next.layersOf(now).getLast())
        : Upgrade.describeMisfit(name, old.typeOf(was), next.typeOf(now));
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
