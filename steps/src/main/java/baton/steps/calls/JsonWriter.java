package baton.steps.calls;

import java.util.Arrays;

/**
 * Writes JSON tokens straight into UTF-8 bytes. The caller supplies the commas and brackets.
 *
 * <p>Results are part of a batch's digest, so their bytes must not change with a library's version.
 */
public final class JsonWriter {
  private static final String HEX = "0123456789abcdef";
  private static final int MAX_BYTES_PER_CHAR = 6;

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
    long rest = value;
    for (int i = size + digits - 1; i >= size; i--, rest /= 10) {
      bytes[i] = (byte) ('0' + rest % 10);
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
    return character >= ' ' && character < 0x80 && character != '"' && character != '\\';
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
