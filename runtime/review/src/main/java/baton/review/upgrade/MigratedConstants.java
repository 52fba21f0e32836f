package baton.review.upgrade;

import baton.Abort;
import baton.abi.codec.CompiledMigration;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.StoredClasses;
import baton.abi.values.Context;
import baton.steps.Limits;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs a class's migration on one of the old version's constants. Stored objects hold a constant by
 * its name, so they will get the new one, which must therefore be what the migration gives.
 */
final class MigratedConstants {
  private final ClassMapping mapping;
  private final ClassMigration change;
  private final Object was;
  private final Object now;

  /** The migration is that of the old constant's class, and {@code now} has that one's name. */
  MigratedConstants(ClassMapping mapping, ClassMigration change, Object was, Object now) {
    this.mapping = mapping;
    this.change = change;
    this.was = was;
    this.now = now;
  }

  /** Empty if the migration fails, or takes a part that the next version has no form for. */
  Optional<Object> result() {
    Context.current().meter.begin(Limits.DEFAULT);
    try {
      Object object = mapping.next().blankOf(change.successor);
      if (!change.isConstructor()) {
        restore(object);
      }
      String[] names = change.successor.getAnnotation(CompiledMigration.class).parameters();
      Object[] arguments =
          Stream.of(names).map(name -> name.isEmpty() ? null : valueOf(name)).toArray();
      StoredClasses.migrationOf(change.successor).invoke(object, arguments);
      return Optional.of(object);
    } catch (ReflectiveOperationException | RuntimeException | Abort failure) {
      return Optional.empty();
    }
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
    return change.keptAs.containsKey(oldName) && !isOfTheJdk(oldValueOf(oldName));
  }

  private Object valueOf(String oldName) {
    Object value = oldValueOf(oldName);
    if (isOfTheJdk(value)) {
      return value;
    } else if (borrows(oldName)) {
      return StoredClasses.read(
          StoredClasses.fieldsOf(change.successor).get(change.keptAs.get(oldName)), now);
    } else if (value instanceof Enum<?> constant
        && mapping.next().constantNamed(ConstantChanges.nameOf(constant)) instanceof Object heir) {
      return heir;
    }
    throw new IllegalArgumentException(oldName + " holds objects of the old version");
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
