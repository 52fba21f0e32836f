package baton.benchmarks.report;

import static baton.benchmarks.report.TextReport.format;
import static baton.benchmarks.report.TextReport.latencies;
import static baton.benchmarks.report.TextReport.latency;

import java.util.List;
import java.util.OptionalDouble;

/** What one run's fault cost, in words. */
final class FaultLines {
  private FaultLines() {}

  static List<String> of(BenchReport report, MeasuredRun run) {
    if (run.fault() == null) {
      return List.of();
    }
    RunSummary summary = run.summary();
    Recovery recovery = summary.recovery();
    String cost =
        switch (run.fault().kind()) {
          case SUDDEN -> TextReport.recovery(recovery);
          case PLANNED -> planned(run.fault(), recovery);
          case NOISE -> noise(summary.noise(), recovery.p99BeforeMillis());
          case FLOOD -> flood(report, summary.flood(), recovery);
        };
    return List.of(
        "  " + cost,
        format(
            "  the longest gap in answers was %.2f s, and the longest wait %s",
            recovery.gapSeconds(), latency(recovery.longestWaitMillis())),
        StageLines.ofPauses(run.usage()));
  }

  private static String planned(FaultSpan work, Recovery recovery) {
    return format(
        "The work took %.1f s. Hot sales stalled for %.2f s, and from its first rise p99 was back near %s %s",
        work.endSecond() - work.startSecond(),
        recovery.stallSeconds(),
        latency(recovery.p99BeforeMillis()),
        TextReport.after(recovery.normalAfterSeconds()));
  }

  private static String noise(NoiseSummary noise, double beforeMillis) {
    return format(
        "Before the noise p99 was %s; from its third second %s; from its tenth %s",
        latency(beforeMillis),
        against(noise.p99FromThirdMillis(), beforeMillis),
        against(noise.p99FromTenthMillis(), beforeMillis));
  }

  private static String against(Double millis, double beforeMillis) {
    return millis == null
        ? "not measured"
        : format("%s (%.1f times)", latency(millis), millis / beforeMillis);
  }

  /** The peak is that of the best run without a fault, so the caller must have asked for one. */
  private static String flood(BenchReport report, FloodSummary flood, Recovery recovery) {
    OptionalDouble peak =
        report.runs().stream()
            .filter(run -> run.fault() == null)
            .mapToDouble(run -> run.summary().soldPerSecond())
            .max();
    return format(
        "In the flood it sold %.0f/s%s, with waits of %s. It refused %d after %s, and %d could not be sent. After its end p99 was back near %s %s",
        flood.soldPerSecond(),
        peak.isPresent()
            ? format(
                " (%.0f%% of the best run without a fault)",
                100 * flood.soldPerSecond() / peak.getAsDouble())
            : "",
        latencies(flood.waits()),
        flood.refusals().count(),
        latencies(flood.refusals()),
        flood.unsent(),
        latency(recovery.p99BeforeMillis()),
        TextReport.after(recovery.normalAfterSeconds()));
  }
}
