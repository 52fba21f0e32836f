package baton.compiler.state;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One source that holds several releases. Where a choice has too few parts, its last one stays. */
final class Releases {
  private static final Pattern CHOICE = Pattern.compile("(?s)«(.*?)»");

  private Releases() {}

  /** The first release has the number 0. */
  static String of(String source, int number) {
    return CHOICE
        .matcher(source)
        .replaceAll(
            choice -> {
              String[] parts = choice.group(1).split("¦", -1);
              return Matcher.quoteReplacement(parts[Math.min(number, parts.length - 1)]);
            });
  }
}
