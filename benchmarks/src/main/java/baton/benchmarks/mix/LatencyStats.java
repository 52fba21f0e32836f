package baton.benchmarks.mix;

import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.mix.MixSender.Outcome;
import java.util.List;
import java.util.stream.Stream;

/**
 * The counts and latencies of some requests. One that was due and never answered counts as waiting
 * until the driver gave up, so after that the latencies are lower bounds.
 *
 * @param answered those that committed or aborted
 * @param committedP99Millis of only those that committed, such as the sales among refusals
 */
record LatencyStats(
    long requests,
    long answered,
    long aborted,
    double answeredShare,
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double longestMillis,
    double committedP99Millis) {

  static LatencyStats of(List<Outcome> outcomes, long endNanos) {
    long[] latencies = sortedLatencies(outcomes.stream(), endNanos);
    long answered = outcomes.parallelStream().filter(Outcome::isAnswered).count();
    return new LatencyStats(
        outcomes.size(),
        answered,
        outcomes.parallelStream()
            .filter(outcome -> HttpEncoding.isAborted(outcome.reply()))
            .count(),
        (double) answered / outcomes.size(),
        millis(latencies, 500),
        millis(latencies, 990),
        millis(latencies, 999),
        millis(latencies, 1000),
        millis(
            sortedLatencies(
                outcomes.stream().filter(each -> HttpEncoding.isCommitted(each.reply())), endNanos),
            990));
  }

  private static long[] sortedLatencies(Stream<Outcome> outcomes, long endNanos) {
    return outcomes
        .parallel()
        .filter(outcome -> outcome.dueNanos() != Outcome.NEVER)
        .mapToLong(outcome -> Math.min(outcome.answeredNanos(), endNanos) - outcome.dueNanos())
        .sorted()
        .toArray();
  }

  String latencies() {
    return "p50/p99/p99.9/max %.0f/%.0f/%.0f/%.0f ms"
        .formatted(p50Millis, p99Millis, p999Millis, longestMillis);
  }

  private static double millis(long[] sortedNanos, long perThousand) {
    int rank = (int) Math.ceilDiv(sortedNanos.length * perThousand, 1000);
    return rank == 0 ? 0 : sortedNanos[rank - 1] / 1e6;
  }
}
