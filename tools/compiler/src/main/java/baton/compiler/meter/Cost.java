package baton.compiler.meter;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a call costs. {@code instead} is the class that takes over the call, or null. {@code turns}
 * is its fixed price, which a line of costs.txt leaves at zero.
 */
record Cost(String instead, int turns, List<Term> terms) {
  static final String THIS = "this";
  static final String RESULT = "result";
  static final String SIZE = "size";

  private static final String INSTEAD = "instead=";
  private static final Pattern TERM = Pattern.compile("(?:(\\w+)=)?([\\w.]+)\\((.*)\\)");

  /** {@code replaces} is the operand that the charge's result stands in for, or null. */
  record Term(String replaces, Charge charge, List<String> operands) {
    boolean runsAfter() {
      return operands.contains(RESULT) || operands.contains(SIZE);
    }
  }

  static Cost parse(String text) {
    String instead = null;
    List<Term> terms = new ArrayList<>();
    for (String word : text.split("\\s+")) {
      Matcher term = TERM.matcher(word);
      if (word.startsWith(INSTEAD)) {
        String name = word.substring(INSTEAD.length());
        instead =
            name.contains(".") ? "baton/abi/" + name.replace('.', '/') : Charge.PACKAGE + name;
      } else if (term.matches()) {
        List<String> operands =
            term.group(3).isEmpty() ? List.of() : List.of(term.group(3).split(","));
        terms.add(new Term(term.group(1), Charge.named(term.group(2), operands.size()), operands));
      } else if (!word.isEmpty()) {
        throw new IllegalStateException("not a charge: " + word);
      }
    }
    return new Cost(instead, 0, List.copyOf(terms));
  }
}
