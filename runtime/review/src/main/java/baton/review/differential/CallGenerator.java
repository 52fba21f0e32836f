package baton.review.differential;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import baton.review.differential.ScratchHost.EntityName;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes up calls from the signatures of workflows. Their words and numbers come from a small pool,
 * so that one call asks for what another has stored, and so that they can be recognised in a state.
 */
final class CallGenerator {
  /** They sort differently by letter, by case and by length. None contains another. */
  private static final List<String> WORDS =
      List.of("kiwi", "apricot", "Damson", "fig", "nectarine", "Pear", "tangerine", "yuzu");

  /** Counts and sums seldom hit these by chance. */
  private static final List<Integer> NUMBERS = List.of(7, 19, 44, 83, 166, 523, 2311);

  private static final Map<Class<?>, String> TIME_PATTERNS =
      Map.of(
          Instant.class, "2030-01-0%sT00:00:00Z",
          Duration.class, "PT%sM",
          LocalDate.class, "2030-01-0%s",
          LocalTime.class, "0%s:00",
          LocalDateTime.class, "2030-01-0%sT00:00");

  private static final int MAX_DEPTH = 4;
  private static final int MAX_ELEMENTS = 4;

  private final Random random;
  private final Duration longestPause;
  private long timeMillis = Instant.parse("2025-01-01T12:00:00Z").toEpochMilli();

  /** The keys of the entities that the call in hand may find, oldest first. */
  private Map<String, List<String>> keysByType = Map.of();

  /** Whether all numbers of the call in hand are small, as counts and indexes often must be. */
  private boolean hasSmallNumbers;

  /** The pause before each call is of any magnitude up to the longest. */
  CallGenerator(long seed, Duration longestPause) {
    this.longestPause = longestPause;
    random = new Random(seed);
  }

  /** The pool's values that this stored value is or contains. */
  static List<?> argumentsIn(Object value) {
    return switch (value) {
      case String text -> WORDS.stream().filter(text::contains).toList();
      case Number number -> NUMBERS.stream().filter(n -> n == number.doubleValue()).toList();
      default -> List.of();
    };
  }

  /** It prefers the entities that exist, so that most calls get somewhere. */
  GeneratedCall callOfAny(List<Endpoint> workflows, Set<EntityName> existing) {
    keysByType =
        existing.stream()
            .collect(
                groupingBy(EntityName::type, TreeMap::new, mapping(EntityName::key, toList())));
    timeMillis += longestPause.toMillis() >> random.nextInt(16);
    hasSmallNumbers = random.nextInt(3) == 0;
    Endpoint workflow = anyOf(workflows);
    List<Member> parameters = workflow.parameters();
    Stream<String> arguments =
        IntStream.range(0, parameters.size())
            .mapToObj(i -> json(parameters.get(i).shape(), i == 0 && workflow.isStatic(), 0));
    return new GeneratedCall(
        workflow,
        workflow.isStatic() ? null : keyOf(workflow.owner().getSimpleName()),
        join("[", arguments, "]"),
        Long.toHexString(random.nextLong()),
        timeMillis);
  }

  private String json(Shape shape, boolean isLikelyAKey, int depth) {
    if (depth > MAX_DEPTH) {
      return "null";
    }
    Function<Shape, String> part = each -> json(each, false, depth + 1);
    return switch (shape.form()) {
      case STRING, OTHER -> quote(text(isLikelyAKey));
      case ENTITY -> quote(keyOf(shape.raw().getSimpleName()));
      case CHAR -> quote(anyOf(WORDS).substring(0, 1));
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
      case RECORD, PLAIN ->
          join(
              "{",
              shape.fields().stream()
                  .map(each -> quote(each.name()) + ": " + part.apply(each.shape())),
              "}");
      case VOID, SEALED, SOME_ENTITY -> "null";
    };
  }

  private Stream<String> several(Shape shape, Function<Shape, String> part) {
    return Stream.generate(() -> part.apply(shape))
        .limit(1L + random.nextInt(MAX_ELEMENTS))
        .distinct();
  }

  private int number() {
    return hasSmallNumbers || random.nextInt(5) == 0 ? random.nextInt(4) : anyOf(NUMBERS);
  }

  private String text(boolean isLikelyAKey) {
    return !keysByType.isEmpty() && random.nextInt(4) < (isLikelyAKey ? 3 : 1)
        ? keyOf(anyOf(List.copyOf(keysByType.keySet())))
        : anyOf(WORDS);
  }

  /** Most calls name the oldest entity, so that it comes to hold several keys. */
  private String keyOf(String typeName) {
    List<String> keys = keysByType.getOrDefault(typeName, WORDS);
    return random.nextInt(3) > 0 ? keys.getFirst() : anyOf(keys);
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String quote(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static String join(String opening, Stream<String> parts, String closing) {
    return parts.collect(joining(", ", opening, closing));
  }
}
