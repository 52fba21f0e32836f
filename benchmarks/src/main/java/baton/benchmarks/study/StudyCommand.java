package baton.benchmarks.study;

import baton.engine.schedule.Counter;
import baton.engine.schedule.Policy;
import baton.engine.schedule.Tuning;
import baton.simulator.batch.BatchSimulator;
import baton.steps.RunnerThread;
import baton.workloads.Plan;
import baton.workloads.Profile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a Markdown table, with a row for each profile and a column for each scheduler. */
@Command(
    name = "study",
    description =
        "Counts one batch in the simulator: rounds / calls for each transaction / work on the"
            + " critical path for each transaction.")
public final class StudyCommand implements Callable<Integer> {
  @Option(names = "--profiles", split = ",", description = "As for bench.")
  private List<String> profiles = List.of("checkout");

  @Option(names = "--policies", split = ",", description = "${COMPLETION-CANDIDATES}")
  private List<Policy> policies =
      List.of(Policy.REPAIR_FIRST, Policy.HUDDLE_FIRST, Policy.HUDDLE_EARLY);

  @Option(names = "--batch", description = "Requests in the batch.")
  private int batchSize = 10_000;

  @Option(
      names = "--batches",
      description = "More than one gives means, and a column for the choice among policies.")
  private int batchCount = 1;

  @Option(names = "--most-rounds", description = "Gives up on a batch after this many.")
  private int mostRounds = 400;

  @Option(names = "--sprints", description = "Sprints for each worker; 0 is pure lock-step.")
  private int sprintsPerWorker = new Tuning().sprintsPerWorker;

  @Option(names = "--workers", description = "Simulated workers.")
  private int workerCount = 128;

  @Option(names = "--scale", description = "1 is the profile's full population.")
  private double scale = 0.025;

  @Option(names = "--stock", description = "Requests to stock for. The default is a full on-sale.")
  private long stockRequests = 15_000_000;

  @Option(names = "--seed", description = "Decides the requests.")
  private long seed = 1;

  @Option(names = "--counters", description = "Also print every counter, in total and at most.")
  private boolean printsCounters;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    FutureTask<Integer> table = new FutureTask<>(this::printTable, 0);
    new RunnerThread("study", table).start();
    return table.get();
  }

  private void printTable() {
    Map<String, List<Policy>> columns = new LinkedHashMap<>();
    policies.forEach(policy -> columns.put(policy.name(), List.of(policy)));
    if (batchCount > 1) {
      columns.put("chosen", new Tuning().policies);
    }
    StringJoiner heading = newRow().add("profile").add("serial calls").add("textbook");
    columns.keySet().forEach(heading::add);
    System.out.println(heading + "\n|" + " --- |".repeat(3 + columns.size()));
    for (String profile : profiles) {
      Plan plan = Plan.of(seed, scale, stockRequests);
      Study study = new Study(Profile.named(profile), plan, batchSize, batchCount, workerCount);
      StringJoiner row = newRow().add(profile);
      row.add("%.1f".formatted((double) study.serialCalls() / batchSize));
      row.add(study.textbook().perTransaction(batchSize, 1));
      columns.forEach((name, choices) -> row.add(cell(study, name, choices)));
      System.out.println(row);
    }
  }

  private String cell(Study study, String name, List<Policy> choices) {
    Tuning tuning = new Tuning();
    tuning.policies = choices;
    tuning.sprintsPerWorker = sprintsPerWorker;
    try {
      BatchSimulator cluster = study.simulate(tuning, mostRounds);
      if (printsCounters) {
        printCounters(name, cluster);
      }
      return Study.costOf(cluster).perTransaction(batchSize, batchCount);
    } catch (BatchSimulator.Unsettled _) {
      return "over " + mostRounds;
    }
  }

  private static void printCounters(String policy, BatchSimulator cluster) {
    for (Counter counter : Counter.values()) {
      LongSummaryStatistics counts = cluster.acrossWorkers(counter);
      System.out.printf("%s %-24s%,14d%,12d%n", policy, counter, counts.getSum(), counts.getMax());
    }
  }

  private static StringJoiner newRow() {
    return new StringJoiner(" | ", "| ", " |");
  }
}
