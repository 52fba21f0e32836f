package baton.engine.scheduler.host;

import baton.abi.EntityType;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A heuristic: notices keys that end in a rising number, as a file system notices a scan, and names
 * those that come next. Such a key comes from a busy object's counter, so no scout can find it, and
 * each would otherwise strike every request behind it.
 */
final class ReadAhead {
  private static final int MAX_AHEAD = 4_096;

  /**
   * Keys that are used once often come in runs of about this many, beyond which guesses are wasted.
   */
  private static final int SHORT_RUN = 16;

  /**
   * The queue for new hot keys grows while it waits, so their scan gets this far ahead in few round
   * trips.
   */
  private static final int QUICK_START = 128;

  private static final int MAX_STEP = 8;

  private static final int MAX_DIGITS = 15;
  private static final int MAX_SCANS = 1 << 14;

  // A scan is forgotten after so many periods without a step. Few keys are hot, so theirs stay
  // longer.
  private static final int PERIODS_FOR_A_STEP = 1;
  private static final int PERIODS_FOR_A_HOT_STEP = 6;

  private record Series(int typeNumber, String prefix, boolean isOfHotKeys) {}

  private static final class Scan {
    long last;
    long namedUpTo;

    /** The latest number that was no step, and from which a new scan may begin. */
    long stray;

    // The steps in this period and in the one before.
    int stepCount;
    int earlierStepCount;
    int idlePeriods;

    Scan(long number) {
      last = number;
      stray = number;
    }
  }

  private final Map<Series, Scan> scans = new HashMap<>();

  /**
   * The host has used an object that it had to fetch, for the first time, or an object has become
   * hot. Those are separate scans, so that scattered uses of the keys ahead do not hide the second
   * kind.
   */
  void note(EntityType type, String key, boolean isHot, Consumer<String> next) {
    int start = key.length();
    while (start > 0 && key.length() - start < MAX_DIGITS && isDigit(key.charAt(start - 1))) {
      start--;
    }
    if (start == key.length()) {
      return;
    }
    long number = Long.parseLong(key, start, key.length(), 10);
    Series series = new Series(type.number(), key.substring(0, start), isHot);
    Scan scan = scans.get(series);
    if (scan == null && scans.size() < MAX_SCANS) {
      scans.put(series, new Scan(number));
      if (isHot) {
        next.accept(series.prefix + (number + 1));
      }
    } else if (scan != null && step(scan, number)) {
      // It stays about two periods ahead, so that an owner may stall for that long.
      long steps = Math.max(scan.stepCount, scan.earlierStepCount);
      long upTo =
          number
              + Math.min(
                  MAX_AHEAD,
                  isHot
                      ? Math.max(2 * steps, Math.min(steps * steps, QUICK_START))
                      : Math.min(2 * steps, steps * steps / SHORT_RUN));

      for (scan.namedUpTo = Math.max(scan.namedUpTo, number); scan.namedUpTo < upTo; ) {
        next.accept(series.prefix + ++scan.namedUpTo);
      }
    }
  }

  void endPeriod() {
    scans
        .entrySet()
        .removeIf(
            each ->
                ++each.getValue().idlePeriods
                    > (each.getKey().isOfHotKeys ? PERIODS_FOR_A_HOT_STEP : PERIODS_FOR_A_STEP));
    for (Scan scan : scans.values()) {
      scan.earlierStepCount = scan.stepCount;

      scan.stepCount = 0;
    }
  }

  /** Returns whether the number goes on with the scan, or begins another. */
  private static boolean step(Scan scan, long number) {
    if (number <= scan.last || number > scan.last + MAX_STEP) {
      boolean beginsAnew = number == scan.stray + 1;
      scan.stray = number;
      if (!beginsAnew) {
        return false;
      }
      scan.namedUpTo = number;
      scan.stepCount = 0;
      scan.earlierStepCount = 0;
    }
    scan.last = number;
    scan.stepCount++;
    scan.idlePeriods = 0;
    return true;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
