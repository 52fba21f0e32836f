package baton.steps.calls;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes JSON tokens straight into UTF-8 bytes. The caller supplies the commas and brackets.
 *
 * <p>Results are part of a batch's digest, so their bytes must not change with a library's version.
 */
public final class JsonWriter {
  private static final String HEX = "0123456789abcdef";
  private static final int MAX_BYTES_PER_CHAR = 6;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The two digits of each number below 100. */
  private static final byte[] DIGIT_PAIRS =
      IntStream.range(100, 200)
          .mapToObj(n -> Integer.toString(n).substring(1))
          .collect(Collectors.joining())
          .getBytes(StandardCharsets.US_ASCII);

  /** Whether each ASCII character stands for itself inside a string. */
  private static final boolean[] IS_PLAIN = new boolean[0x80];

  static {
    Arrays.fill(IS_PLAIN, ' ', 0x80, true);
    IS_PLAIN['"'] = false;
    IS_PLAIN['\\'] = false;
  }

  /**
   * A piece of JSON that is written often, such as a field's name. A short one is also kept as two
   * longs, so that writing it takes two stores and no array copy.
   */
  record Fragment(byte[] bytes, long firstWord, long secondWord) {
    Fragment(byte[] bytes) {
      this(bytes, wordAt(bytes, 0), wordAt(bytes, Long.BYTES));
    }

    private static long wordAt(byte[] bytes, int offset) {
      return (long) WORD.get(Arrays.copyOf(bytes, 2 * Long.BYTES), offset);
    }
  }

  private final int maxBytes;
  private byte[] bytes;
  private int size;

  public JsonWriter() {
    this(128, Integer.MAX_VALUE - 64);
  }

  /** Going past {@code maxBytes} throws {@link ResultTooLarge}. */
  public JsonWriter(int expectedBytes, int maxBytes) {
    this(new byte[expectedBytes], maxBytes);
  }

  JsonWriter(byte[] buffer, int maxBytes) {
    this.maxBytes = maxBytes;
    bytes = buffer;
  }

  /** The backing array, good up to {@link #size}. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    checkSize();
    return Arrays.copyOf(bytes, size);
  }

  public JsonWriter mark(char punctuation) {
    reserve(1);
    bytes[size++] = (byte) punctuation;
    return this;
  }

  public JsonWriter raw(byte[] json) {
    reserve(json.length);
    System.arraycopy(json, 0, bytes, size, json.length);
    size += json.length;
    return this;
  }

  JsonWriter raw(Fragment json) {
    if (json.bytes.length > 2 * Long.BYTES || bytes.length - size < 2 * Long.BYTES) {
      return raw(json.bytes);
    }
    WORD.set(bytes, size, json.firstWord);
    WORD.set(bytes, size + Long.BYTES, json.secondWord);
    size += json.bytes.length;
    return this;
  }

  /** Text that needs no quotes and no escapes. */
  @SuppressWarnings("deprecation") // The one way to copy ASCII without a temporary array.
  public JsonWriter ascii(String json) {
    reserve(json.length());
    json.getBytes(0, json.length(), bytes, size);
    size += json.length();
    return this;
  }

  public JsonWriter number(long value) {
    if (value < 0) {
      return ascii(Long.toString(value));
    }
    int digits = 1;
    for (long bound = 10; digits < 19 && value >= bound; bound *= 10) {
      digits++;
    }
    reserve(digits);
    byte[] into = bytes;
    int at = size + digits;
    long rest = value;
    for (; rest >= 10; rest /= 100) {
      int pair = 2 * (int) (rest % 100);
      into[--at] = DIGIT_PAIRS[pair + 1];
      into[--at] = DIGIT_PAIRS[pair];
    }
    if (at > size) {
      into[--at] = (byte) ('0' + rest);
    }
    size += digits;
    return this;
  }

  /** Null is written as null. */
  public JsonWriter string(String text) {
    if (text == null) {
      return ascii("null");
    }
    mark('"');
    for (int i = copyWhilePlain(text); i < text.length(); i++) {
      reserve(MAX_BYTES_PER_CHAR);
      char next = text.charAt(i);
      if (isPlain(next)) {
        bytes[size++] = (byte) next;
      } else {
        unusual(next);
      }
    }
    return mark('"');
  }

  /** Copies the leading characters that need no escape and no more room, and returns how many. */
  private int copyWhilePlain(String text) {
    byte[] into = bytes;
    int start = size;
    int most = Math.min(text.length(), into.length - start);
    int count = 0;
    for (; count < most && isPlain(text.charAt(count)); count++) {
      into[start + count] = (byte) text.charAt(count);
    }
    size = start + count;
    return count;
  }

  private static boolean isPlain(char character) {
    return character < 0x80 && IS_PLAIN[character];
  }

  /** Surrogates are escaped one by one, so that a lone one survives. */
  private void unusual(char character) {
    if (character == '"' || character == '\\') {
      mark('\\').mark(character);
    } else if (character < ' ' || Character.isSurrogate(character)) {
      ascii("\\u");
      for (int shift = 12; shift >= 0; shift -= 4) {
        mark(HEX.charAt(character >> shift & 0xF));
      }
    } else if (character < 0x800) {
      bytes[size++] = (byte) (0xC0 | character >> 6);
      bytes[size++] = (byte) (0x80 | (character & 0x3F));
    } else {
      bytes[size++] = (byte) (0xE0 | character >> 12);
      bytes[size++] = (byte) (0x80 | (character >> 6 & 0x3F));
      bytes[size++] = (byte) (0x80 | (character & 0x3F));
    }
  }

  private void reserve(int moreBytes) {
    if (bytes.length - size < moreBytes) {
      checkSize();
      long doubled = Math.min(2L * bytes.length, maxBytes + 1L);
      bytes = Arrays.copyOf(bytes, (int) Math.max(Math.addExact(size, moreBytes), doubled));
    }
  }

  private void checkSize() {
    if (size > maxBytes) {
      throw new ResultTooLarge("the result is over " + maxBytes + " bytes of JSON");
    }
  }
}
