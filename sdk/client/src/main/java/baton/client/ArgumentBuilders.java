package baton.client;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes an argument again by its class's builder, as a worker does. */
final class ArgumentBuilders {
  private ArgumentBuilders() {}

  /** The static method or the constructor that gives a new builder, and takes nothing. */
  static Optional<Executable> startOf(Class<?> type) {
    return Stream.<Executable>concat(
            Stream.of(type.getDeclaredMethods())
                .filter(each -> Modifier.isStatic(each.getModifiers()))
                .filter(
                    each ->
                        each.getReturnType() != type
                            && finishOf(each.getReturnType(), type).isPresent()),
            Stream.of(type.getDeclaredClasses())
                .filter(
                    each -> each.getName().endsWith("Builder") && finishOf(each, type).isPresent())
                .flatMap(each -> Stream.of(each.getDeclaredConstructors())))
        .filter(each -> each.getParameterCount() == 0)
        .findFirst();
  }

  /** Of the private fields that its builder takes. A worker needs that, or a parameter for each. */
  static long countFieldsWithoutSetters(Class<?> type) {
    Executable start = startOf(type).orElse(null);
    if (start == null) {
      return 0;
    }
    Class<?> builder =
        start instanceof Method method ? method.getReturnType() : start.getDeclaringClass();
    return ClientJson.fields(type).stream()
        .filter(field -> Modifier.isPrivate(field.getModifiers()))
        .filter(field -> setterOf(builder, field).isPresent())
        .filter(
            field ->
                methodsOf(field.getDeclaringClass())
                    .noneMatch(each -> each.getName().equalsIgnoreCase("set" + field.getName())))
        .count();
  }

  /** Throws {@link Remaking.Changed} if a field that the builder takes ends with another value. */
  static void rebuild(Class<?> type, Map<Field, Object> values)
      throws ReflectiveOperationException {
    Executable start = startOf(type).orElse(null);
    if (start == null) {
      return;
    }
    Object builder = call(start, null);
    Class<?> builderClass = builder.getClass();
    Map<Field, Object> given = new LinkedHashMap<>();
    for (Field field : values.keySet()) {
      Optional<Method> setter = setterOf(builderClass, field);
      if (setter.isPresent()) {
        given.put(field, Remaking.contentsOf(values.get(field)));
        Object next = call(setter.get(), builder, values.get(field));
        builder = builderClass.isInstance(next) ? next : builder;
      }
    }
    Object made = call(finishOf(builderClass, type).orElseThrow(), builder);
    for (Map.Entry<Field, Object> each : given.entrySet()) {
      Remaking.requireKept(each.getKey(), made, each.getValue());
    }
  }

  private static Optional<Method> setterOf(Class<?> builder, Field field) {
    return methodsOf(builder)
        .filter(each -> each.getParameterCount() == 1)
        .filter(each -> ParameterTypes.takesAsItIs(each.getParameterTypes()[0], field.getType()))
        .filter(each -> each.getName().matches("(?i)(set|with)?" + Pattern.quote(field.getName())))
        .min(Comparator.comparing(each -> each.getParameterTypes()[0] == Object.class));
  }

  private static Optional<Method> finishOf(Class<?> builder, Class<?> type) {
    return methodsOf(builder)
        .filter(each -> each.getParameterCount() == 0 && each.getReturnType() == type)
        .filter(each -> each.getName().matches("build|create"))
        .findFirst();
  }

  private static Stream<Method> methodsOf(Class<?> builder) {
    return Stream.concat(Stream.of(builder.getDeclaredMethods()), Stream.of(builder.getMethods()));
  }

  private static Object call(Executable code, Object receiver, Object... arguments)
      throws ReflectiveOperationException {
    code.setAccessible(true);
    return code instanceof Constructor<?> constructor
        ? constructor.newInstance(arguments)
        : ((Method) code).invoke(receiver, arguments);
  }
}
