package baton.server.http.admin;

import baton.steps.calls.JsonKind;
import baton.steps.calls.Shape;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Names the schemas of an OpenAPI document, so that no name passes to another type when workflows
 * are added. Generated clients use them as class names. {@code Order.View} is {@code OrderView},
 * and types that would share a name all get their full ones, such as {@code shop.Order.View}.
 */
final class SchemaNames {
  private static final Pattern FORBIDDEN = Pattern.compile("[^\\w.]");

  private final Set<String> shared = new HashSet<>();

  /** {@code reserved} has the names of the schemas that every application has. */
  SchemaNames(Collection<Shape> shapes, Collection<String> reserved) {
    Set<String> seen = new HashSet<>(reserved);
    for (Shape shape : shapes) {
      String name = spell(shape, SchemaNames::shortName);
      if (!seen.add(name)) {
        shared.add(name);
      }
    }
  }

  String of(Shape shape) {
    String name = spell(shape, SchemaNames::shortName);
    return shared.contains(name) ? spell(shape, type -> type.getName().replace('$', '.')) : name;
  }

  private static String shortName(Class<?> type) {
    Class<?> outer = type.getEnclosingClass();
    return (outer == null ? "" : shortName(outer)) + type.getSimpleName();
  }

  private static String spell(Shape shape, Function<Class<?>, String> naming) {
    String own = shape.form() == JsonKind.ARRAY ? "Array" : naming.apply(shape.raw());
    return FORBIDDEN.matcher(own).replaceAll(each -> "u%x".formatted(each.group().codePointAt(0)))
        + shape.arguments().stream()
            .map(argument -> "_" + spell(argument, naming))
            .collect(Collectors.joining());
  }
}
