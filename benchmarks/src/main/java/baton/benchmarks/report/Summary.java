package baton.benchmarks.report;

import java.util.Arrays;

/** The published figures of a run. {@code recovery} is null if it had no fault. */
public record Summary(
    double soldPerSecond,
    long sold,
    double hotPercent,
    long answered,
    long aborted,
    long retried,
    long unanswered,
    Percentiles all,
    Percentiles hot,
    Percentiles cold,
    Percentiles companions,
    long worstSecondSold,
    double worstSecondP99Millis,
    double workerCpuMicrosPerSale,
    Double logCpuMicrosPerSale,
    double driverCpuMicrosPerRequest,
    Recovery recovery) {

  public record Percentiles(long count, double p50Millis, double p99Millis, double p999Millis) {
    static Percentiles of(Waits waits) {
      return new Percentiles(
          waits.count(), waits.millisAt(50), waits.millisAt(99), waits.millisAt(99.9));
    }
  }

  static Summary of(Run run) {
    Tally tally = run.tally();
    Usage usage = run.usage();
    Tally.Second total = tally.total(0, tally.seconds.length);
    double microsPerSale = 1e6 / Math.max(1, total.sold);
    return new Summary(
        (double) total.sold / tally.seconds.length,
        total.sold,
        100.0 * total.hotSold / Math.max(1, total.sold),
        total.answered,
        total.aborted,
        total.retried,
        tally.unanswered,
        Percentiles.of(total.waits),
        Percentiles.of(tally.hot),
        Percentiles.of(tally.cold),
        Percentiles.of(tally.companions),
        Arrays.stream(tally.seconds).mapToLong(second -> second.sold).min().orElseThrow(),
        Arrays.stream(tally.seconds).mapToDouble(Tally.Second::p99Millis).max().orElseThrow(),
        usage.workerCpuSeconds() * microsPerSale,
        usage.logCpuSeconds() == null ? null : usage.logCpuSeconds() * microsPerSale,
        usage.driverCpuSeconds() * 1e6 / Math.max(1, total.answered),
        run.faultSecond() == null ? null : Recovery.of(tally, run.faultSecond()));
  }
}
