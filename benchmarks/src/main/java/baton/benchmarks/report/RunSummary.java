package baton.benchmarks.report;

import java.util.Arrays;

/** The published figures of a run. The last three are null unless it had such a fault. */
public record RunSummary(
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
    long overtakenMillis,
    Recovery recovery,
    NoiseSummary noise,
    FloodSummary flood) {

  public record Percentiles(long count, double p50Millis, double p99Millis, double p999Millis) {
    static Percentiles of(LatencyHistogram latencies) {
      return new Percentiles(
          latencies.count(),
          latencies.millisAt(50),
          latencies.millisAt(99),
          latencies.millisAt(99.9));
    }
  }

  static RunSummary of(MeasuredRun run) {
    RunSamples samples = run.tally();
    Usage usage = run.usage();
    RunSamples.Second total = samples.total(0, samples.seconds.length);
    FaultSpan fault = run.fault();
    FaultSpan.Kind kind = fault == null ? null : fault.kind();
    double microsPerSale = 1e6 / Math.max(1, total.sold);
    return new RunSummary(
        (double) total.sold / samples.seconds.length,
        total.sold,
        100.0 * total.hotSold / Math.max(1, total.sold),
        total.answered,
        total.aborted,
        total.retried,
        samples.unanswered,
        Percentiles.of(total.waits),
        Percentiles.of(samples.hot),
        Percentiles.of(samples.cold),
        Percentiles.of(samples.companions),
        Arrays.stream(samples.seconds).mapToLong(second -> second.sold).min().orElseThrow(),
        Arrays.stream(samples.seconds)
            .mapToDouble(RunSamples.Second::p99Millis)
            .max()
            .orElseThrow(),
        usage.workerCpuSeconds() * microsPerSale,
        usage.logCpuSeconds() == null ? null : usage.logCpuSeconds() * microsPerSale,
        usage.driverCpuSeconds() * 1e6 / Math.max(1, total.answered),
        samples.order.overtakenMillis(),
        fault == null ? null : Recovery.of(samples, fault),
        kind == FaultSpan.Kind.NOISE ? NoiseSummary.of(samples, fault) : null,
        kind == FaultSpan.Kind.FLOOD ? FloodSummary.of(samples, fault) : null);
  }
}
