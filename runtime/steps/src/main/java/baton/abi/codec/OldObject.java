package baton.abi.codec;

import baton.Entity;
import baton.abi.journal.MarkWord;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
  private final Map<String, Object> values;

  /** The name of the frozen object that this is or lies in, or zero. */
  private final long frozenName;

  /** The fields that the migration leaves alone until it has ended. */
  private Predicate<String> isHidden = _ -> false;

  private Runnable afterSharedPart;
  private String readTooEarly;

  OldObject(ReplacedCodec layout, Object object, Map<String, Object> values, long frozenName) {
    this.layout = layout;
    this.object = object;
    this.values = values;
    this.frozenName = frozenName;
    // In a cycle, another object's migration may look at this one first.
    restore(_ -> true);
  }

  public Object object() {
    return object;
  }

  public boolean maySearchCollections() {
    return layout.migration.searches();
  }

  /** A field that its migration may read, and that the later migration of a holder fills. */
  public Optional<String> fieldReadTooEarly() {
    return Optional.ofNullable(readTooEarly);
  }

  /** Those objects hold this one, and so are migrated after it. */
  void noteHolders(Set<ReplacedCodec> holders, Predicate<String> isBatonsField) {
    for (String field : layout.migration.readOfOthers()) {
      if (!isBatonsField.test(field.substring(field.indexOf(' ') + 1))
          && holders.stream().anyMatch(holder -> holder.unfilled.contains(field))) {
        readTooEarly = field.replace(' ', '.');
      }
    }
  }

  /** Runs the migration, during which the fields that pass the test are empty. */
  public void migrate(Predicate<String> isHidden, Runnable afterSharedPart)
      throws InvocationTargetException {
    this.afterSharedPart = afterSharedPart;
    this.isHidden = isHidden;
    for (Field field : layout.kept.values()) {
      if (!isPreset(field)) {
        MigratingCodec.set(object, field, emptyValueOf(field.getType()));
      }
    }
    String[] names = layout.migration.parameters();
    Class<?>[] types = layout.method.getParameterTypes();
    Object[] arguments = new Object[names.length];
    for (int i = 0; i < names.length; i++) {
      arguments[i] =
          i == 0 && object instanceof Entity entity ? entity.key() : valueOf(names[i], types[i]);
    }
    try {
      layout.method.invoke(object, arguments);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Whether the field has its stored value from the start, so that its initialiser is skipped. */
  public boolean isPreset(String fieldName) {
    return layout.kept.values().stream()
        .anyMatch(field -> field.getName().equals(fieldName) && isPreset(field));
  }

  private boolean isPreset(Field field) {
    return !layout.isPassed(field) && !layout.isWithheld(field) && !isHidden.test(field.getName());
  }

  /** Comes between the two parts of a {@link CompiledMigration}. */
  public void beginBody() {
    afterSharedPart.run();
    restore(field -> !layout.isPassed(field) && !isHidden.test(field.getName()));
  }

  /**
   * Gives the hidden fields back. If the object is frozen, what the migration has made must be too,
   * under names that all the object's copies agree on.
   */
  public void finish(ObjLongConsumer<Object> freezing) {
    restore(field -> isHidden.test(field.getName()));
    if (frozenName != 0) {
      long name = MarkWord.name(frozenName, layout.storedTag);
      StoredClasses.fieldsOf(layout.type)
          .forEach(
              (key, field) ->
                  freezing.accept(
                      StoredClasses.read(field, object),
                      MarkWord.name(name, Constants.nameOf(key))));
    }
  }

  private void restore(Predicate<Field> isRestored) {
    layout.kept.forEach(
        (name, field) -> {
          if (isRestored.test(field)) {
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
