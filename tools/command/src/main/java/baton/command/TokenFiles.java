package baton.command;

import baton.server.effects.SecretLines;
import baton.server.http.Tokens;
import baton.server.http.exchange.CallRights;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads tokens from a file or the environment. Never from a flag, which any user could see. */
public final class TokenFiles {
  public static final String CALL_VARIABLE = "BATON_CALL_TOKEN";
  public static final String ADMIN_VARIABLE = "BATON_ADMIN_TOKEN";
  public static final String MONITOR_VARIABLE = "BATON_MONITOR_TOKEN";
  public static final String FEED_VARIABLE = "BATON_FEED_TOKEN";

  public static final String EFFECT_VARIABLE = "BATON_EFFECT_SECRET";

  /**
   * A token begins as Base64 can, but not as another language's comment or as NAME=value. It has no
   * quote or comma, and does not end as a label or a statement does.
   */
  private static final Pattern BARE_TOKEN =
      Pattern.compile("(?!//|--|/\\*|[A-Za-z_]+=[^=])[\\w+/-][^\"',]*(?<![:;])");

  /** A shorter line may be a heading or a word that anybody could guess. */
  private static final int MIN_CHARS = 32;

  /**
   * A limited token follows its list. If it came first, a line that was cut short would give the
   * token every right.
   */
  private static final Pattern LIMITED = Pattern.compile("\\[([^]]*)]\\h*(.+)");

  private static final Pattern RIGHT =
      Pattern.compile(
          "(runs/|\\p{javaJavaIdentifierPart}+\\.)\\p{javaJavaIdentifierPart}+(-[\\w-]+)?");

  /** A token, and what it is limited to. That is empty if it has no limit. */
  public record Line(int number, String token, Set<String> limits) {
    public Tokens.Grant grant() {
      return new Tokens.Grant(token, limits.isEmpty() ? CallRights.ALL : CallRights.only(limits));
    }

    @Override
    public String toString() {
      return "line " + number; // The token is a secret.
    }
  }

  private TokenFiles() {}

  /** The tokens in the file, or in the variable if the file is null. */
  public static List<String> read(Path file, String variable) {
    return readLines(file, variable).stream().map(Line::token).toList();
  }

  /** The same, with their limits. */
  public static List<Line> readLines(Path file, String variable) {
    String text = file == null ? System.getenv(variable) : contents(file);
    if (text == null) {
      return List.of();
    }
    return parse(text, variable, file == null ? variable : file.toString());
  }

  public static boolean isGiven(Path file, String variable) {
    return file != null || System.getenv(variable) != null;
  }

  /**
   * Takes one token from each line that is neither blank nor a comment. The source is what a
   * complaint names. No complaint quotes a line, since that may hold a secret. Only the tokens of
   * {@link #CALL_VARIABLE} may have limits.
   */
  public static List<Line> parse(String text, String variable, String source) {
    List<Line> lines =
        SecretLines.in(text).stream()
            .map(line -> split(line.number(), line.text(), variable, source))
            .toList();
    if (lines.isEmpty()) {
      throw new UsageException("There is no token in " + source + "; a # begins a comment.");
    }
    Map<String, Line> firsts = new HashMap<>();
    var problems = SecretLines.problemsAmong(lines.stream().map(Line::token).toList());
    for (Line line : lines) {
      if (problemWith(line.token, problems) instanceof String problem) {
        throw refusal(
            line.number,
            source,
            problem + ". Put each token alone on a line, and a # before any other line");
      } else if (firsts.putIfAbsent(line.token, line) instanceof Line first
          && !first.limits.equals(line.limits)) {
        throw refusal(line.number, source, "gives the token of " + first + " other rights");
      }
    }
    return lines;
  }

  static Line split(int number, String text, String variable, String source) {
    if (!text.startsWith("[") || !variable.equals(CALL_VARIABLE)) {
      return new Line(number, text, Set.of());
    }
    Matcher parts = LIMITED.matcher(text);
    List<String> names =
        parts.matches() ? List.of(parts.group(1).strip().split("[,\\h]+")) : List.of();
    if (names.isEmpty() || !names.stream().allMatch(RIGHT.asMatchPredicate())) {
      throw refusal(
          number,
          source,
          "is not of the form [Class.method, Class.other, runs/Class] TOKEN. Put a # before any other line");
    }
    return new Line(number, parts.group(2), Set.copyOf(names));
  }

  static UsageException refusal(int number, String source, String problem) {
    return new UsageException("Line %d of %s %s.".formatted(number, source, problem));
  }

  /** A token is ours to prescribe, so it has a stricter form than a provider's secret. */
  private static String problemWith(String token, UnaryOperator<String> problemsOfSecrets) {
    if (problemsOfSecrets.apply(token) instanceof String problem) {
      return problem;
    } else if (!BARE_TOKEN.matcher(token).matches()) {
      return "has punctuation, a quote or a name around its token";
    } else if (token.length() < MIN_CHARS) {
      return "is too short for a token, which has %d characters or more, as from `openssl rand -hex 32`"
          .formatted(MIN_CHARS);
    }
    return null;
  }

  static String contents(Path file) {
    try {
      return TextFiles.read(file);
    } catch (IOException e) {
      throw new UsageException("Cannot read the token file " + file + ".");
    }
  }
}
