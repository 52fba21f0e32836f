package baton.engine.state;

import java.util.UUID;

/**
 * A request ID in the canonical lower-case form of a UUIDv7 has a date. Its record may be dropped
 * once a committed snapshot's expiry horizon is past that date.
 */
public final class DatedIds {
  /** Later than every horizon. */
  public static final long UNDATED = Long.MAX_VALUE;

  static final int LENGTH = 36;

  /** Each t is a digit of the time, x is any digit, and v is a digit of the variant. */
  private static final String FORM = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";

  private DatedIds() {}

  /** An ID with that date, and with the other bits of a random UUID. */
  public static String of(long millis, UUID random) {
    long high = millis << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** Milliseconds since 1970, or {@link #UNDATED}. */
  public static long millisOf(String id) {
    if (id.length() != LENGTH) {
      return UNDATED;
    }
    long millis = 0;
    for (int i = 0; i < LENGTH; i++) {
      char wanted = FORM.charAt(i);
      char found = id.charAt(i);
      int digit = digitOf(found);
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

  private static int digitOf(char character) {
    return character > 'f' || (character >= 'A' && character <= 'F')
        ? -1
        : Character.digit(character, 16);
  }
}
