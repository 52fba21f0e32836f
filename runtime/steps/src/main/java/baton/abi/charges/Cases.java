package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.times;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.Locale;

/**
 * Changes of case in linear time. The JDK copies its whole result for each letter that grows, such
 * as ß, and reads a whole word again for each capital sigma. So it is given short pieces, cut where
 * no rule of Unicode looks across. Only a long word with sigmas cannot be cut, and pays beforehand.
 *
 * <p>The methods that take a text first replace those of {@link String} with their names.
 */
public final class Cases {
  private static final char SIGMA = 'Σ';
  private static final int PIECE_CHARACTERS = 64;
  private static final int TICKS_PER_SIGMA = 256;

  /** For each character of a word, each time that the JDK looks for that word's ends. */
  private static final int TICKS_PER_SCANNED_CHARACTER = 4;

  private static final int TICKS_PER_GROWING_LETTER = 64;
  private static final int COPIED_CHARACTERS_PER_TICK = 4;

  private Cases() {}

  public static String toLowerCase(String text) {
    return toLowerCase(text, Locale.US);
  }

  public static String toUpperCase(String text) {
    return toUpperCase(text, Locale.US);
  }

  public static String toLowerCase(String text, Locale locale) {
    return convert(text, locale, true, Context.current().meter);
  }

  public static String toUpperCase(String text, Locale locale) {
    return convert(text, locale, false, Context.current().meter);
  }

  /** For a name whose case the JDK changes in one piece, before it looks the name up. */
  public static void folded(Object name, Meter meter) {
    if (name instanceof String text && !isAscii(text)) {
      meter.spendTicks(ticksToLower(text) + ticksToGrow(text));
    }
  }

  /** Likewise, for each name that a pattern has in braces. */
  public static void foldedInBraces(Object pattern, Meter meter) {
    if (pattern instanceof String text && !isAscii(text)) {
      for (int at = 0, depth = 0, start = 0; at < text.length(); at++) {
        if (text.charAt(at) == '{' && depth++ == 0) {
          start = at;
        } else if (text.charAt(at) == '}' && depth > 0 && --depth == 0) {
          folded(text.substring(start, at), meter);
        }
      }
    }
  }

  /** The conversion %S raises the case of an argument in one piece. */
  public static void formatted(Object format, Object arguments, Meter meter) {
    if (format instanceof String pattern && arguments instanceof Object[] all) {
      long conversions = countRaising(pattern);
      for (int i = 0; i < all.length && conversions > 0; i++) {
        if (all[i] instanceof CharSequence && LibrarySizes.isLibrary(all[i])) {
          meter.spendTicks(times(conversions, ticksToGrow(all[i].toString())));
        }
      }
    }
  }

  /** Returns the arguments, with each that {@link #formatted} cannot measure made to pay. */
  public static Object raising(Object format, Object arguments) {
    return LateText.forFormat(format, arguments);
  }

  private static long countRaising(String format) {
    long count = 0;
    boolean inSpecifier = false;
    for (int i = 0; i < format.length(); i++) {
      char c = format.charAt(i);
      count += inSpecifier && c == 'S' ? 1 : 0;
      inSpecifier = c == '%' ? !inSpecifier : inSpecifier && !Character.isLetter(c);
    }
    return count;
  }

  static String convert(String text, Locale locale, boolean lowers, Meter meter) {
    if (isAscii(text) && (text.length() <= PIECE_CHARACTERS || !hasOwnRules(locale))) {
      return lowers ? text.toLowerCase(locale) : text.toUpperCase(locale);
    }
    boolean keepsWords = lowers && text.indexOf(SIGMA) >= 0;
    StringBuilder result = new StringBuilder(text.length());
    boolean hasChanged = false;
    boolean hasOwnRulesApplied = false;
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(start + PIECE_CHARACTERS, text.length());
      while (end < text.length() && !(keepsWords ? endsWord(text, end) : isBase(text, end))) {
        end++;
      }
      String piece = text.substring(start, end);
      meter.spendTicks(
          (long) piece.length() * Meter.TICKS_PER_TURN
              + (keepsWords ? ticksToLower(piece) : 0)
              + ticksToGrow(piece, lowers));
      // The JDK applies a language's own rules only from the first letter that it has to change.
      String lead = hasOwnRulesApplied ? (lowers ? "A " : "a ") : "";
      String changed =
          (lowers ? (lead + piece).toLowerCase(locale) : (lead + piece).toUpperCase(locale))
              .substring(lead.length());
      hasChanged |= !changed.equals(piece);
      hasOwnRulesApplied |= hasOwnRules(locale) && (hasChanged || beginsOwnRules(piece, locale));
      result.append(changed);
    }
    return hasChanged ? result.toString() : text;
  }

  private static boolean hasOwnRules(Locale locale) {
    return switch (locale.getLanguage()) {
      case "tr", "az", "lt" -> true;
      default -> false;
    };
  }

  /**
   * The JDK also begins at some letters that it then leaves as they are. That shows only in whether
   * Lithuanian drops a dot from a later letter that has no capital.
   */
  private static boolean beginsOwnRules(String piece, Locale locale) {
    return !(piece + " \u1d62\u0307").toUpperCase(locale).endsWith("\u0307");
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  /** Whether no word with cased letters can hold both this character and the one before. */
  private static boolean endsWord(String text, int index) {
    char c = text.charAt(index);
    if (c == ',') { // It joins only digits.
      return isLetterAt(text, index - 1) || isLetterAt(text, index + 1) || isQuoted(text, index);
    }
    return switch (Character.getType(c)) {
      case Character.SPACE_SEPARATOR, Character.MATH_SYMBOL -> true;
      case Character.START_PUNCTUATION, Character.END_PUNCTUATION -> true;
      case Character.INITIAL_QUOTE_PUNCTUATION, Character.FINAL_QUOTE_PUNCTUATION -> true;
      default -> "\t\n\r;:!?*/\\@&%·、。，".indexOf(c) >= 0 || (c >= 0x4E00 && c <= 0x9FA5);
    };
  }

  private static boolean isLetterAt(String text, int index) {
    return index >= 0 && index < text.length() && Character.isLetter(text.charAt(index));
  }

  private static boolean isQuoted(String text, int index) {
    return text.startsWith("\"", index + 1) || text.startsWith("'", index + 1);
  }

  private static boolean isBase(String text, int index) {
    return !Character.isLowSurrogate(text.charAt(index)) && !isMark(text.codePointAt(index));
  }

  static boolean isMark(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
  }

  /** The JDK looks for a word's ends at each step from a sigma to the nearest cased letters. */
  private static long ticksToLower(String text) {
    long ticks = 0;
    for (int at = text.indexOf(SIGMA); at >= 0; at = text.indexOf(SIGMA, at + 1)) {
      long steps = stepsToCased(text, at, -1) + stepsToCased(text, at, 1);
      ticks += TICKS_PER_SIGMA + steps * text.length() * TICKS_PER_SCANNED_CHARACTER;
    }
    return ticks;
  }

  private static int stepsToCased(String text, int from, int direction) {
    int at = from + direction;
    while (at >= 0 && at < text.length() && !endsWord(text, at) && !isCased(text.charAt(at))) {
      at += direction;
    }
    return Math.abs(at - from);
  }

  private static boolean isCased(char c) {
    int type = Character.getType(c);
    return type == Character.UPPERCASE_LETTER || type == Character.LOWERCASE_LETTER;
  }

  static long ticksToGrow(String text) {
    return ticksToGrow(text, false) + ticksToGrow(text, true);
  }

  private static long ticksToGrow(String text, boolean lowers) {
    long count = 0;
    for (int i = 0; i < text.length(); i++) {
      count += mayGrow(text, i, lowers) ? 1 : 0;
    }
    return count * (TICKS_PER_GROWING_LETTER + text.length() / COPIED_CHARACTERS_PER_TICK);
  }

  /** The letters of Unicode's SpecialCasing.txt, and a few beside them. */
  private static boolean mayGrow(String text, int index, boolean lowers) {
    char c = text.charAt(index);
    if (lowers) {
      return "İÌÍĨ".indexOf(c) >= 0
          || ("IJĮ".indexOf(c) >= 0 && index + 1 < text.length() && !isBase(text, index + 1));
    }
    return "ßŉǰΐΰև".indexOf(c) >= 0
        || (c >= 0x1E96 && c <= 0x1E9A)
        || (c >= 0x1F50 && c <= 0x1FFC)
        || (c >= 0xFB00 && c <= 0xFB17);
  }
}
