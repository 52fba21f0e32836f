package baton.benchmarks.report;

import baton.benchmarks.report.RunSummary.Percentiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A report in words. Its last line is the result, in a form that scripts may rely on. */
public final class TextReport {
  private TextReport() {}

  public static String of(BenchReport report) {
    List<String> lines = new ArrayList<>();
    if (report.audit() == BenchReport.Audit.FAILED) {
      lines.addAll(report.problems());
      lines.add("NO RESULT: the audit failed.");
      return String.join("\n", lines);
    }
    BenchSettings settings = report.settings();
    Hardware host = report.hardware();
    lines.add(
        format(
            "%s, scale %s, seed %d, %d workers, loaded in %.1f s",
            settings.profile(),
            settings.scale(),
            settings.seed(),
            report.workers(),
            report.loadSeconds()));
    lines.add(
        format(
            "driver's host: %d cores of %s, %.0f GB, Java %s",
            host.cores(), host.processor(), host.memoryBytes() / 1e9, host.java()));
    report.runs().forEach(run -> lines.addAll(describe(report, run)));
    lines.addAll(OpeningLines.of(report));
    lines.add(
        report.audit() == BenchReport.Audit.PASSED
            ? "audit passed: " + String.join("; ", report.books().keySet())
            : "PARTIAL: shares "
                + report.shares()
                + " of "
                + settings.shares()
                + ". Only --merge completes the audit.");
    lines.addAll(RecoveryTable.of(report));
    lines.add(headline(report));
    return String.join("\n", lines);
  }

  private static List<String> describe(BenchReport report, MeasuredRun run) {
    RunSummary summary = run.summary();
    Usage usage = run.usage();
    List<String> lines = new ArrayList<>();
    lines.add(
        format(
            "offered %d/s: sold %.0f/s (%.1f%% hot); %d aborted, %d retried, %d unanswered",
            run.rate(),
            summary.soldPerSecond(),
            summary.hotPercent(),
            summary.aborted(),
            summary.retried(),
            summary.unanswered()));
    lines.add("  latency: hot " + latencies(summary.hot()) + "; cold " + latencies(summary.cold()));
    Percentiles views = Percentiles.of(run.tally().views);
    if (views.count() > 0) {
      lines.add(
          format(
              "  reads: %d/s, all fresh; %s",
              run.tally().answeredViews / run.tally().seconds.length, latencies(views)));
    }
    if (summary.companions().count() > 0) {
      lines.add("  long workflows " + latencies(summary.companions()));
    }
    lines.add(
        format(
            "  worst second: %d sold, p99 %s; a buyer was overtaken by one who came %d ms later",
            summary.worstSecondSold(),
            latency(summary.worstSecondP99Millis()),
            summary.overtakenMillis()));
    lines.add(
        format(
            "  %s; driver %.1f us a request; memory %.1f GB",
            cpu(summary), summary.driverCpuMicrosPerRequest(), usage.memoryBytes() / 1e9));
    if (!usage.threads().isEmpty()) {
      lines.add("  by thread (and the busiest's share of a core): " + threads(run));
    }
    lines.addAll(scheduling(usage));
    lines.addAll(StageLines.of(usage));
    if (usage.rises("baton_continuations_sent_total").getSum() > 0) {
      lines.add("  " + messages(usage, Math.max(1, summary.answered())));
    }
    lines.addAll(FaultLines.of(report, run));
    return lines;
  }

  /** It leaves out the names with under a hundredth of the time. */
  private static String threads(MeasuredRun run) {
    double allSeconds = run.usage().workerCpuSeconds();
    double microsForASecond = run.summary().workerCpuMicrosPerSale() / allSeconds;
    return run.usage().threads().entrySet().stream()
        .filter(named -> named.getValue().cpuSeconds() >= allSeconds / 100)
        .sorted(Comparator.comparingDouble(named -> -named.getValue().cpuSeconds()))
        .map(
            named ->
                format(
                    "%s %.1f (%.0f%%)",
                    named.getKey(),
                    microsForASecond * named.getValue().cpuSeconds(),
                    100 * named.getValue().busiestCpuSeconds() / run.tally().seconds.length))
        .collect(Collectors.joining(", "));
  }

  private static List<String> scheduling(Usage usage) {
    ToDoubleFunction<String> sum = name -> usage.rises("baton_" + name + "_total").getSum();
    double requests = Math.max(1, sum.applyAsDouble("transactions"));
    ToDoubleFunction<String> percent = name -> 100 * sum.applyAsDouble(name) / requests;
    return List.of(
        format(
            "  %.0f batches in %.0f manifests; %.1f%% of requests stood, and the busiest worker hosted %.1f%%",
            usage.batches(),
            sum.applyAsDouble("manifests_committed"),
            percent.applyAsDouble("stands"),
            100 * Math.max(0, usage.rises("baton_hosted_requests_total").getMax()) / requests),
        format(
            "  a request took %.0f ms to run and %.0f to commit, and logged %.0f bytes inline and %.0f apart",
            sum.applyAsDouble("running_micros") / requests / 1_000,
            sum.applyAsDouble("committing_micros") / requests / 1_000,
            sum.applyAsDouble("inline_input_bytes") / requests,
            sum.applyAsDouble("appended_input_bytes") / requests),
        format(
            "  100 requests took %.0f trials, %.1f recalls and %.1f packets; struck: %.1f travelling, %.1f at a deadline, %.1f missing an object, %.1f late, %.1f barred",
            percent.applyAsDouble("trials"),
            percent.applyAsDouble("recalls") + percent.applyAsDouble("copy_recalls"),
            percent.applyAsDouble("packets_sent"),
            percent.applyAsDouble("struck_on_the_way"),
            percent.applyAsDouble("struck_at_deadline"),
            percent.applyAsDouble("struck_for_missing_object"),
            percent.applyAsDouble("struck_for_later_stamp"),
            percent.applyAsDouble("struck_as_barred")));
  }

  private static String messages(Usage usage, long requests) {
    var returns = usage.rises("baton_returns_received_total");
    return format(
        "a request sent %.1f continuations, of %.0f bytes in all; each worker got %.0f to %.0f returns",
        usage.rises("baton_continuations_sent_total").getSum() / requests,
        usage.rises("baton_continuation_bytes_sent_total").getSum() / requests,
        returns.getMin(),
        returns.getMax());
  }

  private static String cpu(RunSummary summary) {
    double workers = summary.workerCpuMicrosPerSale();
    Double log = summary.logCpuMicrosPerSale();
    return log == null
        ? format("CPU %.1f us a sale, without the log", workers)
        : format("CPU %.1f us a sale, %.1f of it the log's", workers + log, log);
  }

  /** The median run of the rate that sold most. */
  private static String headline(BenchReport report) {
    Comparator<RunSummary> bySales = Comparator.comparingDouble(RunSummary::soldPerSecond);
    List<RunSummary> repeats =
        report.settings().rates().stream()
            .map(
                rate ->
                    report.runs().stream()
                        .filter(run -> run.rate() == rate)
                        .map(MeasuredRun::summary)
                        .sorted(bySales)
                        .toList())
            .max(Comparator.comparing(TextReport::median, bySales))
            .orElseThrow();
    String result =
        format(
            "%.0f sold/s, p99 %s",
            median(repeats).soldPerSecond(), latency(median(repeats).all().p99Millis()));
    if (repeats.size() == 1) {
      return result;
    }
    double worstP99 =
        repeats.stream().mapToDouble(each -> each.all().p99Millis()).max().orElseThrow();
    return format(
        "worst of %d: %.0f a second, and %s; median: %s",
        repeats.size(), repeats.getFirst().soldPerSecond(), latency(worstP99), result);
  }

  private static RunSummary median(List<RunSummary> sorted) {
    return sorted.get((sorted.size() - 1) / 2);
  }

  public static String recovery(Recovery recovery) {
    return format(
        "After the fault, hot sales resumed %s (a stall of %.2f s), and p99 was back near %s %s",
        after(recovery.resumedAfterSeconds()),
        recovery.stallSeconds(),
        latency(recovery.p99BeforeMillis()),
        after(recovery.normalAfterSeconds()));
  }

  public static String latencies(Percentiles latencies) {
    return latencies.count() == 0
        ? "none"
        : format(
            "p50 %s, p99 %s, p99.9 %s",
            latency(latencies.p50Millis()),
            latency(latencies.p99Millis()),
            latency(latencies.p999Millis()));
  }

  public static String latency(double millis) {
    return Double.isInfinite(millis) ? "for ever" : format("%.1f ms", millis);
  }

  static String after(double seconds) {
    return Double.isInfinite(seconds)
        ? "only after the run, if at all"
        : format("in %.2f s", seconds);
  }

  static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
