package baton.abi.codec;

import baton.Migration;
import baton.Renamed;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The names and fields under which the application's classes are stored, found by reflection. */
public final class StoredClasses {
  private StoredClasses() {}

  /** Whether it is the application's, and neither the JDK's nor a stand-in. */
  public static boolean isOwn(Class<?> type) {
    return !type.isArray()
        && !type.getModule().isNamed()
        && !type.getName().startsWith("baton.abi.")
        && !type.getName().startsWith("baton.steps.");
  }

  /** The stand-in that one of the application's classes extends, or null. */
  public static Class<?> standInBeneath(Class<?> type) {
    Class<?> base = type;
    while (!base.isInterface() && BuiltInCodecs.baseTagOf(base) != 0 && isOwn(base)) {
      base = base.getSuperclass();
    }
    return base == type ? null : base;
  }

  /**
   * The application's instance fields in the order they are written, by the names they are stored
   * under. A field that hides another has its class's name in front.
   */
  public static Map<String, Field> fieldsOf(Class<?> type) {
    if (type == null || !isOwn(type)) {
      return new LinkedHashMap<>();
    }
    Map<String, Field> fields = fieldsOf(type.getSuperclass());
    Field[] declared = type.getDeclaredFields();
    Arrays.sort(declared, Comparator.comparing(Field::getName));
    for (Field field : declared) {
      if (!Modifier.isStatic(field.getModifiers()) && !field.getName().startsWith("baton$")) {
        field.setAccessible(true);
        String prefix = fields.containsKey(field.getName()) ? type.getSimpleName() + "." : "";
        fields.put(prefix + field.getName(), field);
      }
    }
    return fields;
  }

  /** The same fields, under the names that they had in earlier versions too. */
  public static Map<String, Field> fieldsByAnyName(Class<?> type) {
    Map<String, Field> fields = new HashMap<>();
    Map<String, Field> named = fieldsOf(type);
    for (Field field : named.values()) {
      oldNames(field.getAnnotation(Renamed.class)).forEach(name -> fields.put(name, field));
    }
    fields.putAll(named);
    return fields;
  }

  /** Whether code can get at what a static holds. A compiler keeps its own arrays to itself. */
  public static boolean isVisible(Field field) {
    return !field.isSynthetic() || !field.getType().isArray();
  }

  public static List<String> oldNames(Renamed annotation) {
    return annotation == null ? List.of() : List.of(annotation.value());
  }

  /** A class's name, and then those that it had before. */
  public static List<String> namesOf(Class<?> type) {
    List<String> names = new ArrayList<>(List.of(type.getName()));
    names.addAll(oldNames(type.getDeclaredAnnotation(Renamed.class)));
    return names;
  }

  /** The number of its latest migration, or 1. The compiler copies a constructor's to the class. */
  public static int versionOf(Class<?> type) {
    return type.getDeclaredAnnotation(Migration.class) instanceof Migration latest
        ? latest.value()
        : 1;
  }

  /** The method of a class that has a {@link CompiledMigration}. */
  public static Method migrationOf(Class<?> type) {
    Method method =
        Arrays.stream(type.getDeclaredMethods())
            .filter(each -> each.getName().equals(CompiledMigration.METHOD))
            .findAny()
            .orElseThrow();
    method.setAccessible(true);
    return method;
  }

  public static Object read(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
