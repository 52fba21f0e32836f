package baton.server.effects;

import baton.HttpText;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads a file of HTTP headers. No complaint quotes a line, since that may hold a secret. */
public final class HeaderLines {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][\\w.-]*");

  /** What another kind of file would leave out of the value, and HTTP would send with it. */
  private static final Pattern DECORATED_VALUE = Pattern.compile("[\"'].*|.*[,;]|(.* )?#.*");

  /** Sent as it stands, a misspelt placeholder would give every effect the same key. */
  private static final Pattern OTHER_PLACEHOLDER =
      Pattern.compile("(?i)idempotency[-_. ]?key|\\{ *[a-z_][a-z_. -]*}|<[a-z_][a-z_. -]*>");

  private HeaderLines() {}

  /**
   * @throws IllegalArgumentException if the text, which is that file's, has a wrong line
   */
  public static Map<String, String> parse(String text, Path file) {
    List<String> lines = text.lines().map(String::strip).toList();
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isEmpty() || lines.get(i).startsWith("#")) {
        continue;
      }
      String[] parts = lines.get(i).split("\\s*:\\s*", 2);
      if (problemWith(parts, headers) instanceof String problem) {
        throw new IllegalArgumentException(
            "Line %d of %s %s. Write each header as Name: value, and a # before any other line."
                .formatted(i + 1, file, problem));
      }
      headers.put(parts[0], parts[1]);
    }
    if (headers.isEmpty()) {
      throw new IllegalArgumentException(
          "There is no header in " + file + "; a # begins a comment.");
    }
    return headers;
  }

  private static String problemWith(String[] parts, Map<String, String> earlier) {
    if (parts[0].indexOf(0) >= 0) {
      return "is not UTF-8 text";
    } else if (!String.join("", parts).matches("[ -~]*")) {
      return "has a tab, or a character that is not ASCII, such as a curly quote or a no-break space";
    } else if (parts.length < 2 || !NAME.matcher(parts[0]).matches()) {
      return "does not begin with a header's name and a colon";
    } else if (parts[1].isEmpty()) {
      return "has no value";
    } else if (DECORATED_VALUE.matcher(parts[1]).matches()) {
      return "has quotes around its value, or a comment or punctuation after it";
    } else if (OTHER_PLACEHOLDER
        .matcher(parts[1].replace(Destination.KEY_PLACEHOLDER, "key"))
        .find()) {
      return "has a placeholder other than " + Destination.KEY_PLACEHOLDER;
    } else if (HttpText.RESERVED_HEADER.matcher(parts[0]).matches()) {
      return "has a header that only Baton may set";
    }
    return earlier.containsKey(parts[0]) ? "repeats a header" : null;
  }
}
