package baton.review.differential;

import static java.util.stream.Collectors.joining;

import baton.steps.calls.Endpoint;
import baton.steps.calls.Member;
import baton.steps.calls.Shape;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes up JSON that fits a workflow's parameters. A subclass chooses the texts and numbers. */
public abstract class ArgumentGenerator {
  private static final Map<Class<?>, String> TIME_PATTERNS =
      Map.of(
          Instant.class, "2030-01-0%sT00:00:00Z",
          Duration.class, "PT%sM",
          LocalDate.class, "2030-01-0%s",
          LocalTime.class, "0%s:00",
          LocalDateTime.class, "2030-01-0%sT00:00");

  private static final int MAX_DEPTH = 4;
  private static final int MAX_ELEMENTS = 4;

  protected final Random random;

  protected ArgumentGenerator(Random random) {
    this.random = random;
  }

  protected abstract String word();

  protected abstract int number();

  protected abstract String text(boolean isLikelyAKey);

  protected abstract String keyOf(String typeName);

  /** A JSON array. */
  public final String argumentsFor(Endpoint workflow) {
    List<Member> parameters = workflow.parameters();
    Stream<String> arguments =
        IntStream.range(0, parameters.size())
            .mapToObj(i -> json(parameters.get(i).shape(), i == 0 && workflow.isStatic(), 0));
    return join("[", arguments, "]");
  }

  private String json(Shape shape, boolean isLikelyAKey, int depth) {
    if (depth > MAX_DEPTH) {
      return "null";
    }
    Function<Shape, String> part = each -> json(each, false, depth + 1);
    return switch (shape.form()) {
      case STRING, OTHER -> quote(text(isLikelyAKey));
      case ENTITY -> quote(keyOf(shape.raw().getSimpleName()));
      case CHAR -> quote(word().substring(0, 1));
      case BOOLEAN -> String.valueOf(random.nextBoolean());
      case BYTE, SHORT, INT, LONG, BIG_INTEGER, BIG_DECIMAL, FLOAT, DOUBLE ->
          Integer.toString(number());
      case UUID -> quote("00000000-0000-4000-8000-00000000000" + random.nextInt(3));
      case TIME ->
          quote(TIME_PATTERNS.getOrDefault(shape.raw(), "").formatted(1 + random.nextInt(9)));
      case ENUM -> shape.constants().isEmpty() ? "null" : quote(anyOf(shape.constants()));
      case OPTIONAL -> part.apply(shape.element());
      case ARRAY, COLLECTION -> join("[", several(shape.element(), part), "]");
      case MAP ->
          join(
              "{",
              several(shape.key(), part)
                  .map(key -> key.startsWith("\"") ? key : quote(key))
                  .map(name -> name + ": " + part.apply(shape.element())),
              "}");
      case RECORD, PLAIN -> join("{", membersOf(shape, part), "}");
      case SEALED -> variantOf(shape, part);
      case VOID, SOME_ENTITY -> "null";
    };
  }

  private static Stream<String> membersOf(Shape shape, Function<Shape, String> part) {
    return shape.fields().stream()
        .map(each -> quote(each.name()) + ": " + part.apply(each.shape()));
  }

  private String variantOf(Shape shape, Function<Shape, String> part) {
    if (shape.variants().isEmpty()) {
      return "null";
    }
    String name = anyOf(List.copyOf(shape.variants().keySet()));
    Stream<String> type = Stream.of(quote(Shape.TYPE_MEMBER) + ": " + quote(name));
    return join("{", Stream.concat(type, membersOf(shape.variants().get(name), part)), "}");
  }

  private Stream<String> several(Shape shape, Function<Shape, String> part) {
    return Stream.generate(() -> part.apply(shape))
        .limit(1L + random.nextInt(MAX_ELEMENTS))
        .distinct();
  }

  protected final <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String quote(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static String join(String opening, Stream<String> parts, String closing) {
    return parts.collect(joining(", ", opening, closing));
  }
}
