package baton.benchmarks.report;

import static baton.benchmarks.report.SvgCanvas.BLUE;
import static baton.benchmarks.report.SvgCanvas.GREY;
import static baton.benchmarks.report.SvgCanvas.GRID_LINES;
import static baton.benchmarks.report.SvgCanvas.LEFT;
import static baton.benchmarks.report.SvgCanvas.PLOT_WIDTH;
import static baton.benchmarks.report.SvgCanvas.RED;
import static baton.benchmarks.report.TextReport.format;

import baton.benchmarks.report.RunSummary.Percentiles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Latency against sales a second, as SVG: a dot for each run, joined in order of offered rate. */
public final class SweepChart {
  private static final int TOP = 70;
  private static final int BOTTOM = 510;

  private final SvgCanvas canvas;
  private final List<RunSummary> runs;
  private final double step;
  private final DoubleUnaryOperator y;

  private SweepChart(BenchReport report, List<RunSummary> runs) {
    this.runs = runs;
    canvas = new SvgCanvas(report);
    step =
        SvgCanvas.roundStep(
            runs.stream().mapToDouble(RunSummary::soldPerSecond).max().orElseThrow());
    y = canvas.latencyScale(BOTTOM, BOTTOM - TOP);
  }

  /** Empty unless at least two rates have a result. Openings and runs with faults are left out. */
  public static Optional<String> of(BenchReport report) {
    List<MeasuredRun> steady =
        IntStream.range(0, report.runs().size())
            .filter(number -> !report.settings().opensWithRun(number))
            .mapToObj(report.runs()::get)
            .filter(run -> run.fault() == null)
            .sorted(Comparator.comparingInt(MeasuredRun::rate))
            .toList();
    if (report.audit() == BenchReport.Audit.FAILED
        || steady.stream().map(MeasuredRun::rate).distinct().count() < 2) {
      return Optional.empty();
    }
    SweepChart chart = new SweepChart(report, steady.stream().map(MeasuredRun::summary).toList());
    chart.drawRates();
    chart.drawCurve(0, "p50 latency", BLUE, Percentiles::p50Millis);
    chart.drawCurve(1, "p99 latency", RED, Percentiles::p99Millis);
    return Optional.of(chart.canvas.finish());
  }

  private void drawRates() {
    for (int line = 0; line <= GRID_LINES; line++) {
      canvas.verticalLine(x(line * step), TOP, BOTTOM, "#ddd");
      canvas.label(x(line * step), BOTTOM + 16, "middle", GREY, format("%,.0f", line * step));
    }
    canvas.label(LEFT + PLOT_WIDTH / 2.0, BOTTOM + 36, "middle", GREY, "sold a second");
  }

  private void drawCurve(
      int place, String name, String colour, ToDoubleFunction<Percentiles> millis) {
    IntToDoubleFunction xOfRun = number -> x(runs.get(number).soldPerSecond());
    IntToDoubleFunction yOfRun =
        number -> y.applyAsDouble(millis.applyAsDouble(runs.get(number).all()));
    canvas.legend(place, TOP, colour, name);
    canvas.curve(colour, runs.size(), xOfRun, yOfRun);
    for (int number = 0; number < runs.size(); number++) {
      canvas.dot(xOfRun.applyAsDouble(number), yOfRun.applyAsDouble(number), colour);
    }
  }

  private double x(double soldPerSecond) {
    return LEFT + PLOT_WIDTH * soldPerSecond / (step * GRID_LINES);
  }
}
