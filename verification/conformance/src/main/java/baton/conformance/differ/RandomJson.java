package baton.conformance.differ;

import baton.steps.calls.Shape;
import baton.steps.calls.TextForms;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes up the JSON of a value of some type. It gives null for a part that it cannot invent. */
public record RandomJson(RandomGenerator random) {
  /** A type may hold itself. */
  private static final int MAX_DEPTH = 4;

  public String of(Shape shape) {
    return of(shape, 0);
  }

  private String of(Shape shape, int depth) {
    boolean isDeep = depth >= MAX_DEPTH;
    return switch (shape.form()) {
      case VOID, ENTITY, SOME_ENTITY -> "null";
      case BOOLEAN -> "" + random.nextBoolean();
      case BYTE, SHORT, INT, LONG, BIG_INTEGER, BIG_DECIMAL, FLOAT, DOUBLE, OTHER ->
          "" + random.nextInt(1, 100);
      case CHAR, STRING -> quoted(Character.toString(random.nextInt('a', 'z')));
      case UUID, TIME -> TextForms.exampleOf(shape.raw()).map(RandomJson::quoted).orElse("null");
      case ENUM -> shape.constants().isEmpty() ? "null" : quoted(anyOf(shape.constants()));
      case OPTIONAL -> of(shape.element(), depth);
      case ARRAY, COLLECTION -> isDeep ? "[]" : "[" + of(shape.element(), depth + 1) + "]";
      case MAP -> "{}";
      case RECORD, PLAIN -> isDeep ? "null" : object(Stream.empty(), shape, depth);
      case SEALED -> isDeep ? "null" : variantOf(shape, depth);
    };
  }

  private String variantOf(Shape sealed, int depth) {
    String name = anyOf(sealed.variants().keySet());
    String type = quoted(Shape.TYPE_MEMBER) + ":" + quoted(name);
    return object(Stream.of(type), sealed.variants().get(name), depth);
  }

  private String object(Stream<String> firstMembers, Shape shape, int depth) {
    Stream<String> fields =
        shape.fields().stream()
            .map(each -> quoted(each.name()) + ":" + of(each.shape(), depth + 1));
    return Stream.concat(firstMembers, fields).collect(Collectors.joining(",", "{", "}"));
  }

  private String anyOf(Collection<String> names) {
    return List.copyOf(names).get(random.nextInt(names.size()));
  }

  private static String quoted(String name) {
    return '"' + name + '"';
  }
}
