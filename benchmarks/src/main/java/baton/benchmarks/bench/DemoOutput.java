package baton.benchmarks.bench;

import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.MeasuredRun;
import baton.benchmarks.report.RunSamples;
import baton.benchmarks.report.RunSummary;
import baton.benchmarks.report.TextReport;
import java.io.PrintWriter;
import java.net.URI;
import picocli.CommandLine.Help.Ansi;

/** What the demonstration shows. Colours appear only on a terminal. */
final class DemoOutput implements ProgressListener {
  private static final int BAR_WIDTH_AT_RATE = 32;

  private final PrintWriter console;

  DemoOutput(PrintWriter console) {
    this.console = console;
  }

  void begin(boolean cluster) {
    say(
        "@|bold Kestrel Tickets: a short on-sale.|@ Each checkout holds four seats, pays, and makes an order.");
    say("It is ordinary Java (examples/kestrel), and three buyers in ten want the same event.\n");
    say(
        cluster
            ? "Compiling it, and starting three workers and three Kafka nodes. This takes a little while."
            : "Compiling it, and starting one process with its log on disk.");
  }

  void serving(URI url) {
    String link =
        HttpGets.secretOf(url)
            .map(secret -> secret.consoleLink(url.toString()))
            .orElse(url + "/console");
    say("It serves, with a console at " + link);
    say("Now for some buyers, wallets and seats.");
  }

  @Override
  public void note(String sentence) {
    say(sentence);
  }

  @Override
  public void alarm(String sentence) {
    say("@|bold,red " + sentence + "|@");
  }

  @Override
  public void second(int number, int rate, RunSamples.Second second) {
    int width = (int) Math.min(BAR_WIDTH_AT_RATE * 3 / 2, second.sold * BAR_WIDTH_AT_RATE / rate);
    int hot = second.sold == 0 ? 0 : (int) (width * second.hotSold / second.sold);
    String bar =
        paint("yellow", "#".repeat(hot))
            + paint("green", "=".repeat(width - hot))
            + " ".repeat(BAR_WIDTH_AT_RATE * 3 / 2 - width);
    if (number == 0) {
      say("\nThe sale opens. @|yellow #|@ is the hot event, and @|green =|@ all the others.");
    }
    say(
        "%3d s  %s %,7d sold   p99 %s"
            .formatted(
                number + 1, bar, second.sold, TextReport.latency(second.p99OfAnswersMillis())));
  }

  void end(BenchReport report) {
    MeasuredRun run = report.runs().getFirst();
    RunSummary summary = run.summary();
    say(
        "\n@|bold Sales|@   %,d orders, %,.0f a second, %.0f%% of them for the hot event. %,d buyers were declined and refunded."
            .formatted(
                summary.sold(),
                summary.soldPerSecond(),
                summary.hotPercent(),
                summary.answered() - summary.sold()));
    say(
        "@|bold Latency|@ hot event %s; other events %s."
            .formatted(TextReport.latencies(summary.hot()), TextReport.latencies(summary.cold())));
    if (summary.recovery() != null) {
      say(
          "@|bold Failure|@ %s. %,d requests were sent again."
              .formatted(TextReport.recovery(summary.recovery()), summary.retried()));
    }
    if (report.problems().isEmpty()) {
      say(
          "@|bold Audit|@   @|green passed|@: no seat has two orders, all %,d acknowledged orders (with the warm-up's) exist with their seats, and the money adds up."
              .formatted(report.books().get("orders").found()));
    } else {
      say("@|bold Audit|@   @|red FAILED|@");
      report.problems().forEach(problem -> console.println("  " + problem));
    }
  }

  private static String paint(String colour, String text) {
    return text.isEmpty() ? "" : "@|" + colour + " " + text + "|@";
  }

  private void say(String markup) {
    console.println(Ansi.AUTO.string(markup));
  }
}
