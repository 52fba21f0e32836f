package baton.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads tokens from a file or the environment. Never from a flag, which any user could see. */
public final class TokenFiles {
  public static final String CALL_VARIABLE = "BATON_CALL_TOKEN";
  public static final String ADMIN_VARIABLE = "BATON_ADMIN_TOKEN";
  public static final String MONITOR_VARIABLE = "BATON_MONITOR_TOKEN";

  public static final String EFFECT_VARIABLE = "BATON_EFFECT_SECRET";

  /**
   * A token begins as Base64 can, but not as another language's comment or as NAME=value. It has no
   * quote or comma, and does not end as a label or a statement does.
   */
  private static final Pattern BARE_TOKEN =
      Pattern.compile("(?!//|--|/\\*|[A-Za-z_]+=[^=])[\\w+/-][^\"',]*(?<![:;])");

  /**
   * What a heading looks like, the most guessable first: plain words, and then anything short or
   * made of words and numbers, such as {@code prod2} or a date. Beside a token that is harder to
   * guess, such a line must not become a password.
   */
  private static final List<Pattern> HEADINGS =
      List.of(
          Pattern.compile("[A-Za-z_.-]{1,31}"),
          Pattern.compile("[\\w./-]{1,11}|(?=.{1,31}$)([A-Za-z]*+\\d*+([_./-]|$))++"));

  private TokenFiles() {}

  /** The tokens in the file, or in the variable if the file is null. */
  public static List<String> read(Path file, String variable) {
    String text = file == null ? System.getenv(variable) : contents(file);
    if (text == null) {
      return List.of();
    }
    return parse(text, file == null ? variable : file.toString());
  }

  public static boolean isGiven(Path file, String variable) {
    return file != null || System.getenv(variable) != null;
  }

  /**
   * Takes one token from each line that is neither blank nor a comment. The source is what a
   * complaint names. No complaint quotes a line, since that may hold a secret.
   */
  public static List<String> parse(String text, String source) {
    List<String> lines = text.lines().map(String::strip).toList();
    List<String> tokens =
        lines.stream().filter(line -> !line.isEmpty() && !line.startsWith("#")).toList();
    if (tokens.isEmpty()) {
      throw new UsageException("There is no token in " + source + "; a # begins a comment.");
    }
    int greatestStrength = tokens.stream().mapToInt(TokenFiles::strengthOf).max().orElseThrow();
    for (String token : tokens) {
      if (problemWith(token, greatestStrength) instanceof String problem) {
        throw new UsageException(
            "Line %d of %s %s. Put each token alone on a line, and a # before any other line."
                .formatted(lines.indexOf(token) + 1, source, problem));
      }
    }
    return tokens;
  }

  private static int strengthOf(String token) {
    return (int) HEADINGS.stream().takeWhile(heading -> !heading.matcher(token).matches()).count();
  }

  private static String problemWith(String token, int greatestStrength) {
    if (token.indexOf(0) >= 0) {
      return "is not UTF-8 text";
    } else if (!token.matches("[!-~]+")) {
      return "has a space, or a character that is not ASCII";
    } else if (!BARE_TOKEN.matcher(token).matches()) {
      return "has punctuation, a quote or a name around its token";
    } else if (strengthOf(token) < greatestStrength) {
      return "looks like a heading beside real tokens, and anybody could guess it";
    }
    return null;
  }

  private static String contents(Path file) {
    try {
      return TextFiles.read(file);
    } catch (IOException e) {
      throw new UsageException("Cannot read the token file " + file + ".");
    }
  }
}
