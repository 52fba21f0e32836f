package baton.conformance.schedule;

import baton.engine.batch.Submission;
import baton.engine.schedule.Counter;
import baton.engine.schedule.Policy;
import baton.engine.schedule.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.testkit.state.StateText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One seed. It runs a log twice, under different workers, batches and policies. Each run must equal
 * the serial run, and the two must agree to the byte.
 */
public final class SeededRun {
  private static final int MOST_WORKERS = 64;

  private static final int[] SPRINTS_PER_WORKER = {0, new Tuning().sprintsPerWorker, 1000};

  private record Result(long digest, Map<StateKey, byte[]> stored) {}

  private final SplittableRandom random;
  private final Scenario scenario;
  private final SerialRun serial;
  private final List<Submission> log;
  private final Map<Counter, Long> totals = new EnumMap<>(Counter.class);

  private SeededRun(Scenario original, SplittableRandom random) {
    this.random = random;
    scenario = new Scenario(original.name(), original.forms(), withRetries(original.requests()));
    serial = new SerialRun(scenario);
    log = scenario.requests().stream().map(this::submissionOf).toList();
  }

  /** Returns what the schedulers counted, or throws an {@link AssertionError}. */
  public static Map<Counter, Long> run(Scenario scenario, long seed) {
    SeededRun seeded = new SeededRun(scenario, new SplittableRandom(seed));
    requireEqual(seeded.runLog(), seeded.runLog());
    return seeded.totals;
  }

  /** Like {@link #run}, but in many even batches, with all that is learnt from them kept. */
  public static Map<Counter, Long> runSteadily(Scenario scenario, long seed) {
    SeededRun seeded = new SeededRun(scenario, new SplittableRandom(seed));
    seeded.runSteadily();
    return seeded.totals;
  }

  private void runSteadily() {
    Map<StateKey, byte[]> stored = new HashMap<>();
    Tuning tuning = new Tuning();
    tuning.tellingCount = 4;
    tuning.sprintsPerWorker = random.nextInt(2);
    if (random.nextBoolean()) {
      tuning.policies = List.of(Policy.HUDDLE_EARLY);
    }
    Placement placement = Placement.even(2 + random.nextInt(30));
    sometimesUseHubs(tuning, placement);
    BatchSimulator cluster =
        new BatchSimulator(scenario.forms().program(), placement, tuning, stored, random);
    int batchSize = 10 + random.nextInt(30);
    for (int from = 0; from < log.size(); from += batchSize) {
      runBatch(cluster, from, Math.min(log.size(), from + batchSize));
      if (random.nextInt(12) == 0) {
        byte[] lessons = cluster.lessons();
        retire(cluster);
        cluster = new BatchSimulator(scenario.forms().program(), placement, tuning, stored, random);
        cluster.resume(lessons);
      }
    }
    finish(cluster, stored);
  }

  /** Returns its digest. */
  private long runBatch(BatchSimulator cluster, int from, int to) {
    BatchSimulator.Result result = cluster.run(SerialRun.batchOf(from, to), log.subList(from, to));
    for (int position = from; position < to; position++) {
      serial.check(position, result.replies().get(position - from));
    }
    return result.digest();
  }

  private Result runLog() {
    Map<StateKey, byte[]> stored = new HashMap<>();
    long digest = 0;
    int longestBatch = random.nextInt(3) == 0 ? log.size() : 1 + random.nextInt(log.size());
    BatchSimulator cluster = newCluster(stored);
    for (int from = 0, to; from < log.size(); from = to) {
      to = Math.min(log.size(), from + longestBatch / 2 + 1 + random.nextInt(longestBatch));
      digest += runBatch(cluster, from, to);
      if (random.nextInt(16) == 0) {
        retire(cluster);
        cluster = newCluster(stored);
      } else if (random.nextInt(3) == 0) {
        cluster.cut();
      }
    }
    finish(cluster, stored);
    return new Result(digest, stored);
  }

  private void finish(BatchSimulator cluster, Map<StateKey, byte[]> stored) {
    retire(cluster);
    StateText.difference(serial.state(), scenario.forms().describe(stored))
        .ifPresent(
            difference -> {
              throw new AssertionError("the final state differs at " + difference);
            });
  }

  /** By default only far larger clusters have them. */
  private static void sometimesUseHubs(Tuning tuning, Placement placement) {
    if (placement.workerCount() % 4 == 3) {
      tuning.mostWorkersWithoutHubs = 1;
    }
  }

  private BatchSimulator newCluster(Map<StateKey, byte[]> stored) {
    int workers = 1 + random.nextInt(random.nextInt(4) == 0 ? MOST_WORKERS : 8);
    Placement placement = new Placement(workers, _ -> random.nextInt(workers));
    Tuning tuning = new Tuning();
    sometimesUseHubs(tuning, placement);
    tuning.mostHuddles = 1 + random.nextInt(4);
    if (random.nextInt(8) > 0) {
      tuning.policies = List.of(Policy.values()[random.nextInt(Policy.values().length)]);
    }
    tuning.sprintsPerWorker = SPRINTS_PER_WORKER[random.nextInt(3)];
    tuning.tellingCount = 1 + random.nextInt(20);
    switch (random.nextInt(12)) {
      case 0 -> tuning.prefixCount = 1 + random.nextInt(50);
      case 1 -> tuning.prefixBytes = random.nextInt(50_000);
      case 2 -> tuning.cacheBytes = random.nextInt(2_000);
      default -> {}
    }
    return new BatchSimulator(scenario.forms().program(), placement, tuning, stored, random);
  }

  private void retire(BatchSimulator cluster) {
    cluster.snapshot();
    for (Counter counter : Counter.values()) {
      totals.merge(counter, cluster.acrossWorkers(counter).getSum(), Long::sum);
    }
  }

  /** Mixes in retries, IDs used again for another call, and look-ups that may come too early. */
  private List<Scenario.Request> withRetries(List<Scenario.Request> requests) {
    List<Scenario.Request> mixed = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      mixed.add(requests.get(i));
      Scenario.Request earlier = requests.get(random.nextInt(i + 1));
      Scenario.Request any = requests.get(random.nextInt(requests.size()));
      switch (random.nextInt(40)) {
        case 0, 1 -> mixed.add(earlier);
        case 2 -> mixed.add(new Scenario.Request(any.id(), null));
        case 3 -> {
          if (!any.call().method().equals(earlier.call().method())) {
            mixed.add(new Scenario.Request(earlier.id(), any.call()));
          }
        }
        default -> {}
      }
    }
    return mixed;
  }

  private Submission submissionOf(Scenario.Request request) {
    return request.call() == null
        ? new Submission.Lookup(request.id())
        : scenario.forms().submission(request.id(), request.call());
  }

  private static void requireEqual(Result first, Result second) {
    if (first.digest != second.digest || first.stored.size() != second.stored.size()) {
      throw new AssertionError("two runs of one log gave different replies or keys");
    }
    first.stored.forEach(
        (key, bytes) -> {
          if (!Arrays.equals(bytes, second.stored.get(key))) {
            throw new AssertionError("two runs of one log stored different bytes for " + key);
          }
        });
  }
}
