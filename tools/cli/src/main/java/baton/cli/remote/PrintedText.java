package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;

/** Prints text so that a program which reads UTF-8, a line at a time, gets back the same text. */
final class PrintedText {
  private PrintedText() {}

  /** The key itself, or else a JSON string. Only the latter begins with a quote. */
  static String ofKey(String key) {
    boolean isPlain =
        !key.isEmpty()
            && !key.startsWith("\"")
            && key.strip().equals(key)
            && key.codePoints().noneMatch(PrintedText::needsEscape);
    return isPlain ? key : ofJson(new TextNode(key));
  }

  static String ofJson(JsonNode json) {
    StringBuilder text = new StringBuilder();
    json.toString()
        .codePoints()
        .forEach(c -> text.append(needsEscape(c) ? "\\u%04X".formatted(c) : Character.toString(c)));
    return text.toString();
  }

  private static boolean needsEscape(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL, Character.SURROGATE -> true;
      case Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> true;
      default -> codePoint == 0xFFFD; // Commands refuse it as an argument.
    };
  }
}
