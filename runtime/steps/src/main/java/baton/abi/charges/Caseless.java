package baton.abi.charges;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import baton.steps.release.CompilerRelease;
import java.util.Comparator;

/**
 * Charges for comparisons that ignore case. They convert each pair of characters that differ, which
 * takes hundreds of times as long as comparing them.
 */
public final class Caseless {
  /** The fixed price of a comparison covers fewer equal characters than this. */
  private static final int BLOCK_CHARACTERS = 32;

  private static final int TICKS_PER_EQUAL_BLOCK = 8;
  private static final int TICKS_PER_CONVERTED_CHARACTER = 8;

  private static final Comparator<String> METERED_ORDER =
      (first, second) -> {
        if (Context.current() instanceof Context context) {
          compared(first, second, context.meter);
        }
        return String.CASE_INSENSITIVE_ORDER.compare(first, second);
      };

  private Caseless() {}

  /** An equivalent of that order, which may be null, that pays as it goes. It cannot be stored. */
  @SuppressWarnings("unchecked")
  public static <T> T order(T order) {
    return String.CASE_INSENSITIVE_ORDER.equals(order)
            && Context.runningCompiler().isAtLeast(CompilerRelease.V0_3_1)
        ? (T) METERED_ORDER
        : order;
  }

  /** Charges as far as the texts agree, so long ones that differ early stay cheap to sort. */
  public static void compared(Object first, Object second, Meter meter) {
    if (!(first instanceof String one && second instanceof String other)) {
      return;
    }
    int end = Math.min(one.length(), other.length());
    int at = 0;
    for (; at < end; at++) {
      if (one.charAt(at) != other.charAt(at)) {
        int from = at > 0 && Character.isLowSurrogate(one.charAt(at)) ? at - 1 : at;
        int length = at + 1 - from;
        if (!one.regionMatches(true, from, other, from, length)) {
          break;
        }
        meter.spendTicks((long) TICKS_PER_CONVERTED_CHARACTER * length);
      }
    }
    meter.spendTicks((long) TICKS_PER_EQUAL_BLOCK * (at / BLOCK_CHARACTERS));
  }
}
