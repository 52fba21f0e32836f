package baton.client;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Finds the constructors and factories by which a worker may make a plain class. */
final class Makers {
  /** Kotlin adds a hyphen and a hash if the function takes a value class. */
  private static final String FACTORY = "(of|valueOf|create|from)(-.+)?";

  private static final String COMPANION = "Companion";

  private Makers() {}

  /** Empty if a worker would use its builder. */
  static List<Executable> of(Class<?> type) {
    List<Executable> visible =
        Stream.<Executable>concat(
                Stream.of(type.getDeclaredConstructors()),
                factoriesIn(type, type).filter(each -> Modifier.isStatic(each.getModifiers())))
            .filter(each -> !Modifier.isPrivate(each.getModifiers()) && !each.isSynthetic())
            .toList();
    List<Executable> published =
        visible.stream().filter(each -> Modifier.isPublic(each.getModifiers())).toList();
    int parameterCount = visible.stream().mapToInt(Executable::getParameterCount).sum();
    if ((published.isEmpty() && ArgumentBuilders.startOf(type).isPresent())
        || ArgumentBuilders.countFieldsWithoutSetters(type) > parameterCount) {
      return List.of();
    } else if (published.stream().allMatch(Method.class::isInstance)
        && published.stream().anyMatch(each -> mayNameOnlyFields(each, type))) {
      return published;
    }
    return visible.isEmpty() ? ofKotlin(type) : visible;
  }

  /** A worker prefers a constructor to a factory whose parameter is named after no field. */
  private static boolean mayNameOnlyFields(Executable factory, Class<?> type) {
    List<String> fields = ClientJson.fields(type).stream().map(Field::getName).toList();
    return ParameterNames.of(factory).stream()
        .allMatch(name -> fields.contains(name) || name.matches("arg\\d+"));
  }

  /** Null for a static factory, and else Kotlin's companion object. */
  static Object receiverOf(Method factory) throws ReflectiveOperationException {
    if (Modifier.isStatic(factory.getModifiers())) {
      return null;
    }
    Field companion = factory.getReturnType().getDeclaredField(COMPANION);
    companion.setAccessible(true);
    return companion.get(null);
  }

  private static List<Executable> ofKotlin(Class<?> type) {
    List<Executable> ofCompanion =
        Stream.of(type.getDeclaredFields())
            .filter(field -> field.getName().equals(COMPANION))
            .<Executable>flatMap(field -> factoriesIn(field.getType(), type))
            .toList();
    return ofCompanion.isEmpty()
        ? Stream.<Executable>of(type.getDeclaredConstructors()).filter(Makers::hasBridge).toList()
        : ofCompanion;
  }

  /** Kotlin makes a constructor that takes a value class private, and adds one with a marker. */
  private static boolean hasBridge(Executable constructor) {
    int count = constructor.getParameterCount();
    for (Constructor<?> other : constructor.getDeclaringClass().getDeclaredConstructors()) {
      if (other.isSynthetic()
          && other.getParameterCount() == count + 1
          && Arrays.equals(
              other.getParameterTypes(), 0, count, constructor.getParameterTypes(), 0, count)) {
        return true;
      }
    }
    return false;
  }

  private static Stream<Method> factoriesIn(Class<?> owner, Class<?> type) {
    return Stream.of(owner.getDeclaredMethods())
        .filter(each -> each.getReturnType() == type && each.getName().matches(FACTORY));
  }
}
