package baton.benchmarks.bench;

import baton.benchmarks.report.Tally;
import baton.benchmarks.report.Text;
import java.io.PrintWriter;

/** Whoever watches a benchmark. */
interface Progress {
  void note(String sentence);

  void alarm(String sentence);

  /** A measured second has just ended. */
  void second(int number, int rate, Tally.Second second);

  /** Plain lines, fit for a log. */
  record Lines(PrintWriter console) implements Progress {
    @Override
    public void note(String sentence) {
      console.println(sentence);
    }

    @Override
    public void alarm(String sentence) {
      console.println("*** " + sentence);
    }

    @Override
    public void second(int number, int rate, Tally.Second second) {
      console.printf(
          "%4d s %,9d sold %,8d hot %,8d aborted %,8d retried   p99 %s%n",
          number + 1,
          second.sold,
          second.hotSold,
          second.aborted,
          second.retried,
          Text.wait(second.p99OfAnswersMillis()));
    }
  }
}
