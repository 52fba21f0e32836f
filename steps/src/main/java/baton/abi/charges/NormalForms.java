package baton.abi.charges;

import baton.abi.meter.Meter;
import java.net.URI;

/** Charges for normalising a text or a URI, which can take the JDK quadratic time. */
public final class NormalForms {
  private static final int PAIRS_PER_TICK = 2;

  private NormalForms() {}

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
