package baton.steps.calls;

import baton.abi.JdkNames;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Names in one reply's details the classes of the parts whose declared type is open. Such a type,
 * as Object or Number, does not say what a value's JSON stands for.
 */
public final class ClassDetails {
  /** The more specific come first. */
  // An array, since a list would allocate an iterator for each part of a result.
  private static final Class<?>[] INTERFACES = {
    List.class,
    SortedSet.class,
    Set.class,
    Deque.class,
    Queue.class,
    Collection.class,
    SortedMap.class,
    Map.class,
    Charset.class,
    Map.Entry.class
  };

  private final Supplier<String> pointer;
  private final BiConsumer<String, String> details;
  private final Map<String, Class<?>> usualClasses = new HashMap<>();
  private boolean hasBegun;
  private boolean isWithinOptional;

  /**
   * @param pointer gives the place of the part that is being written
   * @param details takes the name and the value of each detail
   */
  public ClassDetails(Supplier<String> pointer, BiConsumer<String, String> details) {
    this.pointer = pointer;
    this.details = details;
  }

  public static boolean isOpen(Class<?> type) {
    return type == Object.class
        || (type.getClassLoader() == null
            && Modifier.isAbstract(type.getModifiers())
            && !type.isPrimitive()
            && JsonKind.of(type, false) == JsonKind.OTHER
            && type != Charset.class
            && type != Map.Entry.class);
  }

  /** A collection goes by its interface, since its class may depend on where it has been. */
  public static Class<?> classOf(Object value) {
    for (Class<?> each : INTERFACES) {
      if (each.isInstance(value)) {
        return each;
      }
    }
    return value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
  }

  public void noteValue(Object value) {
    begin();
    if (isOptional(value)) {
      // An optional has the place of what it holds, so several within each other are unknown.
      boolean holdsAnother = isOptional(Optionals.valueIn(value));
      if (!isWithinOptional) {
        details.accept("optional:" + pointer.get(), holdsAnother ? null : nameOf(value));
      }
      isWithinOptional = holdsAnother;
    } else if (!(value instanceof String) && !isUsual(value)) {
      details.accept("class:" + pointer.get(), nameOf(value));
    }
  }

  /** The first class that is written in each form stands for all later parts of that form. */
  private boolean isUsual(Object value) {
    String form =
        switch (value) {
          case Integer _, Long _ -> "integer";
          case Double number when Double.isFinite(number) -> "fraction";
          case BigDecimal number when number.scale() > 0 -> "fraction";
          case Boolean _ -> "boolean";
          case List<?> _ -> "array";
          default -> null;
        };
    if (form != null && usualClasses.putIfAbsent(form, classOf(value)) == null) {
      details.accept("class:" + form, nameOf(value));
    }
    return form != null && usualClasses.get(form) == classOf(value);
  }

  /** The class of a map's keys, if they are written as names. It is null if they have several. */
  public void noteKeys(Collection<?> keys) {
    begin();
    Set<String> names = new HashSet<>();
    for (Object key : keys) {
      names.add(key == null ? null : nameOf(key));
    }
    if (!names.isEmpty() && !names.equals(Set.of(String.class.getName()))) {
      details.accept("keys:" + pointer.get(), names.size() == 1 ? names.iterator().next() : null);
    }
  }

  /** Strings are the usual parts, so one detail stands for all of them. */
  private void begin() {
    if (!hasBegun) {
      hasBegun = true;
      details.accept("class:*", String.class.getName());
    }
  }

  private static boolean isOptional(Object value) {
    return value != null && JsonKind.of(value.getClass(), false) == JsonKind.OPTIONAL;
  }

  private static String nameOf(Object value) {
    return JdkNames.nameForPeople(classOf(value));
  }
}
