package baton.benchmarks.report;

import java.util.stream.IntStream;

/**
 * What a fault cost. Each time is infinite if it had not come when the run ended. Gaps are counted
 * in whole ticks of 10 ms.
 *
 * @param stallSeconds the longest time without a hot sale, from the fault on
 * @param resumedAfterSeconds from the fault to the end of that stall, so that a few replies which
 *     were already on their way do not count as recovery
 * @param gapSeconds the longest time without any answer, from the fault on
 * @param longestWaitMillis among the arrivals from the second before the fault on
 * @param normalAfterSeconds until arrivals have a p99 of at most one and a half times that before
 *     the fault, for five seconds in a row. It counts from a sudden fault, from the end of a flood,
 *     and from the first second that planned work disturbed
 */
public record Recovery(
    double stallSeconds,
    double resumedAfterSeconds,
    double gapSeconds,
    double longestWaitMillis,
    double normalAfterSeconds,
    double p99BeforeMillis) {
  private static final double NORMAL_FACTOR = 1.5;
  private static final int NORMAL_FOR_SECONDS = 5;

  /** A stretch of ticks in which nothing was counted. */
  private record Gap(int ticks, int endTick) {
    static Gap longest(long[] counts, double fromSecond) {
      Gap longest = new Gap(0, (int) (fromSecond * RunSamples.TICKS_PER_SECOND));
      for (int tick = longest.endTick, quiet = 0; tick < counts.length; tick++) {
        quiet = counts[tick] == 0 ? quiet + 1 : 0;
        if (quiet > longest.ticks) {
          longest = new Gap(quiet, tick + 1);
        }
      }
      return longest;
    }

    double seconds() {
      return (double) ticks / RunSamples.TICKS_PER_SECOND;
    }
  }

  static Recovery of(RunSamples samples, FaultSpan fault) {
    Gap stall = Gap.longest(samples.hotSoldEachTick, fault.startSecond());
    // The first sale may have come at the very end of its tick.
    double resumed =
        stall.endTick >= samples.hotSoldEachTick.length
            ? Double.POSITIVE_INFINITY
            : (stall.endTick + 1.0) / RunSamples.TICKS_PER_SECOND;
    // Arrivals of the last second before the fault may be caught by it.
    int firstCaught = Math.clamp((long) fault.startSecond() - 1, 0, samples.seconds.length);
    double before = samples.total(0, firstCaught).p99Millis();
    return new Recovery(
        stall.seconds(),
        resumed - fault.startSecond(),
        Gap.longest(samples.answeredEachTick, fault.startSecond()).seconds(),
        samples.total(firstCaught, samples.seconds.length).waits.millisAt(100),
        normalAfterSeconds(samples, fault, NORMAL_FACTOR * before),
        before);
  }

  private static double normalAfterSeconds(
      RunSamples samples, FaultSpan fault, double normalMillis) {
    double normalFrom = firstNormalSecond(samples, fault, normalMillis);
    double countedFrom =
        switch (fault.kind()) {
          case SUDDEN, NOISE -> fault.startSecond();
          case FLOOD -> fault.endSecond();
          case PLANNED ->
              IntStream.range((int) fault.startSecond(), samples.seconds.length)
                  .filter(number -> samples.seconds[number].p99Millis() > normalMillis)
                  .findFirst()
                  .orElse(samples.seconds.length);
        };
    return Math.max(0, normalFrom - countedFrom);
  }

  /**
   * The calm must outlast the fault, or the seconds in which a deploy compiles would pass for it.
   */
  private static double firstNormalSecond(
      RunSamples samples, FaultSpan fault, double normalMillis) {
    int normal = 0;
    for (int number = (int) fault.startSecond(); number < samples.seconds.length; number++) {
      normal = samples.seconds[number].p99Millis() <= normalMillis ? normal + 1 : 0;
      if (Math.min(normal, number + 1 - (int) fault.endSecond()) >= NORMAL_FOR_SECONDS) {
        return number + 1 - normal;
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
