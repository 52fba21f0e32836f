package baton.benchmarks.mix;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.drive.BatchClient;
import baton.benchmarks.drive.RequestLine;
import baton.benchmarks.drive.SendOptions;
import baton.benchmarks.faults.Checker;
import baton.benchmarks.faults.Observation;
import baton.benchmarks.mix.MixSender.Outcome;
import baton.benchmarks.mix.MixSender.Pacing;
import baton.command.UsageException;
import baton.testkit.Testkit;
import baton.workloads.WorkloadCall;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One mix on one empty cluster: its set-up, warm-up, measured load and reading back. */
final class MixRun {
  private static final int UNMEASURED_CLIENTS = 64;

  private final TreeMap<Integer, List<RequestLine>> phases;
  private final int loadPhase;
  private final Pacing pacing;
  private final double warmupShare;
  private final boolean checks;
  private final Consumer<String> progress;
  private final List<Outcome> history = new ArrayList<>();
  private Measurement measurement;
  private String problem;

  MixRun(
      List<RequestLine> lines,
      Pacing pacing,
      double warmupShare,
      boolean checks,
      Consumer<String> progress) {
    this.progress = progress;
    phases = lines.stream().collect(groupingBy(RequestLine::phase, TreeMap::new, toList()));
    int[] loads =
        lines.stream()
            .filter(RequestLine::isLoad)
            .mapToInt(RequestLine::phase)
            .distinct()
            .toArray();
    if (loads.length != 1) {
      throw new UsageException("A mix needs exactly one phase whose requests have \"load\": true.");
    }
    loadPhase = loads[0];
    this.pacing = pacing;
    this.warmupShare = warmupShare;
    this.checks = checks;
  }

  /** Stops after the first stage in which a request is rejected or stays unanswered. */
  void drive(List<URI> workers, boolean streams) throws IOException, InterruptedException {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    try (BatchClient client = new BatchClient(workers, threads, streams)) {
      for (var phase : (checks ? phases : phases.headMap(loadPhase, true)).entrySet()) {
        if (phase.getKey() == loadPhase) {
          sendLoad(client, workers, phase.getValue());
        } else {
          sendUnmeasured(client, "phase " + phase.getKey(), phase.getValue());
        }
        if (problem != null) {
          return;
        }
      }
    }
  }

  /** Compares every reply with the serial run, which needs them all. */
  void check(Path app) {
    if (!checks || problem != null) {
      return;
    }
    progress.accept("Comparing %,d replies with the serial run.".formatted(history.size()));
    List<Observation> seen =
        history.stream()
            .map(o -> new Observation(o.call(), o.sentNanos(), o.answeredNanos(), o.reply()))
            .toList();
    List<Checker.Violation> violations = new Checker(Testkit.plain(app), false).check(seen);
    if (!violations.isEmpty()) {
      problem = "wrong reply: " + violations.getFirst().evidence();
    }
  }

  /** Empty if the run failed before the measured load. */
  Optional<Measurement> measurement() {
    return Optional.ofNullable(measurement);
  }

  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  private void sendUnmeasured(BatchClient client, String stage, List<RequestLine> lines)
      throws IOException, InterruptedException {
    int size = Math.min(SendOptions.LARGEST_BATCH, Math.ceilDiv(lines.size(), UNMEASURED_CLIENTS));
    Pacing flatOut = new Pacing(0, UNMEASURED_CLIENTS, size, pacing.limit());
    List<WorkloadCall> calls = lines.stream().map(RequestLine::call).toList();
    MixSender sender = new MixSender(client, flatOut, calls, List.of());
    record(stage, sender.run(), sender.outcomes(checks));
  }

  private void sendLoad(BatchClient client, List<URI> workers, List<RequestLine> lines)
      throws IOException, InterruptedException {
    List<WorkloadCall> calls =
        lines.stream().filter(l -> !l.isTimed()).map(RequestLine::call).toList();
    List<RequestLine> timed =
        lines.stream()
            .filter(RequestLine::isTimed)
            .sorted(Comparator.comparingDouble(RequestLine::atSeconds))
            .toList();
    int warmupCount = (int) (calls.size() * warmupShare);
    if (warmupCount > 0) {
      MixSender warmup = new MixSender(client, pacing, calls.subList(0, warmupCount), timed);
      record("the warm-up", warmup.run(), warmup.outcomes(checks));
      timed = timed.subList(warmup.timedSent(), timed.size());
    }
    if (problem != null) {
      return;
    }
    MixSender load = new MixSender(client, pacing, calls.subList(warmupCount, calls.size()), timed);
    System.gc(); // The driver's own pause must not pass for the cluster's silence.
    Metrics before = Metrics.scrape(workers);
    MixSender.Span span = load.run();
    Metrics after = Metrics.scrape(workers);
    List<Outcome> outcomes = load.outcomes(checks);
    measurement = Measurement.of(span, outcomes, before, after);
    record("the load", span, outcomes);
    progress.accept(
        "Not checked yet: %.0f answers/s, %s."
            .formatted(measurement.answersPerSecond(), measurement.overall().latencies()));
  }

  private void record(String stage, MixSender.Span span, List<Outcome> outcomes) {
    progress.accept(
        "Sent %s: %,d requests in %.1f s."
            .formatted(stage, outcomes.size(), (span.endNanos() - span.startNanos()) / 1e9));
    List<Outcome> open = outcomes.stream().filter(outcome -> !outcome.isAnswered()).toList();
    if (span.gaveUp() && !open.isEmpty()) {
      problem =
          "gave up on %s after %d s, with %d of %d unanswered"
              .formatted(stage, pacing.limit().toSeconds(), open.size(), outcomes.size());
    } else if (!open.isEmpty()) {
      problem =
          "%d rejected in %s, as in %s".formatted(open.size(), stage, open.getFirst().reply());
    }
    if (checks) {
      history.addAll(outcomes);
    }
  }
}
