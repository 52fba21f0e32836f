package baton;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.HexFormat;

/**
 * For Baton's own use: turns the keys of an {@link Index} into strings that sort as the keys do.
 * The application's code takes no part, so no deploy can change an order. Stored state and cursors
 * hold these strings, so their form can never change.
 *
 * <p>Each part is a letter for its kind and then its value, in a form that shows where it ends. So
 * a key is just its parts, one after another.
 */
public final class IndexKeys {
  /** Greater than every key. */
  public static final String END = "\uffff";

  /** A key with this after it is greater than that key, and less than any other that is greater. */
  public static final String NEXT = "\0";

  /** Stands before each group in the path of an index. */
  static final char GROUP = '/';

  static final int MAX_PARTS = 8;

  private static final char NUMBER = 'a';
  private static final char DATE = 'b';
  private static final char INSTANT = 'c';
  private static final char STRING = 'd';
  private static final char ENTITY = 'e';

  /** A number begins with its count of digits: above this if it is positive, and else below. */
  private static final char NO_DIGITS = 'P';

  private static final String END_OF_TEXT = "\0";
  private static final String ESCAPED_END = END_OF_TEXT + END;

  /** No key makes a longer one. */
  private static final int MAX_CURSOR_LENGTH = 1 << 16;

  private IndexKeys() {}

  /** Throws {@link IllegalArgumentException} unless it is a part of a key. */
  public static String encode(Object part) {
    if (part instanceof Long || part instanceof Integer) {
      return NUMBER + number(((Number) part).longValue());
    } else if (part instanceof LocalDate date) {
      return DATE + number(date.toEpochDay());
    } else if (part instanceof Instant time) {
      return INSTANT + number(time.getEpochSecond()) + number(time.getNano());
    } else if (part instanceof String text && text.length() <= Entity.MAX_KEY_LENGTH) {
      return STRING + text(text);
    } else if (part instanceof Entity entity) {
      return ENTITY + text(entity.toString());
    }
    throw new IllegalArgumentException(
        "a part of a key is an Integer, a Long, a LocalDate, an Instant, an entity or a String of up to "
            + Entity.MAX_KEY_LENGTH
            + " characters");
  }

  /** Hexadecimal, without the leading digits that only repeat the sign. */
  private static String number(long value) {
    int digits = (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value) + 3) / 4;
    char count = (char) (value < 0 ? NO_DIGITS - 1 - digits : NO_DIGITS + digits);
    return count + HexFormat.of().toHexDigits(value, digits);
  }

  private static String text(String text) {
    return text.replace(END_OF_TEXT, ESCAPED_END) + END_OF_TEXT;
  }

  /** An encoded key or path for people, with commas between parts and a slash before a group. */
  public static String textOf(String encoded) {
    return new Decoder(encoded, false).all();
  }

  /** The same, but if it has several parts, a backslash precedes each separator within one. */
  public static String escapedTextOf(String encoded) {
    Decoder first = new Decoder(encoded, false);
    String alone = encoded.isEmpty() ? "" : first.part(encoded.charAt(first.at++)).toString();
    return first.at == encoded.length() ? alone : new Decoder(encoded, true).all();
  }

  /** It uses modified UTF-8, since a key may hold a lone surrogate. */
  public static String toCursor(String encoded) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      new DataOutputStream(bytes).writeUTF(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} if {@link #toCursor} cannot have made it. */
  public static String fromCursor(String cursor) {
    try {
      if (cursor.length() <= MAX_CURSOR_LENGTH) {
        ByteArrayInputStream bytes =
            new ByteArrayInputStream(Base64.getUrlDecoder().decode(cursor));
        String encoded = new DataInputStream(bytes).readUTF();
        if (!encoded.isEmpty() && bytes.available() == 0) {
          return encoded;
        }
      }
    } catch (IOException | IllegalArgumentException damaged) {
      // The JDK's words for it may differ between workers, so they stay out of the reply.
    }
    throw new IllegalArgumentException("a cursor is null, or the next of an earlier page");
  }

  private static final class Decoder {
    private final String encoded;
    private final boolean escapes;
    private int at;

    Decoder(String encoded, boolean escapes) {
      this.encoded = encoded;
      this.escapes = escapes;
    }

    String all() {
      StringBuilder text = new StringBuilder();
      for (String separator = ""; at < encoded.length(); ) {
        char kind = encoded.charAt(at++);
        text.append(kind == GROUP ? GROUP : separator + part(kind));
        separator = kind == GROUP ? "" : ", ";
      }
      return text.toString();
    }

    private Object part(char kind) {
      return switch (kind) {
        case NUMBER -> number();
        case DATE -> LocalDate.ofEpochDay(number());
        case INSTANT -> Instant.ofEpochSecond(number(), number());
        default -> escapes ? escaped(text(), kind) : text();
      };
    }

    /** An entity's first slash is its own, since no class has one in its name. */
    private static String escaped(String text, char kind) {
      int start = kind == ENTITY ? text.indexOf('/') + 1 : 0;
      String rest = text.substring(start).replace("\\", "\\\\");
      return text.substring(0, start) + rest.replace("/", "\\/").replace(",", "\\,");
    }

    private long number() {
      int count = encoded.charAt(at++) - NO_DIGITS;
      long value = count < 0 ? -1 : 0;
      for (int left = count < 0 ? ~count : count; left > 0; left--) {
        value = value << 4 | HexFormat.fromHexDigit(encoded.charAt(at++));
      }
      return value;
    }

    private String text() {
      int end = encoded.indexOf(END_OF_TEXT, at);
      while (encoded.startsWith(ESCAPED_END, end)) {
        end = encoded.indexOf(END_OF_TEXT, end + 1);
      }
      String text = encoded.substring(at, end).replace(ESCAPED_END, END_OF_TEXT);
      at = end + 1;
      return text;
    }
  }
}
