package baton.client;

import baton.Entity;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the constant that a plain object in a result stands for, as one of Kotlin's objects. */
final class ResultConstants {
  private static final Pattern READ_ONLY =
      Pattern.compile("Immutable|Unmodifiable|Empty|Singleton");
  private static final Pattern CHANGING_SCALARS =
      Pattern.compile("Date|BitSet|StringBuilder|StringBuffer|Atomic.*");

  private ResultConstants() {}

  /**
   * The constant with the object's fields, or else the object. If nobody else can construct one,
   * callers tell the constants apart with {@code ==}. An object that may be new and can change is
   * never replaced, since two results would then share their changes.
   */
  static Object constantLike(Object made) throws IllegalAccessException {
    Class<?> type = made.getClass();
    if (!Stream.of(type.getDeclaredConstructors())
        .allMatch(each -> each.isSynthetic() || Modifier.isPrivate(each.getModifiers()))) {
      return made;
    }
    Object found = made;
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && field.getType() == type) {
        field.setAccessible(true);
        Object constant = field.get(null);
        if (constant != found
            && Remaking.areAlike(made, constant)
            && (field.getName().equals("INSTANCE") || !canChange(constant) || !hasFactory(type))) {
          if (found != made && !found.equals(constant)) {
            throw new IllegalArgumentException("several constants of " + type + " have its fields");
          }
          found = constant;
        }
      }
    }
    return found;
  }

  /** Whether a method that may call a private constructor may also return the new object. */
  private static boolean hasFactory(Class<?> type) {
    return Stream.concat(Stream.of(type.getNestMembers()), Stream.of(type.getDeclaredClasses()))
        .flatMap(each -> Stream.of(each.getDeclaredMethods()))
        .map(Method::getReturnType)
        .anyMatch(result -> !ClientJson.isJdk(result) && result.isAssignableFrom(type));
  }

  private static boolean canChange(Object value) throws IllegalAccessException {
    List<Object> parts = new ArrayList<>();
    if (value == null || value instanceof Enum || value instanceof Entity) {
      return false;
    } else if (value instanceof Optional<?> optional) {
      return canChange(optional.orElse(null));
    } else if (value instanceof Collection || value instanceof Map || value.getClass().isArray()) {
      if (!READ_ONLY.matcher(value.getClass().getName()).find()) {
        return true;
      }
      parts.addAll(value instanceof Map<?, ?> map ? map.values() : ClientJson.elements(value));
    } else if (ClientJson.isJdk(value.getClass())) {
      return CHANGING_SCALARS.matcher(value.getClass().getSimpleName()).matches();
    } else {
      for (Field field : ClientJson.fields(value.getClass())) {
        if (Modifier.isTransient(field.getModifiers())) {
          continue;
        } else if (!Modifier.isFinal(field.getModifiers())) {
          return true;
        }
        parts.add(field.get(value));
      }
    }
    for (Object part : parts) {
      if (canChange(part)) {
        return true;
      }
    }
    return false;
  }
}
