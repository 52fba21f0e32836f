package baton.review.upgrade;

import baton.Abort;
import baton.abi.codec.CompiledMigration;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.StoredClasses;
import baton.abi.values.Context;
import baton.steps.Limits;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Runs a class's migration on one of the old version's constants. Stored objects hold a constant by
 * its name, so they will get the new one, which must therefore be what the migration gives.
 */
final class MigratedConstants {
  private final KotlinChanges kotlin;
  private final ClassMapping mapping;
  private final ClassMigration change;
  private final Object was;
  private final Object now;

  /** The objects that are being copied, so that a cycle ends. */
  private final Set<Object> enclosing = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The migration is that of the old constant's class, and {@code now} has that one's name. It is
   * null for a part of a constant.
   */
  MigratedConstants(KotlinChanges kotlin, ClassMigration change, Object was, Object now) {
    this.kotlin = kotlin;
    mapping = kotlin.mapping();
    this.change = change;
    this.was = was;
    this.now = now;
  }

  /** Empty if the migration fails, or takes a part that the next version has no form for. */
  Optional<Object> result() {
    Context.current().meter.begin(Limits.DEFAULT);
    try {
      return Optional.of(migrated());
    } catch (ReflectiveOperationException | RuntimeException | Abort failure) {
      return Optional.empty();
    }
  }

  private Object migrated() throws ReflectiveOperationException {
    Object object = mapping.next().blankOf(change.successor);
    if (!change.isConstructor()) {
      restore(object);
    }
    if (change.exists()) {
      List<Object> arguments = new ArrayList<>();
      for (String name : change.successor.getAnnotation(CompiledMigration.class).parameters()) {
        arguments.add(name.isEmpty() ? null : valueOf(name));
      }
      StoredClasses.migrationOf(change.successor).invoke(object, arguments.toArray());
    }
    return object;
  }

  private void restore(Object object) throws ReflectiveOperationException {
    Map<String, Field> added = StoredClasses.fieldsOf(change.successor);
    for (Map.Entry<String, String> kept : change.keptAs.entrySet()) {
      added.remove(kept.getValue()).set(object, valueOf(kept.getKey()));
    }
    for (Field field : added.values()) {
      if (field.getAnnotation(HasInitialiser.class) instanceof HasInitialiser mark) {
        Method initialiser = field.getDeclaringClass().getDeclaredMethod(mark.method());
        initialiser.setAccessible(true);
        field.set(object, initialiser.invoke(null));
      }
    }
  }

  /** Whether the new constant's value stands in for an old field's, which it must then be like. */
  boolean borrows(String oldName) {
    return now != null && change.keptAs.containsKey(oldName) && !isOfTheJdk(oldValueOf(oldName));
  }

  private Object valueOf(String oldName) throws ReflectiveOperationException {
    return borrows(oldName)
        ? StoredClasses.read(
            StoredClasses.fieldsOf(change.successor).get(change.keptAs.get(oldName)), now)
        : copyOf(oldValueOf(oldName));
  }

  /** As the next version would read it. An array is copied, since a migration may change it. */
  private Object copyOf(Object value) throws ReflectiveOperationException {
    if (value != null && value.getClass().isArray()) {
      Object copy =
          Array.newInstance(
              mapping.successor(value.getClass()).componentType(), Array.getLength(value));
      for (int i = 0; i < Array.getLength(value); i++) {
        Array.set(copy, i, copyOf(Array.get(value, i)));
      }
      return copy;
    } else if (isOfTheJdk(value)) {
      return value;
    } else if (value instanceof Enum<?> constant) {
      return Objects.requireNonNull(mapping.next().constantNamed(ConstantChanges.nameOf(constant)));
    } else if (!enclosing.add(value)) {
      throw new IllegalArgumentException("the constant has a cycle");
    }
    Object copy = copyOfComposite(value);
    enclosing.remove(value);
    return copy;
  }

  private Object copyOfComposite(Object value) throws ReflectiveOperationException {
    Class<?> type = value.getClass();
    if (StoredClasses.isOwn(type) && StoredClasses.standInBeneath(type) == null) {
      MigratedConstants part =
          new MigratedConstants(kotlin, new ClassMigration(type, kotlin), value, null);
      part.enclosing.addAll(enclosing);
      return part.migrated();
    } else if (value instanceof Optional<?> optional) {
      return Optional.of(copyOf(optional.orElseThrow()));
    } else if (value instanceof Map<?, ?> map) {
      Map<Object, Object> copy = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        copy.put(copyOf(entry.getKey()), copyOf(entry.getValue()));
      }
      return copy;
    }
    Collection<Object> copy = value instanceof Set ? new LinkedHashSet<>() : new ArrayList<>();
    for (Object element : (Collection<?>) value) {
      copy.add(copyOf(element));
    }
    return copy;
  }

  private Object oldValueOf(String name) {
    return StoredClasses.read(change.oldFields.get(name), was);
  }

  /** Both versions share the classes of such a value, and of all that it holds. */
  private static boolean isOfTheJdk(Object value) {
    return switch (value) {
      case null -> true;
      case Object own when StoredClasses.isOwn(own.getClass()) -> false;
      case Collection<?> collection -> collection.stream().allMatch(MigratedConstants::isOfTheJdk);
      case Map<?, ?> map -> isOfTheJdk(map.keySet()) && isOfTheJdk(map.values());
      case Optional<?> optional -> isOfTheJdk(optional.orElse(null));
      case Object[] array ->
          !StoredClasses.isOwn(array.getClass().componentType())
              && Stream.of(array).allMatch(MigratedConstants::isOfTheJdk);
      default -> true;
    };
  }
}
