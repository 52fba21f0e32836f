package baton.conformance.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.Submission;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.simulator.batch.CrashExposure;
import baton.simulator.batch.RandomTuning;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.simulator.scheduler.SchedulerSimulator.Logged;
import baton.steps.Limits;
import baton.testkit.state.StateText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * One seed. It sends a scenario's requests to clusters of changing size and tuning, which crash now
 * and then. Every answer and the final state must equal the serial run of the log. A replay of that
 * log on yet another cluster must then store the same bytes.
 */
public final class SeededRun {
  private static final int MAX_WORKERS = 64;

  /** Far more than it takes, even if every request must go overdue on its own. */
  private static final int MAX_BATCHES_FOR_A_REQUEST = 40;

  private final SplittableRandom random;
  private final PlainAndCompiled forms;
  private final Consumer<String> trace;
  private final SerialRun serial;
  private final List<Submission> submissions;
  private final RandomInternalCalls internalCalls;
  private final Map<String, Long> totals = new HashMap<>();
  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final List<Logged> log = new ArrayList<>();
  private final List<Submission> unanswered = new ArrayList<>();
  private BatchSimulator cluster;
  private CrashExposure exposure;

  /** Whether crashes also come within batches, and memory may be too small for some requests. */
  private boolean isHarsh;

  private boolean isCramped;
  private boolean hasRefused;
  private int batchesInSnapshot;
  private long timeMillis;

  private SeededRun(Scenario scenario, long seed, Consumer<String> trace) {
    this.trace = trace;
    random = new SplittableRandom(seed);
    forms = scenario.forms();
    serial = new SerialRun(forms);
    internalCalls = new RandomInternalCalls(forms, serial, seed);
    submissions = scenario.withRetries(random).stream().map(serial::submissionOf).toList();
  }

  /**
   * Returns what the schedulers counted, or throws an {@link AssertionError}. The trace may be
   * null.
   */
  public static Map<String, Long> run(Scenario scenario, long seed, Consumer<String> trace) {
    SeededRun seeded = new SeededRun(scenario, seed, trace);
    int size = seeded.submissions.size();
    int longestBatch = seeded.random.nextInt(3) == 0 ? size : 1 + seeded.random.nextInt(size);
    return seeded.run(() -> longestBatch / 2 + 1 + seeded.random.nextInt(longestBatch));
  }

  /** Like {@link #run}, but in many even batches, so that copies are kept from one to the next. */
  public static Map<String, Long> runSteadily(
      Scenario scenario, long seed, Consumer<String> trace) {
    SeededRun seeded = new SeededRun(scenario, seed, trace);
    int batchSize = 10 + seeded.random.nextInt(30);
    return seeded.run(() -> batchSize);
  }

  /**
   * Like {@link #runSteadily}, with more crashes, some within batches, and at times little memory.
   */
  public static Map<String, Long> runHarshly(Scenario scenario, long seed, Consumer<String> trace) {
    SeededRun seeded = new SeededRun(scenario, seed, trace);
    seeded.isHarsh = true;
    int maxBatchSize = 2 << seeded.random.nextInt(6);
    return seeded.run(() -> 1 + seeded.random.nextInt(maxBatchSize));
  }

  private Map<String, Long> run(IntSupplier batchSizes) {
    recover();
    for (int from = 0, to; from < submissions.size() || !unanswered.isEmpty(); from = to) {
      to = Math.min(submissions.size(), from + batchSizes.getAsInt());
      unanswered.addAll(submissions.subList(from, to));
      cluster.submitAll(submissions.subList(from, to));
      if (from < submissions.size()) {
        List<Submission> internal = internalCalls.next();
        if (!internal.isEmpty()) {
          unanswered.addAll(internal);
          cluster.submitAll(internal);
        }
      }
      if (isHarsh && random.nextInt(24) == 0) {
        cluster.runPartOfBatch(timeMillis, random.nextInt(4 << random.nextInt(9)));
        count("crashes_within_batches", 1);
        crash();
      }
      runBatch();
      if (hasRefused || random.nextInt(24) == 0) {
        crash();
      } else if (random.nextInt(3) == 0) {
        cluster.cut();
        batchesInSnapshot = log.size();
        exposure.secured(watchedTotals());
      }
    }
    cluster.snapshot();
    retire(cluster);
    StateText.difference(serial.state(), forms.describe(stored))
        .ifPresent(
            difference -> {
              throw new AssertionError("the final state differs at " + difference);
            });
    requireSameAfterReplay();
    return totals;
  }

  private void crash() {
    exposure.crashed(watchedTotals(), this::count);
    cluster.applyCuts();
    retire(cluster);
    recover();
  }

  private Map<String, Long> watchedTotals() {
    return CrashExposure.watched().stream()
        .collect(Collectors.toMap(CrashExposure::nameOf, this::totalOf));
  }

  private long totalOf(SchedulerCounter counter) {
    return cluster.acrossWorkers(counter).getSum();
  }

  private void count(String name, long amount) {
    totals.merge(name, amount, Long::sum);
  }

  private void runBatch() {
    if (log.size() > MAX_BATCHES_FOR_A_REQUEST * submissions.size()) {
      throw new AssertionError(unanswered.getFirst().name() + " is never answered");
    }
    timeMillis += 1_000 * random.nextInt(2);
    SchedulerSimulator.Result result = withoutRefusals(cluster.runBatch(timeMillis));
    serial.check(result);
    log.add(result.logged());
    Set<Submission> answered = Collections.newSetFromMap(new IdentityHashMap<>());
    result.answers().forEach(answer -> answered.add(answer.submission()));
    int before = unanswered.size();
    unanswered.removeIf(answered::contains);
    if (before - unanswered.size() != result.answers().size()) {
      throw new AssertionError("a submission was answered twice");
    }
  }

  /** A request that cramped workers refuse stays unanswered, and goes to the next cluster. */
  private SchedulerSimulator.Result withoutRefusals(SchedulerSimulator.Result result) {
    List<SchedulerSimulator.Answer> answers =
        result.answers().stream().filter(answer -> !isCramped || answer.reply() != null).toList();
    hasRefused = answers.size() < result.answers().size();
    return new SchedulerSimulator.Result(result.logged(), answers);
  }

  /** As a new generation does: from the last snapshot, with the requests that were waiting. */
  private void recover() {
    cluster = newCluster(stored);
    exposure = new CrashExposure();
    replay(cluster, log.subList(batchesInSnapshot, log.size()));
    long position = log.isEmpty() ? 0 : log.getLast().endPosition();
    cluster.serve(
        new Batch(position, timeMillis, random.nextLong(), random.nextLong(), Limits.DEFAULT));
    cluster.submitAll(unanswered);
  }

  private void requireSameAfterReplay() {
    requireSameAfterReplayOn(newCluster(new HashMap<>()));
    requireSameAfterReplayOn(newSmallCluster());
  }

  /** A few workers with no caches, and room for only some of a batch's objects and changes. */
  private BatchSimulator newSmallCluster() {
    Tuning tuning =
        Tuning.DEFAULT
            .with("budgetBytes", 1_024L << random.nextInt(7))
            .with("cacheBytes", 0)
            .with("loanCacheBytes", 0);
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.trace = trace;
    options.maxUnstoredBytes = 256L << random.nextInt(10);
    Placement placement = Placement.even(1 + random.nextInt(3));
    return new BatchSimulator(forms.program(), placement, tuning, new HashMap<>(), random, options);
  }

  private void requireSameAfterReplayOn(BatchSimulator other) {
    replay(other, log);
    Map<StateKey, byte[]> replayed = other.snapshot();
    retire(other);
    // The pages of an index depend on the order of changes, so it is judged by what it lists.
    if (stored.keySet().stream().anyMatch(StateKey::isIndex)
        || replayed.keySet().stream().anyMatch(StateKey::isIndex)) {
      var _ = forms.describe(replayed);
    }
    replayed.keySet().removeIf(StateKey::isIndex);
    stored.keySet().removeIf(StateKey::isIndex);
    if (!replayed.keySet().equals(stored.keySet())) {
      throw new AssertionError("a replay stored other keys than the first run");
    }
    stored.forEach(
        (key, bytes) -> {
          if (!Arrays.equals(bytes, replayed.get(key))) {
            throw new AssertionError("a replay stored other bytes than the first run for " + key);
          }
        });
  }

  /** With all the logged keys it must miss none, and without some it must still come out right. */
  private void replay(BatchSimulator target, List<Logged> batches) {
    boolean losesKeys = random.nextInt(4) == 0;
    for (int from = 0, to; from < batches.size(); from = to) {
      to = Math.min(batches.size(), from + (random.nextBoolean() ? 1 : 1 + random.nextInt(4)));
      List<Logged> joined = batches.subList(from, to);
      long digest =
          target.replay(losesKeys ? joined.stream().map(this::withFewerKeys).toList() : joined);
      if (digest != joined.stream().mapToLong(Logged::digest).sum()) {
        throw new AssertionError("a replay gave other replies than the first run");
      }
    }
    if (!losesKeys && target.acrossWorkers(SchedulerCounter.REPLAY_MISSES).getSum() > 0) {
      throw new AssertionError("a replay needed a key that was not logged");
    }
  }

  private Logged withFewerKeys(Logged logged) {
    List<BatchPart> parts =
        logged.parts().stream()
            .map(
                part ->
                    new BatchPart(
                        part.calls(),
                        part.keys().stream().filter(_ -> random.nextInt(8) > 0).toList(),
                        part.strikes()))
            .toList();
    return new Logged(
        logged.batch(), logged.endPosition(), parts, logged.digest(), logged.rounds());
  }

  private BatchSimulator newCluster(Map<StateKey, byte[]> state) {
    int workers = 1 + random.nextInt(random.nextInt(4) == 0 ? MAX_WORKERS : 8);
    Placement placement = new Placement(workers, _ -> random.nextInt(workers));
    Tuning tuning = Tuning.DEFAULT;
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.trace = trace;
    if (workers % 4 == 3) {
      tuning =
          tuning.with("maxWorkersWithoutHubs", 1); // By default only far larger clusters have hubs.
    }
    if (random.nextInt(4) > 0) {
      tuning = RandomTuning.tighten(tuning, random);
    }
    switch (random.nextInt(12)) {
      case 0 -> options.nanosPerLook = random.nextInt(20_000_000);
      case 1 -> tuning = tuning.with("budgetBytes", 100_000 + random.nextInt(200_000));
      case 2 -> tuning = tuning.with("cacheBytes", random.nextInt(2_000));
      default -> {}
    }
    if (isHarsh && random.nextBoolean()) {
      tuning =
          tuning.with("minHops", 1); // Keys are then guessed, and more are assumed to be absent.
      tuning = tuning.with("maxHops", 1 + random.nextInt(2));
    }
    isCramped = isHarsh && random.nextInt(6) == 0;
    if (isCramped) {
      tuning = tuning.with("budgetBytes", 1_024L << random.nextInt(6));
    }
    return new BatchSimulator(forms.program(), placement, tuning, state, random, options);
  }

  private void retire(BatchSimulator ended) {
    ended.discard();
    for (SchedulerCounter counter : SchedulerCounter.values()) {
      count(CrashExposure.nameOf(counter), ended.acrossWorkers(counter).getSum());
    }
  }
}
