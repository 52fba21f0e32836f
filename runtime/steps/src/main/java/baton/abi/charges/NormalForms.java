package baton.abi.charges;

import baton.abi.meter.Meter;
import java.net.URI;
import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Charges for normalising a text or a URI, which can take the JDK quadratic time. */
public final class NormalForms {
  private static final int PAIRS_PER_TICK = 2;

  private static final int PIECE_CHARACTERS = 1 << 16;
  private static final int BYTES_PER_ORDER = 64;
  private static final Pattern GRAPHEME = Pattern.compile("\\X");

  private NormalForms() {}

  /** One character may decompose into eighteen, so a long text is first measured in pieces. */
  public static void expanded(Object input, Object form, Meter meter) {
    if (input instanceof CharSequence sequence && form instanceof Normalizer.Form normal) {
      String text = sequence.toString();
      long length = 0;
      for (int end = PIECE_CHARACTERS; end < text.length(); end += PIECE_CHARACTERS) {
        length +=
            Normalizer.normalize(text.substring(end - PIECE_CHARACTERS, end), normal).length();
        meter.requireRoom(length);
      }
    }
  }

  /**
   * Under {@code CANON_EQ} the JDK lists every order of a letter's marks. Where the first mark of
   * an order composes with the letter, it lists every order of the rest again.
   */
  static void equivalents(String regex, Meter meter) {
    text(regex, meter);
    for (Matcher grapheme = GRAPHEME.matcher(regex); grapheme.find(); ) {
      String parts = Normalizer.normalize(grapheme.group(), Normalizer.Form.NFD);
      int marks = parts.codePointCount(0, parts.length()) - 1;
      if (parts.codePoints().anyMatch(c -> Character.getType(c) == Character.NON_SPACING_MARK)) {
        long orders = 1;
        for (int i = 2; i <= marks; i++) {
          orders *= i;
          meter.requireRoom(orders * BYTES_PER_ORDER);
        }
        meter.allocate(orders * BYTES_PER_ORDER);
        if (marks > 0 && composes(parts)) {
          meter.spendTicks(orders * (orders / marks) * Meter.TICKS_PER_TURN);
        }
      }
    }
  }

  private static boolean composes(String parts) {
    String letter = Character.toString(parts.codePointAt(0));
    return parts
        .codePoints()
        .skip(1)
        .mapToObj(mark -> letter + Character.toString(mark))
        .anyMatch(pair -> Normalizer.normalize(pair, Normalizer.Form.NFC).length() < pair.length());
  }

  static int longestGrapheme(String text) {
    int longest = 1;
    if (text.chars().anyMatch(c -> c >= 0x300)) {
      for (Matcher grapheme = GRAPHEME.matcher(text); grapheme.find(); ) {
        longest = Math.max(longest, grapheme.end() - grapheme.start());
      }
    }
    return longest;
  }

  /** Each run of combining marks is put in order by insertion. */
  public static void text(Object input, Meter meter) {
    if (input instanceof CharSequence sequence) {
      String text = sequence.toString();
      long pairs = 0;
      int run = 0;
      for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
        run = decomposesToMarks(text.codePointAt(i)) ? run + 1 : 0;
        pairs += run;
      }
      meter.spendTicks(pairs);
    }
  }

  /** The two half-width sound marks of Japanese are letters until they are decomposed. */
  private static boolean decomposesToMarks(int codePoint) {
    return Cases.isMark(codePoint) || codePoint == 0xFF9E || codePoint == 0xFF9F;
  }

  public static void path(Object uri, Meter meter) {
    path(uri, "", meter);
  }

  /** Each ".." looks back over the segments that are already gone. */
  public static void path(Object base, Object reference, Meter meter) {
    String both = textOf(base) + "/" + textOf(reference);
    long parents = 0;
    for (int at = both.indexOf(".."); at >= 0; at = both.indexOf("..", at + 2)) {
      parents++;
    }
    meter.spendTicks(parents * both.chars().filter(c -> c == '/').count() / PAIRS_PER_TICK);
  }

  private static String textOf(Object operand) {
    return operand instanceof URI || operand instanceof String ? operand.toString() : "";
  }
}
