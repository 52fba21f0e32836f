package baton.benchmarks.actors;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.drive.RequestLine;
import baton.benchmarks.mix.Mix;
import baton.command.UsageException;
import baton.compiler.application.ApplicationReader;
import baton.engine.cluster.settings.Settings;
import baton.engine.waits.PauseStage;
import baton.engine.waits.StageTimes;
import baton.engine.waits.WaitStage;
import baton.simulator.cluster.FleetSimulation;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import baton.workloads.Workload;
import baton.workloads.WorkloadCall;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton fleet}. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    description = "Counts the frames and times the legs of a large cluster, in simulated time.")
public final class FleetCommand implements Callable<Integer> {
  private record Traffic(
      Path app, List<List<WorkloadCall>> setup, LongFunction<WorkloadCall> load) {}

  enum Victim {
    WORKER,
    HOT,
    LEADER
  }

  private static final int SETUP_CALLS_PER_SECOND = 20_000;
  private static final long FAULT_AT_MICROS = 300_000;
  private static final long STEP_MICROS = 50_000;

  @Option(names = "--profile", paramLabel = "NAME", description = "As for `baton bench`.")
  Profile profile = Profile.named("checkout");

  @Option(names = "--mix", paramLabel = "NAME", description = "In place of a profile.")
  String mixName;

  @Option(names = "--cache", paramLabel = "PATH", description = "Keeps a mix's requests.")
  Path cache;

  @Option(names = "--scale", paramLabel = "X", description = "1 is the full population.")
  double scale = 0.005;

  @Option(names = "--workers", paramLabel = "N", description = "Each has a machine.")
  int workerCount = 16;

  @Option(names = "--rate", paramLabel = "N", description = "Requests a second.")
  int rate = 100_000;

  @Option(names = "--bulk", paramLabel = "N", description = "Requests in a post.")
  int postSize = 100;

  @Option(names = "--runs", paramLabel = "N", description = "Each is a second's requests.")
  int runCount = 3;

  @Option(
      names = "--planned",
      paramLabel = "N",
      description = "Sets up enough for so many requests, if that is more than are sent.")
  long plannedCount;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Between any two machines.")
  int roundTripMillis = 2;

  @Option(
      names = "--freeze",
      paramLabel = "MS",
      description = "Stops the second worker for so long, in the last run.")
  int freezeMillis;

  @Option(names = "--leave", description = "Has the second worker leave as the last run begins.")
  boolean leaves;

  @Option(
      names = "--kill",
      paramLabel = "WHOM",
      arity = "0..1",
      fallbackValue = "WORKER",
      split = ",",
      description = "Kills one in each of the last runs: ${COMPLETION-CANDIDATES}.")
  List<Victim> victims = new ArrayList<>();

  @Option(
      names = "--cpu",
      description = "Code takes the processor time that it takes here, so no run repeats exactly.")
  boolean chargesCpu;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for `baton worker`.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--seed", paramLabel = "N", description = "Decides every request and delay.")
  long seed = 1;

  @Option(names = "--counters", description = "Also prints how far each counter rose.")
  boolean printsCounters;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (IntStream.of(workerCount, rate, postSize, runCount).anyMatch(count -> count < 1)
        || Math.min(roundTripMillis, freezeMillis) < 0) {
      throw new UsageException("Each count must be at least 1, and no time may be negative.");
    }
    if (workerCount <= victims.size() + (leaves ? 1 : 0)) {
      throw new UsageException("One worker must be left.");
    }
    Settings settings = Settings.DEFAULT;
    for (Map.Entry<String, String> each : overrides.entrySet()) {
      settings = settings.with(each.getKey(), each.getValue());
    }
    Traffic traffic = mixName == null ? ofProfile() : ofMix();
    Program program = Testkit.compile(ApplicationReader.read(traffic.app()));
    FleetSimulation fleet =
        new FleetSimulation(seed, program, settings, workerCount, 1_000L * roundTripMillis);
    for (List<WorkloadCall> phase : traffic.setup()) {
      fleet.run(Burst.encode(program, phase), SETUP_CALLS_PER_SECOND, 1);
    }
    for (long run = 0; run < runCount; run++) {
      List<WorkloadCall> calls =
          LongStream.range(run * rate, (run + 1) * rate).mapToObj(traffic.load()).toList();
      long frozenMicros = run == runCount - 1 ? 1_000L * freezeMillis : 0;
      fleet.freeze(Math.min(1, workerCount - 1), FAULT_AT_MICROS, frozenMicros);
      if (leaves && run == runCount - 1) {
        fleet.leave(1, 0);
      }
      if (runCount - run <= victims.size()) {
        fleet.kill(
            rankOf(victims.reversed().get((int) (runCount - 1 - run)), fleet), FAULT_AT_MICROS);
      }
      if (chargesCpu) {
        fleet.chargeCpu(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
      }
      print(fleet.run(Burst.encode(program, calls), rate, postSize), frozenMicros);
    }
    return 0;
  }

  private static int rankOf(Victim victim, FleetSimulation fleet) {
    return switch (victim) {
      case WORKER -> 1;
      case HOT -> fleet.busiestHost();
      case LEADER -> 0;
    };
  }

  private Traffic ofProfile() {
    Workload workload =
        profile.workload(
            WorkloadSize.of(seed, scale, Math.max(plannedCount, (long) runCount * rate)));
    return new Traffic(
        BatonCommand.example(workload.application()),
        workload.setup().stream().map(phase -> phase.calls().toList()).toList(),
        workload::request);
  }

  private Traffic ofMix() throws IOException, InterruptedException {
    Mix mix = Mix.named(mixName, Math.multiplyExact(runCount, rate));
    Map<Integer, List<WorkloadCall>> setup = new TreeMap<>();
    List<WorkloadCall> load = new ArrayList<>();
    List<RequestLine> lines = mix.requests(seed, cache);
    int loadPhase = lines.stream().filter(RequestLine::isLoad).findFirst().orElseThrow().phase();
    for (RequestLine line : lines) {
      if (line.phase() < loadPhase) {
        setup.computeIfAbsent(line.phase(), _ -> new ArrayList<>()).add(line.call());
      } else if (line.phase() == loadPhase) {
        load.add(line.call());
      }
    }
    if (load.size() < runCount * rate) {
      throw new UsageException("The mix has only " + load.size() + " requests.");
    }
    return new Traffic(mix.app(), List.copyOf(setup.values()), index -> load.get((int) index));
  }

  private void print(FleetSimulation.Measured run, long frozenMicros) {
    long[] waits =
        IntStream.range(0, rate)
            .mapToLong(i -> run.answeredMicros()[i] - run.sentMicros()[i])
            .sorted()
            .toArray();
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "p50 %.1f ms, p99 %.1f ms, longest %.1f ms; %,d batches, %,d manifests, %,d records in the log%n",
        waits[rate / 2] / 1e3,
        waits[(int) (0.99 * rate)] / 1e3,
        waits[rate - 1] / 1e3,
        run.counters().get("batches_opened"),
        run.counters().get("manifests_committed"),
        run.appendCount());
    List<LongSummaryStatistics> traffic = run.traffic();
    out.printf(
        "  %,d frames of %.1f MB; sent or got by the leader %,d and %.1f, and by any at most %,d and %.1f%n",
        traffic.stream().mapToLong(LongSummaryStatistics::getCount).sum() / 2,
        traffic.stream().mapToLong(LongSummaryStatistics::getSum).sum() / 2e6,
        traffic.getFirst().getCount(),
        traffic.getFirst().getSum() / 1e6,
        traffic.stream().mapToLong(LongSummaryStatistics::getCount).max().orElseThrow(),
        traffic.stream().mapToLong(LongSummaryStatistics::getSum).max().orElseThrow() / 1e6);
    List<String> stages = new ArrayList<>();
    for (WaitStage stage : WaitStage.values()) {
      stages.add(
          "%s %.1f"
              .formatted(
                  stage.name().toLowerCase(Locale.ROOT),
                  StageTimes.meanMillis(stage, run.counters())));
    }
    out.println("  mean waits in ms: " + String.join(", ", stages));
    if (frozenMicros > 0) {
      long count =
          Arrays.stream(run.answeredMicros())
              .filter(at -> at > FAULT_AT_MICROS && at < FAULT_AT_MICROS + frozenMicros)
              .count();
      out.printf(
          "  %.0f%% of the answers kept coming during the freeze%n",
          1e8 * count / frozenMicros / rate);
    }
    if (run.counters().getOrDefault("caught_up", 0L) > 0) {
      printPause(run, out);
    }
    if (printsCounters) {
      run.counters().values().removeIf(rise -> rise == 0);
      out.println("  " + run.counters());
    }
  }

  private static void printPause(FleetSimulation.Measured run, PrintWriter out) {
    StringJoiner stages = new StringJoiner(", ", "  the pause in ms: ", "");
    for (PauseStage stage : PauseStage.values()) {
      stages.add(stage.label() + " " + run.counters().getOrDefault(stage.counter(), 0L));
    }
    out.printf(
        "  %,d positions to replay, of which hosts had kept %,d%n",
        run.counters().getOrDefault("positions_replayed", 0L),
        run.counters().getOrDefault("positions_kept", 0L));
    int[] counts =
        new int[1 + (int) (Arrays.stream(run.answeredMicros()).max().orElseThrow() / STEP_MICROS)];
    Arrays.stream(run.answeredMicros()).forEach(at -> counts[(int) (at / STEP_MICROS)]++);
    out.printf(
        "%s%n  answers in each %d ms: %s%n", stages, STEP_MICROS / 1_000, Arrays.toString(counts));
  }
}
