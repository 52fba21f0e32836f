package baton.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.engine.cluster.code.ProgramCache;

/** Turns any Java text into one that PostgreSQL takes. Different texts stay different. */
final class SqlText {
  /** What PostgreSQL keeps of a name. */
  static final int MAX_NAME_BYTES = 63;

  /** An entry of a B-tree has room for 2,704. */
  static final int MAX_KEY_BYTES = 2_000;

  private static final char ESCAPE = '\ufffd';
  private static final int HASH_DIGITS = 24;

  private SqlText() {}

  /** NUL, half of a surrogate pair and U+FFFD itself become U+FFFD and four hexadecimal digits. */
  static String storable(String text) {
    int at = 0;
    while (at < text.length()
        && text.charAt(at) != 0
        && text.charAt(at) < Character.MIN_SURROGATE) {
      at++;
    }
    if (at == text.length()) {
      return text;
    }
    StringBuilder out = new StringBuilder();
    text.codePoints()
        .forEach(
            c -> {
              if (c == 0 || c == ESCAPE || Character.getType(c) == Character.SURROGATE) {
                out.append(ESCAPE).append("%04X".formatted(c));
              } else {
                out.appendCodePoint(c);
              }
            });
    return out.toString();
  }

  /** The same, but one with too many bytes is cut, and ends with U+FFFD, # and a hash of it all. */
  static String storable(String text, int maxBytes) {
    String whole = storable(text);
    if (3 * whole.length() <= maxBytes || whole.getBytes(UTF_8).length <= maxBytes) {
      return whole;
    }
    String hash = ProgramCache.hashOf(whole.getBytes(UTF_8)).substring(0, HASH_DIGITS);
    int keptCount = (maxBytes - HASH_DIGITS) / 4 - 1;
    return whole.substring(0, whole.offsetByCodePoints(0, keptCount)) + ESCAPE + "#" + hash;
  }

  /** The name must be storable. */
  static String identifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The text must be storable. This form means the same under every setting. */
  static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Appends one value of a row of {@code COPY}. It must be null or storable. */
  static void appendCopied(String value, StringBuilder row) {
    if (value == null) {
      row.append("\\N");
      return;
    }
    row.append(
        value.replace("\\", "\\\\").replace("\t", "\\t").replace("\n", "\\n").replace("\r", "\\r"));
  }
}
