package baton.benchmarks.report;

/**
 * The p99 of the arrivals from the third and from the tenth second of a node's noise. Each is null
 * if the run ended sooner.
 */
public record NoiseSummary(Double p99FromThirdMillis, Double p99FromTenthMillis) {
  static NoiseSummary of(RunSamples samples, FaultSpan noise) {
    int first = (int) noise.startSecond();
    return new NoiseSummary(p99From(samples, first + 2), p99From(samples, first + 9));
  }

  private static Double p99From(RunSamples samples, int second) {
    int end = samples.seconds.length;
    return second < end ? samples.total(second, end).p99Millis() : null;
  }
}
