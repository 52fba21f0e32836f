package baton.benchmarks.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A line for each kind of fault, with the figures of each of its runs and the worst of them. */
final class RecoveryTable {
  private RecoveryTable() {}

  /** Empty unless there were several runs. */
  static List<String> of(BenchReport report) {
    Map<String, List<RunSummary>> byFault = new LinkedHashMap<>();
    for (int number = 0; number < report.runs().size() && report.runs().size() > 1; number++) {
      RunSummary summary = report.runs().get(number).summary();
      report
          .settings()
          .faultOfRun(number)
          .ifPresent(fault -> byFault.computeIfAbsent(fault, _ -> new ArrayList<>()).add(summary));
    }
    List<String> lines = new ArrayList<>();
    byFault.forEach(
        (fault, runs) ->
            lines.add(
                TextReport.format(
                    "%-14s gap %s s; longest wait %s ms; %s; before, %s ms",
                    fault,
                    cell(runs, run -> run.recovery().gapSeconds(), "%.2f"),
                    cell(runs, run -> run.recovery().longestWaitMillis(), "%.0f"),
                    runs.getFirst().noise() == null ? recoveries(runs) : noises(runs),
                    cell(runs, run -> run.recovery().p99BeforeMillis(), "%.0f"))));
    return lines;
  }

  private static String recoveries(List<RunSummary> runs) {
    return TextReport.format(
        "hot stall %s s; p99 normal in %s s",
        cell(runs, run -> run.recovery().stallSeconds(), "%.2f"),
        cell(runs, run -> run.recovery().normalAfterSeconds(), "%.1f"));
  }

  private static String noises(List<RunSummary> runs) {
    return TextReport.format(
        "p99 from the third second %s ms, from the tenth %s ms",
        cell(runs, run -> run.noise().p99FromThirdMillis(), "%.0f"),
        cell(runs, run -> run.noise().p99FromTenthMillis(), "%.0f"));
  }

  /** A figure is null if its run was too short for it. */
  private static String cell(
      List<RunSummary> runs, Function<RunSummary, Double> figure, String form) {
    List<Double> values = runs.stream().map(figure).filter(Objects::nonNull).toList();
    String each = values.stream().map(value -> show(value, form)).collect(Collectors.joining(" "));
    return values.size() < 2
        ? each.isEmpty() ? "-" : each
        : show(values.stream().max(Double::compare).orElseThrow(), form) + " [" + each + "]";
  }

  private static String show(double value, String form) {
    return Double.isInfinite(value) ? "never" : TextReport.format(form, value);
  }
}
