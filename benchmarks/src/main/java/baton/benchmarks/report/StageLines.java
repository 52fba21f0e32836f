package baton.benchmarks.report;

import baton.engine.waits.PauseStage;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says where the requests of a run have waited, by the workers' own histograms. */
final class StageLines {
  private static final Pattern OVER =
      Pattern.compile("baton_stage_waits_over_total\\{millis=\"(\\d+)\",stage=\"(\\w+)\"}");

  private final Usage usage;

  private StageLines(Usage usage) {
    this.usage = usage;
  }

  static List<String> of(Usage usage) {
    return new StageLines(usage).lines();
  }

  /** Where the changes of generation in that run have spent their time. */
  static String ofPauses(Usage usage) {
    StringJoiner stages = new StringJoiner(", ");
    StageLines totals = new StageLines(usage);
    for (PauseStage stage : PauseStage.values()) {
      double millis = totals.sum("baton_pause_millis_total{stage=\"" + stage.label() + "\"}");
      stages.add(TextReport.format("%s %.0f", stage.label(), millis));
    }
    StringJoiner parts = new StringJoiner(", ");
    for (String part : List.of("input", "owner", "calls")) {
      double nanos = usage.rises("baton_replay_work_nanos_total{part=\"" + part + "\"}").getMax();
      parts.add(TextReport.format("%s %.0f", part, Math.max(0, nanos) / 1e6));
    }
    return TextReport.format(
        "    pauses: %.0f; in ms: %s; the most work of any worker in a replay: %s",
        totals.sum("baton_caught_up_total"), stages, parts);
  }

  private List<String> lines() {
    double travelMicros = micros("result") - micros("host") - micros("positions") - micros("run");
    return List.of(
        "  mean waits in ms (and a bound that 1%% exceed): %s; %s, %s, %s"
            .formatted(waits("post"), waits("queue"), waits("result"), waits("commit")),
        TextReport.format(
            "    a result: travel %.1f, %s, %s, %s; a commit: %s, %s, of which the log %.1f",
            travelMicros / count("result") / 1e3,
            waits("host"),
            waits("positions"),
            waits("run"),
            waits("append"),
            waits("manifest"),
            sum("baton_manifest_nanos_total")
                / Math.max(1, sum("baton_manifests_committed_total"))
                / 1e6),
        TextReport.format(
            "    the workers' collectors paused %.0f times, for %.0f ms in all",
            sum("jvm_gc_pause_seconds_count"), 1e3 * sum("jvm_gc_pause_seconds_sum")));
  }

  private String waits(String stage) {
    Map<Integer, Double> countsOver = new TreeMap<>();
    for (Map<String, Double> worker : usage.counters().values()) {
      worker.forEach(
          (series, rise) -> {
            Matcher over = OVER.matcher(series);
            if (over.matches() && over.group(2).equals(stage)) {
              countsOver.merge(Integer.valueOf(over.group(1)), rise, Double::sum);
            }
          });
    }
    countsOver.values().removeIf(count -> count < count(stage) / 100);
    return TextReport.format(
        "%s %.1f (%d)",
        stage,
        micros(stage) / count(stage) / 1e3,
        countsOver.keySet().stream().reduce(0, Math::max));
  }

  private double micros(String stage) {
    return sum("baton_stage_micros_total{stage=\"" + stage + "\"}");
  }

  private double count(String stage) {
    return Math.max(1, sum("baton_stage_waits_total{stage=\"" + stage + "\"}"));
  }

  /** Adds up all series that begin so. */
  private double sum(String prefix) {
    return usage.counters().values().stream()
        .flatMap(worker -> worker.entrySet().stream())
        .filter(series -> series.getKey().startsWith(prefix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}
