package baton.benchmarks.report;

import static baton.benchmarks.report.SvgCanvas.BLUE;
import static baton.benchmarks.report.SvgCanvas.GREY;
import static baton.benchmarks.report.SvgCanvas.GRID_LINES;
import static baton.benchmarks.report.SvgCanvas.LEFT;
import static baton.benchmarks.report.SvgCanvas.ORANGE;
import static baton.benchmarks.report.SvgCanvas.PLOT_WIDTH;
import static baton.benchmarks.report.SvgCanvas.RED;
import static baton.benchmarks.report.TextReport.format;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

/** Throughput and latency over time, as SVG. Runs follow each other along the time axis. */
public final class Chart {
  private static final int PLOT_HEIGHT = 190;
  private static final int SALES_BOTTOM = 260;
  private static final int TOP = SALES_BOTTOM - PLOT_HEIGHT;
  private static final int LATENCIES_BOTTOM = 510;

  private final SvgCanvas canvas;
  private final List<RunSamples.Second> seconds;

  private Chart(BenchReport report) {
    canvas = new SvgCanvas(report);
    seconds = report.runs().stream().flatMap(run -> Arrays.stream(run.tally().seconds)).toList();
  }

  public static String of(BenchReport report) {
    Chart chart = new Chart(report);
    if (report.audit() != BenchReport.Audit.FAILED) {
      chart.drawSales();
      chart.drawLatencies();
      chart.drawTime(report);
    }
    return chart.canvas.finish();
  }

  private void drawSales() {
    double step =
        SvgCanvas.roundStep(seconds.stream().mapToLong(second -> second.sold).max().orElse(0));
    DoubleUnaryOperator y = sold -> SALES_BOTTOM - PLOT_HEIGHT * sold / (step * GRID_LINES);
    for (int line = 0; line <= GRID_LINES; line++) {
      canvas.gridLine(y.applyAsDouble(line * step), format("%,.0f", line * step));
    }
    curve(0, SALES_BOTTOM, "sold each second", BLUE, second -> y.applyAsDouble(second.sold));
    curve(1, SALES_BOTTOM, "of them hot", ORANGE, second -> y.applyAsDouble(second.hotSold));
  }

  private void drawLatencies() {
    DoubleUnaryOperator y = canvas.latencyScale(LATENCIES_BOTTOM, PLOT_HEIGHT);
    curve(
        0,
        LATENCIES_BOTTOM,
        "p50 latency",
        BLUE,
        second -> y.applyAsDouble(second.waits.millisAt(50)));
    curve(1, LATENCIES_BOTTOM, "p99 latency", RED, second -> y.applyAsDouble(second.p99Millis()));
  }

  private void drawTime(BenchReport report) {
    int step = Math.ceilDiv(seconds.size(), 60) * 5;
    for (int second = 0; second <= seconds.size(); second += step) {
      canvas.label(x(second), LATENCIES_BOTTOM + 16, "middle", GREY, second + " s");
    }
    int start = 0;
    for (int number = 0; number < report.runs().size(); number++) {
      MeasuredRun run = report.runs().get(number);
      String form = report.settings().opensWithRun(number) ? "a step to %,d/s" : "offered %,d/s";
      canvas.verticalLine(x(start), TOP, LATENCIES_BOTTOM, "#999");
      canvas.label(x(start) + 4, LATENCIES_BOTTOM + 36, "start", GREY, format(form, run.rate()));
      if (run.fault() != null) {
        double faultX = x(start + run.fault().startSecond());
        canvas.verticalLine(faultX, TOP, LATENCIES_BOTTOM, RED);
        canvas.label(faultX + 4, SALES_BOTTOM + 20, "start", RED, "fault");
      }
      start += run.tally().seconds.length;
    }
  }

  private void curve(
      int place, int bottom, String name, String colour, ToDoubleFunction<RunSamples.Second> y) {
    canvas.legend(place, bottom - PLOT_HEIGHT, colour, name);
    canvas.curve(
        colour,
        seconds.size(),
        number -> x(number + 0.5),
        number -> y.applyAsDouble(seconds.get(number)));
  }

  private double x(double second) {
    return LEFT + PLOT_WIDTH * second / seconds.size();
  }
}
