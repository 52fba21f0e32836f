package baton.benchmarks.report;

import static baton.benchmarks.report.TextReport.format;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

/** Throughput and latency over time, as SVG. Runs follow each other along the time axis. */
public final class Chart {
  private static final int WIDTH = 960;
  private static final int HEIGHT = 560;
  private static final int LEFT = 80;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 30;
  private static final int PLOT_HEIGHT = 190;
  private static final int SALES_BOTTOM = 260;
  private static final int LATENCIES_BOTTOM = 510;
  private static final int LATENCY_DECADES = 4;
  private static final int GRID_LINES = 4;
  private static final String BLUE = "#1f6fb2";
  private static final String ORANGE = "#d9770b";
  private static final String RED = "#c0272d";

  private final StringBuilder svg = new StringBuilder();
  private final List<RunSamples.Second> seconds;

  private Chart(BenchReport report) {
    seconds = report.runs().stream().flatMap(run -> Arrays.stream(run.tally().seconds)).toList();
  }

  public static String of(BenchReport report) {
    Chart chart = new Chart(report);
    chart.svg.append(
        format(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>%n",
            WIDTH, HEIGHT));
    chart.svg.append("<rect width='100%' height='100%' fill='white'/>\n");
    chart.label(
        LEFT,
        22,
        "start",
        "black",
        format(
            "%s, scale %s, %d workers. Audit: %s",
            report.settings().profile(),
            report.settings().scale(),
            report.workers(),
            report.audit()));
    if (report.audit() != BenchReport.Audit.FAILED) {
      chart.drawSales();
      chart.drawLatencies();
      chart.drawTime(report.runs());
    }
    return chart.svg.append("</svg>\n").toString();
  }

  private void drawSales() {
    double max =
        Math.max(GRID_LINES, seconds.stream().mapToLong(second -> second.sold).max().orElse(0));
    double unit = Math.pow(10, Math.floor(Math.log10(max / GRID_LINES)));
    double step = Math.ceil(max / GRID_LINES / unit) * unit;
    DoubleUnaryOperator y = sold -> SALES_BOTTOM - PLOT_HEIGHT * sold / (step * GRID_LINES);
    for (int line = 0; line <= GRID_LINES; line++) {
      gridLine(y.applyAsDouble(line * step), format("%,.0f", line * step));
    }
    curve(0, SALES_BOTTOM, "sold each second", BLUE, second -> y.applyAsDouble(second.sold));
    curve(1, SALES_BOTTOM, "of them hot", ORANGE, second -> y.applyAsDouble(second.hotSold));
  }

  /** On a scale of logarithms, from 1 ms. Longer latencies than fit lie along the top. */
  private void drawLatencies() {
    DoubleUnaryOperator y =
        millis ->
            LATENCIES_BOTTOM - PLOT_HEIGHT * Math.clamp(Math.log10(millis) / LATENCY_DECADES, 0, 1);
    for (int decade = 0; decade <= LATENCY_DECADES; decade++) {
      gridLine(y.applyAsDouble(Math.pow(10, decade)), format("%,.0f ms", Math.pow(10, decade)));
    }
    curve(
        0,
        LATENCIES_BOTTOM,
        "p50 latency",
        BLUE,
        second -> y.applyAsDouble(second.waits.millisAt(50)));
    curve(1, LATENCIES_BOTTOM, "p99 latency", RED, second -> y.applyAsDouble(second.p99Millis()));
  }

  private void drawTime(List<MeasuredRun> runs) {
    int step = Math.ceilDiv(seconds.size(), 60) * 5;
    for (int second = 0; second <= seconds.size(); second += step) {
      label(x(second), LATENCIES_BOTTOM + 16, "middle", "#555", second + " s");
    }
    int start = 0;
    for (MeasuredRun run : runs) {
      verticalLine(x(start), "#999");
      label(
          x(start) + 4,
          LATENCIES_BOTTOM + 36,
          "start",
          "#555",
          format("offered %,d/s", run.rate()));
      if (run.faultSecond() != null) {
        verticalLine(x(start + run.faultSecond()), RED);
        label(x(start + run.faultSecond()) + 4, SALES_BOTTOM + 20, "start", RED, "fault");
      }
      start += run.tally().seconds.length;
    }
  }

  private void curve(
      int place, int bottom, String name, String colour, ToDoubleFunction<RunSamples.Second> y) {
    label(LEFT + 130 * place, bottom - PLOT_HEIGHT - 12, "start", colour, name);
    svg.append("<polyline fill='none' stroke-width='2' stroke='")
        .append(colour)
        .append("' points='");
    for (int number = 0; number < seconds.size(); number++) {
      svg.append(format("%.1f,%.1f ", x(number + 0.5), y.applyAsDouble(seconds.get(number))));
    }
    svg.append("'/>\n");
  }

  private void gridLine(double y, String name) {
    svg.append(format("<path d='M%d %.1fh%d' stroke='#ddd'/>%n", LEFT, y, PLOT_WIDTH));
    label(LEFT - 8, y + 4, "end", "#555", name);
  }

  private void verticalLine(double x, String colour) {
    svg.append(
        format(
            "<path d='M%.1f %dV%d' stroke='%s' stroke-dasharray='4'/>%n",
            x, SALES_BOTTOM - PLOT_HEIGHT, LATENCIES_BOTTOM, colour));
  }

  private void label(double x, double y, String anchor, String colour, String text) {
    svg.append(
        format(
            "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>%n",
            x, y, anchor, colour, text));
  }

  private double x(double second) {
    return LEFT + PLOT_WIDTH * second / seconds.size();
  }
}
