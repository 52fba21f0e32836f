package baton.conformance.random;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One line of {@code random/grammar.txt}, whose header explains the notation. */
record GrammarRule(char symbol, int weight, String needs, String text, boolean isLeaf) {
  static Map<Character, List<GrammarRule>> bySymbol(String grammar) {
    return grammar
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("//"))
        .map(line -> line.split(" ", 4))
        .map(GrammarRule::parse)
        .collect(Collectors.groupingBy(GrammarRule::symbol));
  }

  boolean needs(char need) {
    return needs.indexOf(need) >= 0;
  }

  private static GrammarRule parse(String[] words) {
    boolean expandsFurther = words[3].matches(".*#[" + words[0] + "ILBSNXYR].*");
    return new GrammarRule(
        words[0].charAt(0), Integer.parseInt(words[1]), words[2], words[3], !expandsFurther);
  }
}
