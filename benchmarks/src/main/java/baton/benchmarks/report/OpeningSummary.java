package baton.benchmarks.report;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A run that began with a step. Seconds are numbered from 1.
 *
 * @param keepsUpFromSecond the first second from which the answers never fall below 95% of the
 *     arrivals, both counted from that second on; null if there is none. An earlier backlog may
 *     remain, and shows in the latencies
 * @param worstLateSecond the second from the tenth on whose arrivals had the highest p99; null if
 *     the run was shorter
 */
public record OpeningSummary(
    Integer keepsUpFromSecond,
    double earlySoldPerSecond,
    double p99Millis,
    Integer worstLateSecond,
    Double worstLateP99Millis) {
  static final int EARLY_SECONDS = 5;
  private static final int FIRST_LATE_SECOND = 10;
  private static final double KEEPING_UP_SHARE = 0.95;

  static OpeningSummary of(RunSamples samples) {
    RunSamples.Second[] seconds = samples.seconds;
    Integer worst =
        IntStream.rangeClosed(FIRST_LATE_SECOND, seconds.length)
            .boxed()
            .max(Comparator.comparingDouble(number -> seconds[number - 1].p99Millis()))
            .orElse(null);
    return new OpeningSummary(
        IntStream.rangeClosed(1, seconds.length)
            .boxed()
            .filter(number -> keepsUpFrom(seconds, number))
            .findFirst()
            .orElse(null),
        Arrays.stream(seconds)
            .limit(EARLY_SECONDS)
            .mapToLong(second -> second.sold)
            .average()
            .orElseThrow(),
        samples.p99Millis(),
        worst,
        worst == null ? null : seconds[worst - 1].p99Millis());
  }

  private static boolean keepsUpFrom(RunSamples.Second[] seconds, int number) {
    double surplus = 0;
    for (int index = number - 1; index < seconds.length && surplus >= 0; index++) {
      surplus += seconds[index].answered - KEEPING_UP_SHARE * seconds[index].waits.count();
    }
    return surplus >= 0;
  }
}
