package baton.simulator.batch;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ReplayInput;
import baton.engine.batch.Submission;
import baton.engine.schedule.BatchResult;
import baton.engine.schedule.BatchScheduler;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Runs batches on many real schedulers in one thread. At each step the seed picks any one pending
 * event, such as a packet's arrival or a rehearsal's progress, so different seeds try different
 * interleavings.
 */
public final class BatchSimulator implements SchedulerSimulator {
  /** Enough for the longest transaction that the default limits allow, many times over. */
  private static final long MAX_ROUNDS = 2_000_000;

  private final RandomGenerator random;
  private final Options options;
  private final long budgetBytes;
  private final Map<StateKey, byte[]> stored;
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Runnable> pending = new ArrayList<>();
  private int unansweredCount;
  private int nextWorker;

  /** Starts from the state in {@code stored}, and applies its snapshots there. */
  public BatchSimulator(
      Program program,
      Placement placement,
      Tuning tuning,
      Map<StateKey, byte[]> stored,
      RandomGenerator random,
      Options options) {
    this.random = random;
    this.options = options;
    budgetBytes = tuning.budgetBytes();
    this.stored = stored;
    for (int number = 0; number < placement.workerCount(); number++) {
      workers.add(
          new SimulatedWorker(
              number == placement.workerCount() - 1 ? options.lastTuning.apply(tuning) : tuning,
              program,
              placement,
              number,
              stored,
              options,
              pending::add,
              (packet, to) -> pending.add(() -> workers.get(to).receive(packet))));
    }
  }

  @Override
  public long replay(List<Logged> joined) {
    List<Batch> batches = joined.stream().map(Logged::batch).toList();
    List<List<BatchPart>> shares =
        workers.stream().<List<BatchPart>>map(_ -> new ArrayList<>()).toList();
    joined.forEach(
        logged ->
            logged.parts().forEach(part -> shares.get(random.nextInt(shares.size())).add(part)));
    long endPosition = joined.getLast().endPosition();
    long digest = 0;
    for (long position = batches.getFirst().firstPosition(); position < endPosition; ) {
      long firstPosition = position;
      for (int number = 0; number < workers.size(); number++) {
        BatchScheduler scheduler = workers.get(number).scheduler();
        ReplayInput share = new ReplayInput(firstPosition, endPosition, budgetBytes);
        shares.get(number).forEach(share::add);
        pending.add(() -> scheduler.replay(batches, firstPosition, endPosition, share));
      }
      BatchResult result = settle().getFirst();
      digest += result.totals().digest();
      position = result.endPosition();
      if (result.totals().needsSnapshot()) {
        snapshot();
      }
    }
    if (acrossWorkers(SchedulerCounter.REPLAYS_OVER_BUDGET).getSum() > 0) {
      throw new AssertionError("a replay held more than its budget");
    }
    return digest;
  }

  @Override
  public void serve(Batch first) {
    workers.forEach(worker -> worker.scheduler().serve(first, options.maxSubBatchSize));
  }

  @Override
  public void allowHeavyRequests(boolean allowed) {
    workers.forEach(worker -> worker.scheduler().allowHeavyRequests(allowed));
  }

  @Override
  public void submit(int worker, Submission submission) {
    unansweredCount++;
    workers.get(worker).submit(submission);
  }

  @Override
  public void submitAll(List<? extends Submission> submissions) {
    for (Submission submission : submissions) {
      submit(nextWorker, submission);
      nextWorker = (nextWorker + 1) % workers.size();
    }
  }

  @Override
  public int unansweredCount() {
    return unansweredCount;
  }

  @Override
  public Result runBatch(long timeMillis) {
    while (workers.stream().noneMatch(SimulatedWorker::needsBatch)) {
      step("requests are unanswered, but nobody asks for a batch");
    }
    for (SimulatedWorker worker : workers) {
      pending.add(() -> worker.begin(timeMillis));
      if (random.nextBoolean()) {
        pending.add(worker::applyOldestCut);
      }
    }
    List<BatchResult> batchResults = settle();
    List<BatchPart> parts = new ArrayList<>();
    workers.forEach(worker -> parts.add(BatchPart.decode(worker.plannedPart())));
    List<Answer> answers = new ArrayList<>();
    for (BatchResult batchResult : batchResults) {
      parts.add(BatchPart.decode(batchResult.logPart()));
      batchResult
          .answers()
          .forEach(
              answer -> answers.add(new Answer(answer.request().submission(), answer.reply())));
    }
    unansweredCount -= answers.size();
    BatchResult first = batchResults.getFirst();
    return new Result(
        new Logged(
            first.batch(),
            first.endPosition(),
            parts,
            first.totals().digest(),
            first.totals().rounds()),
        answers);
  }

  /** Begins a batch and takes up to that many steps of it. Only a crash can follow. */
  public void runPartOfBatch(long timeMillis, int stepCount) {
    workers.forEach(worker -> pending.add(() -> worker.begin(timeMillis)));
    for (int left = stepCount; left > 0 && !pending.isEmpty(); left--) {
      step("nothing is pending");
    }
  }

  /** Cuts a snapshot, which the stores apply at some later time. */
  public void cut() {
    workers.forEach(SimulatedWorker::cut);
  }

  @Override
  public Map<StateKey, byte[]> snapshot() {
    cut();
    applyCuts();
    return stored;
  }

  /** Brings the stores up to the last cut. */
  public void applyCuts() {
    for (SimulatedWorker worker : workers) {
      while (worker.applyOldestCut()) {}
    }
  }

  /** Ends the cluster, as a crash would. Only its counters can be used afterwards. */
  public void discard() {
    pending.clear();
    workers.forEach(worker -> worker.scheduler().discard());
    while (!pending.isEmpty()) {
      pending.removeLast().run();
    }
  }

  @Override
  public LongSummaryStatistics acrossWorkers(String counter) {
    return acrossWorkers(SchedulerCounter.valueOf(counter.toUpperCase(Locale.ROOT)));
  }

  public LongSummaryStatistics acrossWorkers(SchedulerCounter counter) {
    return workers.stream()
        .mapToLong(worker -> worker.scheduler().counters().get(counter))
        .summaryStatistics();
  }

  public List<SchedulerCounters> counters() {
    return workers.stream().map(worker -> worker.scheduler().counters()).toList();
  }

  private List<BatchResult> settle() {
    SchedulerCounters counters = workers.getFirst().scheduler().counters();
    long lastRound = counters.get(SchedulerCounter.ROUNDS) + MAX_ROUNDS;
    for (SimulatedWorker worker : workers) {
      while (!worker.hasSettled()) {
        step("a batch does not settle");
        if (counters.get(SchedulerCounter.ROUNDS) > lastRound) {
          throw new AssertionError("a batch goes on for ever");
        }
      }
    }
    List<BatchResult> batchResults =
        workers.stream().map(SimulatedWorker::takeBatchResult).toList();
    BatchResult first = batchResults.getFirst();
    for (BatchResult other : batchResults) {
      if (!other.totals().equals(first.totals())
          || !other.batch().equals(first.batch())
          || other.endPosition() != first.endPosition()) {
        throw new AssertionError("two workers settled differently");
      }
    }
    return batchResults;
  }

  private void step(String ifNothingIsPending) {
    if (pending.isEmpty()) {
      throw new AssertionError(ifNothingIsPending);
    }
    Collections.swap(pending, random.nextInt(pending.size()), pending.size() - 1);
    pending.removeLast().run();
  }
}
