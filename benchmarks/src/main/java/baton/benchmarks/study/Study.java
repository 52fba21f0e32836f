package baton.benchmarks.study;

import baton.conformance.schedule.SerialRun;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.plan.Strike;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import baton.workloads.WorkloadCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One workload on simulated workers with the default tuning, as one row of counts. */
final class Study {
  /** How many workers there are, and how many new requests arrive for each batch. */
  record Shape(int workerCount, int batchSize) {}

  private static final List<SchedulerCounter> COUNTERS =
      Stream.concat(
              Stream.of(
                  SchedulerCounter.UNCONTENDED_TRANSACTIONS,
                  SchedulerCounter.REHEARSALS,
                  SchedulerCounter.OVERDUE_REQUESTS),
              Stream.of(Strike.values()).map(Strike::counter))
          .toList();

  private static final long MILLIS_BETWEEN_BATCHES = 10;

  private final Program program;
  private final Shape shape;
  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private Batch next = SerialRun.FIRST_BATCH;
  private int batchCount;
  private int roundCount;
  private int maxRounds;

  private Study(Program program, Shape shape) {
    this.program = program;
    this.shape = shape;
  }

  static List<String> headings() {
    return Stream.concat(
            Stream.of(
                "batches",
                "rounds",
                "most-rounds",
                "most-attempts",
                "stood",
                "rehearsed",
                "overdue"),
            Stream.of(Strike.values())
                .map(strike -> strike.name().toLowerCase(Locale.ROOT).replace('_', '-')))
        .toList();
  }

  /** Each phase of the setup ends before the next begins. Only the load is counted. */
  static List<Long> run(
      Program program, List<List<WorkloadCall>> setup, List<WorkloadCall> load, Shape shape) {
    Study study = new Study(program, shape);
    BatchSimulator loader = study.newCluster(1); // One worker stores the same, and sooner.
    setup.forEach(phase -> study.send(phase, loader));
    loader.snapshot();
    loader.discard();
    return study.count(load);
  }

  private List<Long> count(List<WorkloadCall> load) {
    BatchSimulator cluster = newCluster(shape.workerCount);
    send(load, cluster);
    cluster.discard();
    long mostAttempts =
        cluster.counters().stream().mapToInt(SchedulerCounters::mostAttempts).reduce(1, Math::max);
    List<Long> row =
        new ArrayList<>(
            List.of((long) batchCount, (long) roundCount, (long) maxRounds, mostAttempts));
    COUNTERS.forEach(counter -> row.add(cluster.acrossWorkers(counter).getSum()));
    return row;
  }

  private BatchSimulator newCluster(int workerCount) {
    batchCount = 0;
    roundCount = 0;
    maxRounds = 0;
    BatchSimulator cluster =
        new BatchSimulator(
            program,
            Placement.even(workerCount),
            Tuning.DEFAULT,
            stored,
            new SplittableRandom(1),
            new SchedulerSimulator.Options());
    cluster.serve(next);
    return cluster;
  }

  private void send(List<WorkloadCall> calls, BatchSimulator cluster) {
    for (int from = 0, to; from < calls.size() || cluster.unansweredCount() > 0; from = to) {
      to = Math.min(calls.size(), from + shape.batchSize);
      cluster.submitAll(calls.subList(from, to).stream().map(this::submissionOf).toList());
      SchedulerSimulator.Logged logged = cluster.runBatch(next.timeMillis()).logged();
      next =
          next.movedTo(
              logged.endPosition(), next.timeMillis() + MILLIS_BETWEEN_BATCHES, next.idRules());
      batchCount++;
      roundCount += logged.rounds();
      maxRounds = Math.max(maxRounds, logged.rounds());
    }
  }

  private Submission submissionOf(WorkloadCall call) {
    return new Submission.Call(
        call.id(), program.catalogue().encode(call.type(), call.key(), call.method(), call.args()));
  }
}
