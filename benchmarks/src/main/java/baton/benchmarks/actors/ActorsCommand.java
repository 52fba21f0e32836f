package baton.benchmarks.actors;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.drive.RequestLine;
import baton.benchmarks.mix.Mix;
import baton.command.UsageException;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import baton.workloads.AuditSums;
import baton.workloads.Auditor;
import baton.workloads.DriverShare;
import baton.workloads.SetupPhase;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton actors}. */
@Command(
    name = "actors",
    showDefaultValues = true,
    description = "Times each thread of the scheduler, without network, disk or log.")
public final class ActorsCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int SETUP_WINDOW = 1_000;

  /** Says which replies count towards the rate. */
  private interface Tally {
    boolean counts(int index, SubmissionReply reply) throws IOException;
  }

  @Option(names = "--profile", paramLabel = "NAME", description = "As for `baton bench`.")
  Profile profile = Profile.named("checkout");

  @Option(names = "--mix", paramLabel = "NAME", description = "In place of a profile. Unchecked.")
  String mixName;

  @Option(names = "--cache", paramLabel = "PATH", description = "Keeps a mix's requests.")
  Path cache;

  @Option(names = "--scale", paramLabel = "X", description = "1 is the full population.")
  double scale = 0.01;

  @Option(names = "--requests", paramLabel = "N", description = "In each run.")
  int requestCount = 300_000;

  @Option(names = "--runs", paramLabel = "N", description = "The first ones warm the JIT up.")
  int runCount = 4;

  @Option(names = "--window", paramLabel = "N", description = "Requests that are open at once.")
  int window = 8_000;

  @Option(names = "--shards", paramLabel = "N", description = "Each has a thread.")
  int shardCount = 2;

  @Option(names = "--hosts", paramLabel = "N", description = "Each has two threads.")
  int hostCount = 1;

  @Option(names = "--log-millis", paramLabel = "MS", description = "How long a manifest takes.")
  int logMillis = 10;

  @Option(
      names = "--tune",
      paramLabel = "NAME=VALUE",
      description = "Of SchedulerTuning. Repeatable.")
  Map<String, String> tuned = new LinkedHashMap<>();

  @Option(names = "--seed", paramLabel = "N", description = "Decides every key and argument.")
  long seed = System.nanoTime();

  @Spec CommandSpec spec;

  private Program program;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Math.min(Math.min(requestCount, runCount), Math.min(window, hostCount)) < 1
        || hostCount > shardCount) {
      throw new UsageException("Each count must be at least 1, and each host needs a shard.");
    }
    long total = (long) runCount * requestCount;
    return mixName == null ? runProfile(total) : runMix(Mix.named(mixName, Math.toIntExact(total)));
  }

  /** The load is cut into the runs, and nothing is read back. */
  private int runMix(Mix mix) throws IOException, InterruptedException {
    program = Testkit.compile(ApplicationReader.read(mix.app()));
    Map<Integer, List<RequestLine>> phases =
        mix.requests(seed, cache).stream()
            .collect(Collectors.groupingBy(RequestLine::phase, TreeMap::new, Collectors.toList()));
    try (ThreadedActors actors = new ThreadedActors(context(), 1_000_000L * logMillis)) {
      for (List<RequestLine> phase : phases.values()) {
        List<WorkloadCall> calls = phase.stream().map(RequestLine::call).toList();
        if (phase.getFirst().isLoad()) {
          int count = Math.ceilDiv(calls.size(), runCount);
          for (int from = 0; from < calls.size(); from += count) {
            List<WorkloadCall> run = calls.subList(from, Math.min(calls.size(), from + count));
            measure(actors, run, "answers", (_, _) -> true);
          }
          break;
        }
        actors.run(burstOf(calls), SETUP_WINDOW);
      }
    }
    return 0;
  }

  private int runProfile(long total) throws IOException {
    Workload workload = profile.workload(WorkloadSize.of(seed, scale, total));
    program = Testkit.compile(ApplicationReader.read(BatonCommand.example(workload.application())));
    Auditor auditor = workload.newAuditor(DriverShare.WHOLE);
    try (ThreadedActors actors = new ThreadedActors(context(), 1_000_000L * logMillis)) {
      for (SetupPhase phase : workload.setup()) {
        commitAll(actors, phase.calls().toList());
      }
      for (long first = 0; first < total; first += requestCount) {
        long base = first;
        measure(
            actors,
            LongStream.range(base, base + requestCount).mapToObj(workload::request).toList(),
            "sold",
            (i, reply) ->
                isCommitted(reply)
                    && auditor.committed(base + i, workload.request(base + i), resultOf(reply)));
      }
      AuditSums books = new AuditSums();
      List<Auditor.Reading> readings = auditor.audit(books, LongStream.range(0, total)).toList();
      Burst read = commitAll(actors, readings.stream().map(Auditor.Reading::call).toList());
      for (int i = 0; i < readings.size(); i++) {
        readings.get(i).enter().accept(resultOf(read.reply(i)));
      }
      List<String> differences = books.differences();
      out().println(differences.isEmpty() ? "audit passed" : "audit failed: " + differences);
      return differences.isEmpty() ? 0 : 1;
    }
  }

  private ActorContext context() {
    SchedulerTuning tuning = SchedulerTuning.DEFAULT;
    for (Map.Entry<String, String> each : tuned.entrySet()) {
      tuning = tuning.with(each.getKey(), each.getValue());
    }
    return new ActorContext(
        program,
        new Topology(Placement.even(shardCount), hostCount, 1),
        tuning,
        Tuning.DEFAULT,
        new Batch(0, 0, seed, ~seed, Limits.DEFAULT),
        seed);
  }

  /** Making the calls and reading the results are not timed. */
  private void measure(ThreadedActors actors, List<WorkloadCall> calls, String unit, Tally tally)
      throws IOException {
    Burst burst = burstOf(calls);
    Map<String, Long> counters = actors.counters();
    Map<String, Long> cpuNanos = actors.cpuNanos();
    long startNanos = System.nanoTime();
    actors.run(burst, window);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    cpuNanos = since(cpuNanos, actors.cpuNanos());
    counters = since(counters, actors.counters());
    long count = 0;
    for (int i = 0; i < calls.size(); i++) {
      count += tally.counts(i, burst.reply(i)) ? 1 : 0;
    }
    out()
        .printf(
            "%,.0f %s/s, p50 %.0f ms, p99 %.0f ms, %.1f us of the actors' CPU a request%n",
            count / seconds,
            unit,
            burst.waitMillisAt(0.5),
            burst.waitMillisAt(0.99),
            cpuNanos.values().stream().mapToLong(Long::longValue).sum() / 1e3 / calls.size());
    print("us a request", cpuNanos, 1e3 * calls.size());
    print("each 100 requests", counters, calls.size() / 100.0);
  }

  private void print(String heading, Map<String, Long> values, double unit) {
    List<String> shown =
        values.entrySet().stream()
            .filter(each -> each.getValue() / unit >= 0.05)
            .map(each -> "%s %.1f".formatted(each.getKey(), each.getValue() / unit))
            .toList();
    out().println("  " + heading + ": " + String.join(", ", shown));
  }

  private Burst commitAll(ThreadedActors actors, List<WorkloadCall> calls) {
    Burst burst = burstOf(calls);
    actors.run(burst, SETUP_WINDOW);
    for (int i = 0; i < calls.size(); i++) {
      if (!isCommitted(burst.reply(i))) {
        throw new IllegalStateException(
            calls.get(i) + " got " + new String(burst.reply(i).body(), StandardCharsets.UTF_8));
      }
    }
    return burst;
  }

  private Burst burstOf(List<WorkloadCall> calls) {
    return new Burst(Burst.encode(program, calls));
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private static boolean isCommitted(SubmissionReply reply) {
    return reply.status() == SubmissionReply.Status.COMMITTED;
  }

  private static JsonNode resultOf(SubmissionReply reply) throws IOException {
    return JSON.readTree(reply.body());
  }

  private static Map<String, Long> since(Map<String, Long> before, Map<String, Long> now) {
    now.replaceAll((name, value) -> value - before.getOrDefault(name, 0L));
    return now;
  }
}
