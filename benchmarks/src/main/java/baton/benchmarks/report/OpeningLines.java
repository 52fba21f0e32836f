package baton.benchmarks.report;

import static baton.benchmarks.report.TextReport.format;
import static baton.benchmarks.report.TextReport.latency;

import baton.benchmarks.report.BenchSettings.Opening;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** An opening in words: each of its seconds, its figures, and the rules that it broke. */
final class OpeningLines {
  /** A step may come this late, since drivers wait for each other before it. */
  private static final int LATE_SECONDS = 5;

  private OpeningLines() {}

  /** Empty unless the first run was an opening. */
  static List<String> of(BenchReport report) {
    OpeningSummary summary = report.opening();
    if (summary == null) {
      return List.of();
    }
    List<String> lines =
        new ArrayList<>(List.of("second       sold  p50 of its arrivals         p99"));
    RunSamples.Second[] seconds = report.runs().getFirst().tally().seconds;
    for (int index = 0; index < seconds.length; index++) {
      RunSamples.Second second = seconds[index];
      lines.add(
          format(
              "%6d %10d %20s %11s",
              index + 1,
              second.sold,
              latency(second.waits.millisAt(50)),
              latency(second.p99Millis())));
    }
    Opening opening = report.settings().opening();
    lines.add(
        format(
            "opening, %.0f s after the %s: %s; sold %.0f/s in the first %d s; p99 %s%s",
            report.openedAfterSeconds(),
            opening.after().name().toLowerCase(Locale.ROOT),
            summary.keepsUpFromSecond() == null
                ? "never keeps up"
                : "keeps up from second " + summary.keepsUpFromSecond(),
            summary.earlySoldPerSecond(),
            Math.min(seconds.length, OpeningSummary.EARLY_SECONDS),
            latency(summary.p99Millis()),
            summary.worstLateSecond() == null
                ? ""
                : format(
                    "; from the tenth second at worst %s, in second %d",
                    latency(summary.worstLateP99Millis()), summary.worstLateSecond())));
    List<String> broken = brokenRules(report);
    if (!broken.isEmpty()) {
      lines.add("This BREAKS THE RULES of an opening: " + String.join("; ", broken) + ".");
    }
    if (opening.after() == Opening.After.START && !opening.startsCluster()) {
      lines.add(
          "The driver did not start this cluster, so it cannot tell its age, or what ran on it before.");
    }
    return lines;
  }

  private static List<String> brokenRules(BenchReport report) {
    BenchSettings settings = report.settings();
    List<String> broken = new ArrayList<>();
    double lateSeconds = report.openedAfterSeconds() - Opening.IDLE_SECONDS;
    if (lateSeconds < 0 || lateSeconds > LATE_SECONDS) {
      broken.add(
          format(
              "the step came after %.0f s, not %d",
              report.openedAfterSeconds(), Opening.IDLE_SECONDS));
    }
    if (settings.secondsOfRun(0) != Opening.SECONDS) {
      broken.add(format("it lasted %d s, not %d", settings.secondsOfRun(0), Opening.SECONDS));
    }
    boolean isMainJob =
        settings.profile() == Profile.CHECKOUT && settings.hotPercent() == WorkloadSize.USUAL;
    if (isMainJob && settings.rates().getFirst() != Opening.RATE) {
      broken.add(format("its rate was %d, not %d", settings.rates().getFirst(), Opening.RATE));
    }
    return broken;
  }
}
