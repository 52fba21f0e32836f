package baton.abi.codec;

import baton.Entity;
import baton.abi.journal.MarkWord;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * One object that awaits its migration: its old fields, and the blank object of the present class
 * that all references lead to. The migration fills that one, so sharing and cycles survive.
 */
public final class OldObject {
  final ReplacedCodec layout;
  private final Object object;

  /** By name. A field that was added later, with no initialiser, has no entry. */
  final Map<String, Object> values;

  /**
   * What the names of its new parts are made from. Zero unless it is or lies in a frozen object.
   */
  private long frozenName;

  OldObject(ReplacedCodec layout, Object object, Map<String, Object> values, long frozenOwner) {
    this.layout = layout;
    this.object = object;
    this.values = values;
    // Jars of 0.4.0 keep this name, though it differs between copies with different layouts.
    frozenName = frozenOwner == 0 ? 0 : MarkWord.name(frozenOwner, layout.storedTag);
  }

  boolean isFrozen() {
    return frozenName != 0;
  }

  /** Its version sets the parts that this migration makes apart from those of earlier ones. */
  void name(long name) {
    frozenName = MarkWord.name(name, StoredClasses.versionOf(layout.type));
  }

  public Object object() {
    return object;
  }

  public boolean isMadeAnew() {
    return layout.migration.source().equals(CompiledMigration.CONSTRUCTOR);
  }

  /** Runs the migration, during which the fields that pass the test are empty. */
  public void migrate(Predicate<String> isHidden) throws InvocationTargetException {
    restore(isHidden.negate());
    String[] names = layout.migration.parameters();
    Class<?>[] types = layout.method.getParameterTypes();
    Object[] arguments = new Object[names.length];
    for (int i = 0; i < names.length; i++) {
      arguments[i] =
          i == 0 && isMadeAnew() && object instanceof Entity entity
              ? entity.key()
              : valueOf(names[i], types[i]);
    }
    try {
      layout.method.invoke(object, arguments);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Gives the hidden fields back. If the object is frozen, what the migration has made must be too,
   * under names that all the object's copies agree on.
   */
  public void finish(Predicate<String> isHidden, ObjLongConsumer<Object> freezing) {
    restore(isHidden);
    if (frozenName != 0) {
      StoredClasses.fieldsOf(layout.type)
          .forEach(
              (key, field) ->
                  freezing.accept(
                      StoredClasses.read(field, object),
                      MarkWord.name(frozenName, Constants.nameOf(key))));
    }
  }

  private void restore(Predicate<String> isRestored) {
    layout.kept.forEach(
        (name, field) -> {
          if (isRestored.test(field.getName())) {
            MigratingCodec.set(object, field, valueOf(name, field.getType()));
          }
        });
  }

  private Object valueOf(String name, Class<?> type) {
    return values.containsKey(name) ? values.get(name) : emptyValueOf(type);
  }

  static Object emptyValueOf(Class<?> type) {
    return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
  }
}
