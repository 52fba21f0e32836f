package baton.review.differential;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The texts and numbers of generated calls. They are few, so that one call asks for what another
 * has stored, and so that they can be recognised in a state.
 *
 * @param words one that comes twice is drawn twice as often
 */
record ArgumentPool(List<String> words, List<Integer> numbers) {
  /**
   * The words sort differently by letter, by case and by length, and none contains another. Counts
   * and sums seldom hit the numbers by chance.
   */
  static final ArgumentPool MADE_UP =
      new ArgumentPool(
          List.of("kiwi", "apricot", "Damson", "fig", "nectarine", "Pear", "tangerine", "yuzu"),
          List.of(7, 19, 44, 83, 166, 523, 2311));

  private static final int MAX_FORMATS = 16;
  private static final int WORDS_OF_A_FORMAT = 6;
  private static final int STORED_NUMBERS = 8;
  private static final int MAX_KEY_LENGTH = 200;

  /** On either side of punctuation, and before the digits that end a text. */
  private static final Pattern CUT =
      Pattern.compile("(?<=\\P{IsAlnum})|(?=\\P{IsAlnum})|(?<=\\D)(?=\\d+$)");

  /**
   * A pool for each of the commonest formats among those stored values, since a workflow may take
   * only keys of its own format. Each also has a word of the others, for further parameters.
   */
  static List<ArgumentPool> of(Collection<Object> stored) {
    Map<String, SortedSet<String>> byFormat = new TreeMap<>();
    SortedSet<Integer> numbers = new TreeSet<>();
    for (Object value : stored) {
      if (value instanceof String text && text.length() <= MAX_KEY_LENGTH) {
        piecesOf(text)
            .forEach(
                each -> byFormat.computeIfAbsent(formatOf(each), _ -> new TreeSet<>()).add(each));
      } else if (value instanceof Number number && number.intValue() == number.doubleValue()) {
        numbers.add(number.intValue());
      }
    }
    List<List<String>> formats =
        byFormat.values().stream()
            .sorted(Comparator.comparingInt(words -> -words.size()))
            .limit(MAX_FORMATS)
            .map(words -> spreadOver(words, WORDS_OF_A_FORMAT))
            .toList();
    List<Integer> chosen =
        numbers.isEmpty() ? MADE_UP.numbers : spreadOver(numbers, STORED_NUMBERS);
    List<ArgumentPool> pools = new ArrayList<>();
    for (List<String> format : formats) {
      List<String> words = new ArrayList<>(formats.stream().map(List::getFirst).toList());
      while (words.size() < 3 * formats.size()) {
        words.addAll(format);
      }
      pools.add(new ArgumentPool(words, chosen));
    }
    return pools;
  }

  /** The code may have made a key of an argument, and of other text before or after that. */
  private static Stream<String> piecesOf(String text) {
    Stream<String> ends =
        CUT.matcher(text)
            .results()
            .flatMap(cut -> Stream.of(text.substring(0, cut.start()), text.substring(cut.start())))
            .filter(end -> end.matches("(?s)\\p{IsAlnum}(.*\\p{IsAlnum})?"));
    return Stream.concat(Stream.of(text), ends).filter(piece -> !piece.isEmpty());
  }

  /** Such as {@code w-0} for {@code ABC-1234}. */
  private static String formatOf(String text) {
    return text.replaceAll("\\d*+\\p{IsAlphabetic}\\p{IsAlnum}*", "w").replaceAll("\\d+", "0");
  }

  /** At most that many, from the first to the last. */
  static <T> List<T> spreadOver(Collection<T> values, int count) {
    List<T> all = List.copyOf(values);
    return all.size() <= count
        ? all
        : IntStream.range(0, count)
            .mapToObj(i -> all.get((int) (i * (all.size() - 1L) / (count - 1))))
            .toList();
  }

  /** The pool's values that this stored value is or contains. */
  List<?> argumentsIn(Object value) {
    return switch (value) {
      case String text -> words.stream().distinct().filter(text::contains).toList();
      case Number number -> numbers.stream().filter(n -> n == number.doubleValue()).toList();
      default -> List.of();
    };
  }
}
