package baton.benchmarks.mix;

import static java.util.stream.Collectors.groupingBy;

import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.mix.MixSender.Outcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The measured part of a run.
 *
 * @param longestSilenceMillis the longest time without any answer, from the start to the end
 * @param retries how often a request was refused or lost, and sent again
 * @param counters the rise of each series, summed over the workers
 * @param gauges the greatest value at the end, of those that are about scheduling
 */
record Measurement(
    double seconds,
    double answersPerSecond,
    double longestSilenceMillis,
    long retries,
    LatencyStats overall,
    Map<String, LatencyStats> workflows,
    Map<String, Double> counters,
    Map<String, Double> gauges) {

  private static final Pattern SCHEDULING =
      Pattern.compile(".*(defer|struck|attempt|stands|recalls|manifests).*");

  static Measurement of(
      MixSender.Span span, List<Outcome> outcomes, Metrics before, Metrics after) {
    LatencyStats overall = LatencyStats.of(outcomes, span.endNanos());
    Map<String, LatencyStats> workflows = new TreeMap<>();
    outcomes.parallelStream()
        .collect(groupingBy(outcome -> outcome.call().type() + "." + outcome.call().method()))
        .forEach((name, some) -> workflows.put(name, LatencyStats.of(some, span.endNanos())));
    double seconds = (span.endNanos() - span.startNanos()) / 1e9;
    return new Measurement(
        seconds,
        overall.answered() / seconds,
        longestSilenceNanos(span, outcomes) / 1e6,
        span.retries(),
        overall,
        workflows,
        counters(after.since(before)),
        gauges(after));
  }

  /** The counters and gauges that are worth a place in a line of text. */
  String schedulingText() {
    Map<String, Double> shown = new TreeMap<>(gauges);
    shown.putAll(counters);
    shown.keySet().removeIf(name -> !matches(SCHEDULING, name));
    StringBuilder text = new StringBuilder();
    shown.forEach(
        (name, value) ->
            text.append(" %s=%.0f".formatted(name.replaceAll("^baton_|_total", ""), value)));
    return text.toString();
  }

  private static long longestSilenceNanos(MixSender.Span span, List<Outcome> outcomes) {
    long[] times =
        LongStream.concat(
                LongStream.of(span.startNanos(), span.endNanos()),
                outcomes.stream().filter(Outcome::isAnswered).mapToLong(Outcome::answeredNanos))
            .sorted()
            .toArray();
    long longest = 0;
    for (int i = 1; i < times.length; i++) {
      longest = Math.max(longest, times[i] - times[i - 1]);
    }
    return longest;
  }

  private static Map<String, Double> counters(Metrics rises) {
    Map<String, Double> counters = new TreeMap<>();
    for (Map<String, Double> worker : rises.workers().values()) {
      worker.forEach((name, rise) -> counters.merge(name, rise, Double::sum));
    }
    return counters;
  }

  private static Map<String, Double> gauges(Metrics metrics) {
    Map<String, Double> gauges = new TreeMap<>();
    for (Map<String, Double> worker : metrics.workers().values()) {
      worker.forEach(
          (name, value) -> {
            if (matches(SCHEDULING, name)
                && !Metrics.bare(name).matches(".*_(total|sum|count|bucket)")) {
              gauges.merge(name, value, Math::max);
            }
          });
    }
    return gauges;
  }

  private static boolean matches(Pattern pattern, String series) {
    return pattern.matcher(Metrics.bare(series)).matches();
  }
}
