package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.count;
import static baton.abi.charges.LibrarySizes.times;

import baton.Entity;
import baton.abi.codec.Encodable;
import baton.abi.journal.Leaves;
import baton.abi.meter.Meter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Charges for building text, at one byte for each character. */
public final class Text {
  /** Below this, a result may be paid for after it is built. */
  private static final int SMALL_CHARACTERS = 1 << 16;

  private static final int NUMBER_CHARACTERS = 4;
  private static final int TICKS_PER_FORMAT = 64;

  /** The JDK looks through the class path for a charset that it does not know. */
  private static final int TURNS_PER_RARE_CHARSET = 2_048;

  private static final Set<String> COMMON_CHARSETS =
      Set.of("UTF-8", "utf-8", "UTF8", "utf8", "US-ASCII", "ISO-8859-1", "UTF-16");

  private static final Pattern HASH_OR_PERCENT = Pattern.compile("%[-#+ ,(<$.\\d]*+(?:([hH])|%)");

  private Text() {}

  public static void charset(Object name, Meter meter) {
    if (name != null && !COMMON_CHARSETS.contains(name)) {
      JdkLoops.turns(TURNS_PER_RARE_CHARSET, meter);
      JdkLoops.sized(name, meter);
    }
  }

  public static void characters(Object text, Meter meter) {
    meter.allocate(count(text));
  }

  /** Called as the application returns the text of one of its objects. */
  public static void returned(Object text, Meter meter) {
    if (meter.printsObjects()) {
      characters(text, meter);
    }
  }

  public static void character(Meter meter) {
    meter.allocate(1);
  }

  public static void number(Meter meter) {
    meter.allocate(NUMBER_CHARACTERS);
  }

  /** Called after a builder has grown by the text of some object. */
  public static void lengthened(Object builder, long lengthBefore, Meter meter) {
    Allocation.bytes(count(builder) - lengthBefore, meter);
  }

  public static void lengthTo(Object builder, long length, Meter meter) {
    Allocation.bytes(length - count(builder), meter);
  }

  public static void repeated(Object text, long copies, Meter meter) {
    meter.allocate(times(count(text), copies));
  }

  /** Trimming reads as far as the blanks at each end go. */
  public static void blanks(Object text, Meter meter) {
    if (text instanceof String whole) {
      int start = 0;
      int end = whole.length();
      while (start < end && isBlank(whole.charAt(start))) {
        start++;
      }
      while (start < end && isBlank(whole.charAt(end - 1))) {
        end--;
      }
      meter.spendTicks(2L * (whole.length() - (end - start)));
    }
  }

  private static boolean isBlank(char character) {
    return character <= ' ' || Character.isWhitespace(character);
  }

  public static void indented(Object text, long spaces, Meter meter) {
    if (text instanceof String lines && spaces > 0) {
      meter.requireRoom(times(lines.lines().count(), spaces));
    }
  }

  public static void replaced(Object text, Object target, Object replacement, Meter meter) {
    long growth = count(replacement) - count(target);
    if (times(count(text) + 1, growth) > SMALL_CHARACTERS) {
      meter.requireRoom(times(occurrences(text.toString(), target), growth));
    }
  }

  public static void joined(Object delimiter, Object parts, Meter meter) {
    meter.requireRoom(times(count(parts) - 1, count(delimiter)));
    if (parts instanceof Object[]) {
      Nesting.printedElements(parts, meter);
    } else if (parts != null && LibrarySizes.isLibrary(parts) && count(parts) > 0) {
      Nesting.printed(parts, meter);
    }
  }

  public static void joinedBy(Object joiner, Meter meter) {
    if (joiner instanceof StringJoiner parts) {
      // A length beyond the largest string has wrapped round.
      meter.allocate(Integer.toUnsignedLong(parts.length()));
    }
  }

  /** A joiner shares one delimiter, so its length could grow for nothing until it wrapped round. */
  public static void joinerFits(Object joiner, Meter meter) {
    if (joiner instanceof StringJoiner parts
        && Integer.toUnsignedLong(parts.length()) > meter.limits().allocatedBytes()) {
      joinedBy(joiner, meter);
    }
  }

  /** The JDK keeps a string for each line until it has joined them again. */
  public static void lines(Object text, Meter meter) {
    if (text instanceof String whole && whole.length() > SMALL_CHARACTERS) {
      long breaks = whole.chars().filter(c -> c == '\n' || c == '\r').count();
      meter.requireRoom(breaks * LibrarySizes.STRING_BYTES);
    }
  }

  public static void bitsPrinted(Object set, Meter meter) {
    if (set instanceof BitSet bits) {
      meter.allocate((long) bits.cardinality() * NUMBER_CHARACTERS);
    }
  }

  /** A format may ask for any width or precision, and may repeat an argument. */
  public static void formatted(Object format, Object arguments, Meter meter) {
    Nesting.printedElements(arguments, meter);
    meter.spendTicks(TICKS_PER_FORMAT);
    if (format instanceof String pattern) {
      long longest = 0;
      for (Object argument : arguments instanceof Object[] all ? all : new Object[0]) {
        longest = Math.max(longest, Math.max(count(argument), Numbers.digits(argument)));
      }
      long repeats = pattern.chars().filter(c -> c == '$' || c == '<' || c == '{').count();
      meter.requireRoom(widthsIn(pattern) + times(longest, repeats + 1));
    }
  }

  /** {@code %h} prints the JDK's own hash of an argument, which may be built from an address. */
  public static void hashesShown(Object format, Object arguments, Meter meter) {
    if (format instanceof String pattern
        && arguments instanceof Object[] all
        && !Arrays.stream(all).allMatch(Text::hasSteadyHash)
        && HASH_OR_PERCENT.matcher(pattern).results().anyMatch(found -> found.start(1) >= 0)) {
      throw meter.unsupported(
          "%h beside an argument whose hash may differ on every worker. Format its hashCode()");
    }
  }

  private static boolean hasSteadyHash(Object value) {
    return value == null
        || value instanceof String
        || value instanceof Integer
        || value instanceof Long
        || value instanceof Entity
        || value instanceof Encodable
        || Leaves.sizeBound(value) < Leaves.UNKNOWN_SIZE;
  }

  private static long widthsIn(String format) {
    long total = 0;
    long number = 0;
    boolean inSpecifier = false;
    for (char c : format.toCharArray()) {
      if (inSpecifier && c >= '0' && c <= '9') {
        number = Math.min(number * 10 + (c - '0'), Integer.MAX_VALUE);
      } else {
        total += number;
        number = 0;
        inSpecifier = c == '%' ? !inSpecifier : inSpecifier && !Character.isLetter(c);
      }
    }
    return total;
  }

  private static long occurrences(String text, Object target) {
    if (!(target instanceof String part) || part.isEmpty()) {
      return text.length() + 1L;
    }
    long found = 0;
    for (int at = text.indexOf(part); at >= 0; at = text.indexOf(part, at + part.length())) {
      found++;
    }
    return found;
  }
}
