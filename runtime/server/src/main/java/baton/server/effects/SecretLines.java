package baton.server.effects;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reads a text that has a secret on each line. Each line admits whoever knows it, so one that a
 * person wrote as a heading or a remark is refused. No complaint quotes a line.
 */
public final class SecretLines {
  /** What a person types, as in {@code stripe_webhookSecret_2027}. */
  private static final String WORDS =
      "(?:[A-Z]?+[a-z]{2,}+|[A-Z]{2,}+|(?<![a-zA-Z0-9])v?[0-9]{1,4}+(?![a-zA-Z0-9])|\\p{Punct})++";

  /** A label, a section, a rule, another language's comment, a quoted text, or NAME=value. */
  private static final Pattern FRAMED =
      Pattern.compile(
          "(?=[^\\w+].*|.*[:;\\]>])"
              + WORDS
              + "|([\"']).*\\1[,;]?|([A-Z]{4,}|[A-Za-z]+_[A-Za-z_]+)=[^=].*");

  private static final Pattern WORDY = Pattern.compile(WORDS);

  /** So many words are a passphrase, and no heading. */
  private static final int UNGUESSABLE_CHARS = 32;

  /** A line that is neither blank nor a comment, without the space around it. */
  public record Line(int number, String text) {
    @Override
    public String toString() {
      return "line " + number; // The text is a secret.
    }
  }

  private SecretLines() {}

  public static List<Line> in(String text) {
    List<String> all = text.lines().toList();
    return IntStream.range(0, all.size())
        .filter(i -> !isBlankOrComment(all.get(i)))
        .mapToObj(i -> new Line(i + 1, all.get(i).strip()))
        .toList();
  }

  public static boolean isBlankOrComment(String line) {
    return line.isBlank() || line.strip().startsWith("#");
  }

  /**
   * @param secrets all of one text
   * @return why one of them is no secret, as the rest of a sentence, or null
   */
  public static UnaryOperator<String> problemsAmong(List<String> secrets) {
    boolean hasRandomOne = !secrets.stream().allMatch(WORDY.asMatchPredicate());
    return secret -> {
      if (secret.indexOf(0) >= 0) {
        return "is not UTF-8 text";
      } else if (!secret.matches("[!-~]+")) {
        return "has a space, or a character that is not ASCII";
      } else if (FRAMED.matcher(secret).matches()) {
        return "has punctuation, a quote or a name around its token";
      }
      boolean isHeading =
          hasRandomOne && secret.length() < UNGUESSABLE_CHARS && WORDY.matcher(secret).matches();
      return isHeading ? "has only words, as a heading does" : null;
    };
  }
}
