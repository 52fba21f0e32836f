package baton.abi.charges;

import static baton.abi.charges.LibrarySizes.count;
import static baton.abi.charges.LibrarySizes.times;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.ParsePosition;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Encodings and parsers whose result or work can be many times their input. Each pays or needs room
 * beforehand, since the charge that follows the call would come too late for the heap.
 */
public final class Expansions {
  /** A percent sign and two digits, for each of a character's bytes. */
  private static final int ESCAPE_CHARACTERS = 3;

  private static final int BYTES_PER_PAIR_IN_A_LOCALE = 16;

  /** A pattern may repeat a symbol, or the name of a month, any number of times. */
  private static final int LONGEST_SYMBOL = 100;

  private static final int LONGEST_DATE_PATTERN = 1_000;

  /** How a formatter's {@code toString} shows the width of a padded part. */
  private static final Pattern WIDTH = Pattern.compile(",(\\d{1,10})(?:,'.')?\\)", Pattern.DOTALL);

  /** The parts that may print a whole symbol. The others print no more than their descriptions. */
  private static final Pattern WORDED_PART = Pattern.compile("Text|Localized|Zone|Period|Chrono");

  /** The JDK copies a description once for each level at which formatters are nested. */
  private static final int COPIES_OF_A_DESCRIPTION = 12;

  private static final int SHORT_DESCRIPTION = 512;

  private Expansions() {}

  public static void hex(Object format, Object bytes, Meter meter) {
    meter.requireRoom(hexLength(format, count(bytes)));
  }

  public static void hex(Object format, Object bytes, long from, long to, Meter meter) {
    meter.requireRoom(hexLength(format, to > count(bytes) || from < 0 ? 0 : to - from));
  }

  public static void hexAppended(Object format, Object bytes, Meter meter) {
    meter.allocate(hexLength(format, count(bytes)));
  }

  public static void hexAppended(Object format, Object bytes, long from, long to, Meter meter) {
    meter.allocate(hexLength(format, to > count(bytes) || from < 0 ? 0 : to - from));
  }

  private static long hexLength(Object format, long bytes) {
    return format instanceof HexFormat hex && bytes > 0
        ? times(bytes, 2L + hex.prefix().length() + hex.suffix().length())
            + times(bytes - 1, hex.delimiter().length())
        : 0;
  }

  /** An encoder does not tell its line separator, so ever longer samples find its first. */
  public static void base64(Object encoder, Object input, Meter meter) {
    long bytes = input instanceof ByteBuffer buffer ? buffer.remaining() : count(input);
    if (encoder instanceof Base64.Encoder lines
        && lines != Base64.getEncoder()
        && lines != Base64.getUrlEncoder()) {
      for (int sample = 6; sample < bytes; sample *= 2) {
        int separator = lines.encode(new byte[sample]).length - sample / 3 * 4;
        if (separator > 0) {
          meter.requireRoom(times(bytes / sample, separator));
          return;
        }
      }
    }
  }

  /** For the stream that an encoder writes to, where no compiled call stands. */
  public static Object output(Object stream) {
    return stream == null ? null : new Output((OutputStream) stream);
  }

  public static void escaped(Object input, Meter meter) {
    if (input instanceof String || input instanceof URI) {
      long foreign = input.toString().chars().filter(c -> c >= 0x80).count();
      meter.requireRoom(foreign * ESCAPE_CHARACTERS);
    }
  }

  /** Each use of a locale may list every prefix of its variants. */
  public static void locale(Object name, Meter meter) {
    meter.requireRoom(times(count(name), count(name) * BYTES_PER_PAIR_IN_A_LOCALE));
  }

  /** Each use of a formatter costs the same, however many parts its pattern has. */
  public static void datePattern(Object pattern, Meter meter) {
    if (count(pattern) > LONGEST_DATE_PATTERN) {
      throw meter.limitExceeded(
          "a pattern for dates of over " + LONGEST_DATE_PATTERN + " characters");
    }
  }

  /** For what a formatter appends to, where no compiled call stands. */
  public static Object appendable(Object target) {
    return target == null || !LibrarySizes.isLibrary(target)
        ? target
        : new Appended((Appendable) target);
  }

  public static void symbol(Object text, Meter meter) {
    if (count(text) > LONGEST_SYMBOL) {
      throw meter.limitExceeded("a format's symbol of over " + LONGEST_SYMBOL + " characters");
    }
  }

  public static void symbols(Object texts, Meter meter) {
    if (texts instanceof Map<?, ?> byValue && LibrarySizes.isLibrary(texts)) {
      byValue.values().forEach(text -> symbol(text, meter));
    }
  }

  public static void currencySigns(Object pattern, Meter meter) {
    if (pattern instanceof String signs) {
      meter.requireRoom(signs.chars().filter(c -> c == '\u00a4').count() * LONGEST_SYMBOL);
    }
  }

  /**
   * A builder shares a formatter that is appended to it, and so can double in size for nothing. It
   * pays instead for the most text that the formatter can give.
   */
  public static void appended(Object formatter, Meter meter) {
    if (formatter instanceof DateTimeFormatter) {
      String parts = formatter.toString();
      long widths = WIDTH.matcher(parts).results().mapToLong(w -> Long.parseLong(w.group(1))).sum();
      long symbols = WORDED_PART.matcher(parts).results().count();
      long describing = times(parts.length() - SHORT_DESCRIPTION, COPIES_OF_A_DESCRIPTION);
      meter.allocate(widths + parts.length() + symbols * LONGEST_SYMBOL + describing);
    }
  }

  public static void parsed(Object format, Object text, Meter meter) {
    parsed(format, text, new ParsePosition(0), meter);
  }

  /** A format that gives a {@code BigDecimal} takes as long as that class's own constructor. */
  public static void parsed(Object format, Object text, Object start, Meter meter) {
    if (format instanceof DecimalFormat decimal
        && decimal.isParseBigDecimal()
        && text instanceof String whole
        && start instanceof ParsePosition position) {
      DecimalFormatSymbols symbols = decimal.getDecimalFormatSymbols();
      long digits = 0;
      int at = Math.max(0, position.getIndex());
      for (; at < whole.length(); at++) {
        char c = whole.charAt(at);
        if (Character.isDigit(c)) {
          digits++;
        } else if (digits > 0
            && c != symbols.getDecimalSeparator()
            && c != symbols.getMonetaryDecimalSeparator()
            && !(decimal.isGroupingUsed()
                && (c == symbols.getGroupingSeparator()
                    || c == symbols.getMonetaryGroupingSeparator()))) {
          break;
        }
      }
      meter.spendTicks(Math.max(0, at - position.getIndex()));
      Numbers.parsedDigits(digits, meter);
    }
  }

  private record Appended(Appendable target) implements Appendable {
    @Override
    public Appendable append(CharSequence text) throws IOException {
      Text.characters(text, Context.current().meter);
      return target.append(text);
    }

    @Override
    public Appendable append(CharSequence text, int start, int end) throws IOException {
      return append(text.subSequence(start, end));
    }

    @Override
    public Appendable append(char character) throws IOException {
      return append(String.valueOf(character));
    }
  }

  private static final class Output extends FilterOutputStream {
    Output(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int value) throws IOException {
      Text.character(Context.current().meter);
      out.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Allocation.bytes(length, Context.current().meter);
      out.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
