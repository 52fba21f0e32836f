package baton.benchmarks.report;

import static baton.benchmarks.report.TextReport.format;

import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;

/** What the charts have in common: a page with a title, scales, curves and labels. */
final class SvgCanvas {
  static final int LEFT = 80;
  static final int PLOT_WIDTH = 850;
  static final int GRID_LINES = 4;
  static final String BLUE = "#1f6fb2";
  static final String ORANGE = "#d9770b";
  static final String RED = "#c0272d";
  static final String GREY = "#555";

  private static final int WIDTH = 960;
  private static final int HEIGHT = 560;
  private static final int LATENCY_DECADES = 4;

  private final StringBuilder svg = new StringBuilder();

  SvgCanvas(BenchReport report) {
    svg.append(
        format(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>%n",
            WIDTH, HEIGHT));
    svg.append("<rect width='100%' height='100%' fill='white'/>\n");
    BenchSettings settings = report.settings();
    String title =
        format(
            "%s, scale %s, %d workers. Audit: %s",
            settings.profile(), settings.scale(), report.workers(), report.audit());
    label(LEFT, 22, "start", "black", title);
  }

  /** A round step, of which {@link #GRID_LINES} reach {@code max}. */
  static double roundStep(double max) {
    double exact = Math.max(1, max / GRID_LINES);
    double unit = Math.pow(10, Math.floor(Math.log10(exact)));
    return Math.ceil(exact / unit) * unit;
  }

  /**
   * Draws a scale of logarithms, from 1 ms, and returns where a latency lies on it. Longer ones
   * than fit lie along the top.
   */
  DoubleUnaryOperator latencyScale(int bottom, int height) {
    DoubleUnaryOperator y =
        millis -> bottom - height * Math.clamp(Math.log10(millis) / LATENCY_DECADES, 0, 1);
    for (int decade = 0; decade <= LATENCY_DECADES; decade++) {
      gridLine(y.applyAsDouble(Math.pow(10, decade)), format("%,.0f ms", Math.pow(10, decade)));
    }
    return y;
  }

  void legend(int place, int top, String colour, String name) {
    label(LEFT + 130 * place, top - 12, "start", colour, name);
  }

  void curve(String colour, int points, IntToDoubleFunction x, IntToDoubleFunction y) {
    svg.append(format("<polyline fill='none' stroke-width='2' stroke='%s' points='", colour));
    for (int point = 0; point < points; point++) {
      svg.append(format("%.1f,%.1f ", x.applyAsDouble(point), y.applyAsDouble(point)));
    }
    svg.append("'/>\n");
  }

  void dot(double x, double y, String colour) {
    svg.append(format("<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>%n", x, y, colour));
  }

  void gridLine(double y, String name) {
    svg.append(format("<path d='M%d %.1fh%d' stroke='#ddd'/>%n", LEFT, y, PLOT_WIDTH));
    label(LEFT - 8, y + 4, "end", GREY, name);
  }

  void verticalLine(double x, int top, int bottom, String colour) {
    svg.append(
        format(
            "<path d='M%.1f %dV%d' stroke='%s' stroke-dasharray='4'/>%n", x, top, bottom, colour));
  }

  void label(double x, double y, String anchor, String colour, String text) {
    svg.append(
        format(
            "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>%n",
            x, y, anchor, colour, text));
  }

  String finish() {
    return svg.append("</svg>\n").toString();
  }
}
