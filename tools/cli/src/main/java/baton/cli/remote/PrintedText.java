package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.regex.Pattern;

/** Prints text so that a program which reads UTF-8, a line at a time, gets back the same text. */
final class PrintedText {
  /** The first alternative keeps an escaped backslash from being taken for an escape's start. */
  private static final Pattern ESCAPED_PAIR =
      Pattern.compile("(?i)\\\\\\\\|\\\\u(d[89ab]\\p{XDigit}{2})\\\\u(d[c-f]\\p{XDigit}{2})");

  private PrintedText() {}

  /**
   * The key itself, or else a JSON string. Only the latter begins with a quote. It has no bare
   * separator, which tells it from a spreadsheet's cell.
   */
  static String ofKey(String key) {
    boolean isPlain =
        !key.isEmpty()
            && !key.startsWith("\"")
            && withoutBlanksAround(key).equals(key)
            && key.codePoints().noneMatch(PrintedText::needsEscape);
    return isPlain
        ? key
        : ofJson(new TextNode(key)).replace(",", "\\u002C").replace(";", "\\u003B");
  }

  /** A blank may also be a no-break space, which pasted text often ends with. */
  static String withoutBlanksAround(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isBlank(text.charAt(start))) {
      start++;
    }
    while (start < end && isBlank(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isBlank(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  static String ofJson(JsonNode json) {
    StringBuilder text = new StringBuilder();
    json.toString()
        .codePoints()
        .forEach(c -> text.append(needsEscape(c) ? "\\u%04X".formatted(c) : Character.toString(c)));
    return text.toString();
  }

  /** A worker's JSON as it is, but that emoji and other pairs of surrogates are not escaped. */
  static String ofJson(String json) {
    return ESCAPED_PAIR
        .matcher(json)
        .replaceAll(
            match ->
                match.group(1) == null ? "$0" : charOf(match.group(1)) + charOf(match.group(2)));
  }

  private static String charOf(String hexDigits) {
    return Character.toString(Integer.parseInt(hexDigits, 16));
  }

  private static boolean needsEscape(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL, Character.SURROGATE -> true;
      case Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> true;
      // Commands refuse the first as an argument, and leave the second out of a file.
      default -> codePoint == 0xFFFD || codePoint == 0xFEFF;
    };
  }
}
