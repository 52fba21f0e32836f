package baton.steps.codec;

import baton.Renamed;
import baton.steps.journal.Marks;
import baton.steps.journal.Tracked;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds what the application's statics hold. Every worker shares those objects among its entities,
 * so they are frozen, and are written by name: the field's, and a number for what lies beneath it.
 */
final class Constants {
  private final KindTable kinds;
  private final StaticContents contents;

  private Constants(KindTable kinds) {
    this.kinds = kinds;
    contents = new StaticContents(kinds);
  }

  static void register(KindTable kinds, List<Class<?>> classes) {
    Constants constants = new Constants(kinds);
    List<Field> statics = classes.stream().flatMap(type -> staticsOf(type).stream()).toList();
    for (Field field : statics) {
      if (field.isEnumConstant() || isSingleton(field)) {
        kinds.addConstant(StoredClasses.read(field, null), namesOf(field));
      }
    }
    statics.forEach(constants::add);
  }

  /**
   * Whether a class keeps an instance of its own there, such as an empty list. That is stored under
   * this field's name, and not under that of some other constant which holds it, and which may come
   * and go.
   */
  private static boolean isSingleton(Field field) {
    return StoredClasses.read(field, null) instanceof Tracked value
        && !(value instanceof Enum)
        && value.getClass().getName().startsWith(field.getDeclaringClass().getName());
  }

  private void add(Field field) {
    Object value = StoredClasses.read(field, null);
    if (!field.isEnumConstant()) {
      addBeneath(value, namesOf(field), isSingleton(field));
      return;
    }
    Marks.set(value, nameOf(namesOf(field).getFirst()));
    for (Map.Entry<String, Field> member : StoredClasses.fieldsOf(value.getClass()).entrySet()) {
      addBeneath(
          StoredClasses.read(member.getValue(), value),
          suffixed(namesOf(field), "." + member.getKey()),
          false);
    }
  }

  private void addBeneath(Object root, List<String> names, boolean isRootNamed) {
    List<Object> found = contents.beneath(root);
    if (!isRootNamed
        && root != null
        && kinds.constantFor(root) != null
        && (found.isEmpty() || found.getFirst() != root)) {
      kinds.addConstant(root, names);
    }
    for (int i = 0; i < found.size(); i++) {
      List<String> own = found.get(i) == root ? names : suffixed(names, "#" + i);
      Marks.set(found.get(i), nameOf(own.getFirst()));
      if (!isRootNamed || found.get(i) != root) {
        kinds.addConstant(found.get(i), own);
      }
    }
  }

  private static long nameOf(String name) {
    long digest = 0;
    for (int i = 0; i < name.length(); i++) {
      digest = Marks.name(digest, name.charAt(i));
    }
    return digest;
  }

  private static List<Field> staticsOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(field -> StoredClasses.isVisible(field) && !field.getType().isPrimitive())
        .sorted(Comparator.comparing(Field::getName))
        .toList();
  }

  private static List<String> namesOf(Field field) {
    List<String> names = new ArrayList<>();
    for (String owner : StoredClasses.namesOf(field.getDeclaringClass())) {
      names.add(owner + "." + field.getName());
      StoredClasses.oldNames(field.getAnnotation(Renamed.class))
          .forEach(old -> names.add(owner + "." + old));
    }
    return names;
  }

  private static List<String> suffixed(List<String> names, String suffix) {
    return names.stream().map(name -> name + suffix).toList();
  }
}
