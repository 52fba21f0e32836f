package baton.description;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a value's JSON does not show, for one part and all beneath it. The text has a row for each
 * sort of part, and the last is the whole value's. A row refers to earlier ones by their numbers:
 *
 * <pre>
 * scalar :java.lang.String;object :shop.Line &amp;0 .sku&gt;0;list 1*3
 * </pre>
 *
 * That is a list which holds one object three times. After its kind, a row may have {@code :class},
 * {@code =text}, {@code @constant}, {@code &number} if all its uses are one object, and then its
 * parts: {@code .field>row}, or {@code row} with an optional {@code *count}. The text is logged and
 * stored, so its meaning never changes.
 */
public final class Description {
  private final PartKind kind;
  private String type;
  private String text;
  private String constant;
  private boolean isShared;
  private final List<Description> elements = new ArrayList<>();
  private final Map<String, Description> fields = new HashMap<>();

  private Description(PartKind kind) {
    this.kind = kind;
  }

  /**
   * Takes time and memory in proportion to the text and the limit.
   *
   * @param maxParts bounds the sum of all counts
   * @throws IllegalArgumentException if it is no description
   */
  public static Description parse(String text, int maxParts) {
    List<Description> rows = new ArrayList<>();
    long parts = 0;
    try {
      for (String line : text.split(";", -1)) {
        String[] words = line.split(" ");
        Description row = new Description(PartKind.valueOf(words[0].toUpperCase(Locale.ROOT)));
        for (int i = 1; i < words.length; i++) {
          parts += row.take(words[i], rows, maxParts - parts);
        }
        rows.add(row);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "row "
              + rows.size()
              + " of the description is malformed, or has more parts than the value");
    }
    return rows.get(rows.size() - 1);
  }

  /** Returns the number of elements that the word adds. */
  private int take(String word, List<Description> rows, long room) {
    String rest = word.substring(1);
    switch (word.charAt(0)) {
      case ':' -> type = unescape(rest);
      case '=' -> text = unescape(rest);
      case '@' -> constant = unescape(rest);
      case '&' -> isShared = true;
      case '.' -> {
        int end = rest.lastIndexOf('>');
        fields.put(
            unescape(rest.substring(0, end)), rows.get(Integer.parseInt(rest.substring(end + 1))));
      }
      default -> {
        String[] run = word.split("\\*", 2);
        int count = run.length == 1 ? 1 : Integer.parseInt(run[1]);
        if (count > room) {
          throw new IllegalArgumentException();
        }
        elements.addAll(Collections.nCopies(count, rows.get(Integer.parseInt(run[0]))));
        return count;
      }
    }
    return 0;
  }

  static String escape(String text) {
    return text.replace("%", "%25").replace(" ", "%20").replace(";", "%3B");
  }

  private static String unescape(String word) {
    return word.replace("%3B", ";").replace("%20", " ").replace("%25", "%");
  }

  public PartKind kind() {
    return kind;
  }

  /** The name of its class, or null for an ordinary container. */
  public String type() {
    return type;
  }

  /** A scalar's text if JSON lacks it, the name of an order, or why it is unknown. Else null. */
  public String text() {
    return text;
  }

  String constant() {
    return constant;
  }

  /** Whether all its uses are one object. */
  public boolean isShared() {
    return isShared;
  }

  public List<Description> elements() {
    return elements;
  }

  /** Null if the sender's class has no such field. */
  public Description field(String name) {
    return fields.get(name);
  }
}
