package baton.abi.codec;

import java.util.Arrays;

/**
 * A direct-mapped cache of the short strings that one encoding has written. It looks at a few
 * characters of each and never searches, so it costs a fraction of what {@link BackReferences}
 * does, and may miss a repeat. What it finds depends only on the strings, so equal values still
 * give equal bytes.
 */
final class RecentStrings {
  private static final int SLOT_BITS = 8;

  /**
   * For each slot, the number of the encoding that filled it in the high half, and the string's
   * fingerprint in the low half. A new encoding thus needs no clearing.
   */
  private final long[] stamps = new long[1 << SLOT_BITS];

  private final String[] strings = new String[stamps.length];
  private final int[] numbers = new int[stamps.length];
  private int encoding = 1;

  /**
   * The number of an equal string, or {@link BackReferences#NEW} after giving this one the new
   * number.
   */
  int numberOf(String text, int newNumber) {
    int fingerprint = fingerprintOf(text);
    int slot = fingerprint >>> (Integer.SIZE - SLOT_BITS);
    long stamp = (long) encoding << Integer.SIZE | Integer.toUnsignedLong(fingerprint);
    if (stamps[slot] == stamp && text.equals(strings[slot])) {
      return numbers[slot];
    }
    stamps[slot] = stamp;
    strings[slot] = text;
    numbers[slot] = newNumber;
    return BackReferences.NEW;
  }

  void clear() {
    if (++encoding == 0) {
      Arrays.fill(stamps, 0);
      encoding = 1;
    }
  }

  /** Keys and IDs mostly differ at the end. */
  private static int fingerprintOf(String text) {
    int length = text.length();
    int sample = length;
    if (length >= 4) {
      sample +=
          (text.charAt(length - 1) << 3)
              + (text.charAt(length - 2) << 9)
              + (text.charAt(length - 3) << 15)
              + (text.charAt(length - 4) << 21)
              + (text.charAt(0) << 26);
    } else {
      sample += text.hashCode();
    }
    return sample * 0x9E3779B9;
  }
}
