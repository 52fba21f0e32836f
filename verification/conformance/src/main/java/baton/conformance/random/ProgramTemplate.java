package baton.conformance.random;

import baton.conformance.corpus.Resources;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A program with holes, and the grammar that fills them. */
record ProgramTemplate(String text, Map<Character, List<GrammarRule>> grammar) {
  private static final Pattern HOLE = Pattern.compile("\\[\\[(\\w+) ([^@\n]*)(@.*)?]]");
  private static final Pattern PARAMETER = Pattern.compile("@(\\w):(\\w+)");

  static ProgramTemplate load(String programFile, String grammarFile) {
    return new ProgramTemplate(
        Resources.text("random/" + programFile),
        GrammarRule.bySymbol(Resources.text("random/" + grammarFile)));
  }

  String fill(RandomGenerator random) {
    return HOLE.matcher(text).replaceAll(hole -> Matcher.quoteReplacement(body(hole, random)));
  }

  private String body(MatchResult hole, RandomGenerator random) {
    List<Scope.Variable> parameters =
        PARAMETER
            .matcher(hole.group())
            .results()
            .map(found -> new Scope.Variable(found.group(1).charAt(0), found.group(2)))
            .toList();
    return new BodyWriter(grammar, random).write(hole.group(1), hole.group(2), parameters);
  }
}
