package baton.engine.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A request ID in the canonical lower-case form of a UUIDv7 has a date. Its record may be dropped
 * once a committed snapshot's expiry horizon is past that date.
 */
public final class DatedIds {
  /** Later than every horizon. */
  public static final long UNDATED = Long.MAX_VALUE;

  static final int LENGTH = 36;

  private static final long VARIANT_BITS = 0b10L << 62;

  /** Each t is a digit of the time, x is any digit, and v is a digit of the variant. */
  private static final String FORM = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";

  /** Each character's value as a digit, or -1. Branches on random digits would be mispredicted. */
  private static final int[] DIGITS =
      IntStream.range(0, 256).map("0123456789abcdef"::indexOf).toArray();

  private DatedIds() {}

  /** An ID with that date, and with the other bits of a random UUID. */
  public static String of(long millis, UUID random) {
    long high = millis << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** An ID with that date, and with 74 bits of a hash of at least 16 bytes. */
  public static String of(long millis, byte[] hash) {
    ByteBuffer bits = ByteBuffer.wrap(hash);
    return of(millis, new UUID(bits.getLong(), bits.getLong() >>> 2 | VARIANT_BITS));
  }

  /** Milliseconds since 1970, or {@link #UNDATED}. */
  public static long millisOf(String id) {
    if (id.length() != LENGTH) {
      return UNDATED;
    }
    return millisOf(id.getBytes(StandardCharsets.ISO_8859_1), 0);
  }

  /** The same for the {@link #LENGTH} characters of Latin-1 from that index on. */
  static long millisOf(byte[] bytes, int from) {
    // A pair of surrogates has become one byte.
    if (bytes.length - from < LENGTH) {
      return UNDATED;
    }
    long millis = 0;
    for (int i = 0; i < LENGTH; i++) {
      char wanted = FORM.charAt(i);
      int found = bytes[from + i] & 0xFF;
      int digit = DIGITS[found];
      boolean fits =
          switch (wanted) {
            case 't', 'x' -> digit >= 0;
            case 'v' -> digit >> 2 == 0b10;
            default -> found == wanted;
          };
      if (!fits) {
        return UNDATED;
      }
      millis = wanted == 't' ? millis << 4 | digit : millis;
    }
    return millis;
  }
}
