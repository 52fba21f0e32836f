package baton.benchmarks.study;

import baton.conformance.schedule.BothForms;
import baton.conformance.schedule.Scenario;
import baton.conformance.schedule.SerialRun;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.schedule.Counter;
import baton.engine.schedule.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.testkit.Call;
import baton.workloads.Plan;
import baton.workloads.Profile;
import baton.workloads.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/** Some batches of a profile on a loaded state, which each scheduler gets its own copy of. */
final class Study {
  private static final int LOADING_BATCH = 1_000;

  private final BothForms forms;
  private final Placement placement;
  private final Map<StateKey, byte[]> loaded = new HashMap<>();
  private final List<Submission> submissions;
  private final int setupCount;
  private final int batchSize;
  private final SerialRun serial;

  Study(Profile profile, Plan plan, int batchSize, int batchCount, int workerCount) {
    this.batchSize = batchSize;
    Workload workload = profile.workload(plan);
    forms = BothForms.example(workload.application());
    placement = Placement.even(workerCount);
    List<Scenario.Request> requests = new ArrayList<>();
    workload.setup().forEach(phase -> phase.calls().forEach(call -> requests.add(requestOf(call))));
    setupCount = requests.size();
    for (int i = 0; i < batchSize * batchCount; i++) {
      baton.workloads.Call companion =
          i % batchSize == batchSize / 2 ? workload.companion(i) : null;
      requests.add(requestOf(companion == null ? workload.request(i) : companion));
    }
    List<Submission> log =
        requests.stream().<Submission>map(it -> forms.submission(it.id(), it.call())).toList();
    load(log.subList(0, setupCount));
    submissions = log.subList(setupCount, log.size());
    serial = new SerialRun(new Scenario(profile.toString(), forms, requests));
  }

  /** Runs the batches on the real engine, and checks every reply. */
  BatchSimulator simulate(Tuning tuning, int mostRounds) {
    BatchSimulator cluster =
        new BatchSimulator(forms.program(), placement, tuning, loaded, new SplittableRandom(1));
    for (int from = 0; from < submissions.size(); from += batchSize) {
      Batch batch = SerialRun.batchOf(setupCount + from, setupCount + from + batchSize);
      BatchSimulator.Result result =
          cluster.run(batch, submissions.subList(from, from + batchSize), mostRounds);
      for (int i = 0; i < batchSize; i++) {
        serial.check(setupCount + from + i, result.replies().get(i));
      }
    }
    return cluster;
  }

  static Cost costOf(BatchSimulator cluster) {
    return new Cost(
        cluster.countAt(0, Counter.ROUNDS),
        cluster.acrossWorkers(Counter.CALLS).getSum(),
        cluster.countAt(0, Counter.CRITICAL_PATH_WORK));
  }

  /** Of the first batch, as is the textbook's cost. */
  long serialCalls() {
    IntFunction<SerialStore.Trace> commit = runner(new SerialStore(forms.program(), loaded), true);
    return LongStream.range(0, batchSize).map(i -> commit.apply((int) i).calls()).sum();
  }

  Cost textbook() {
    SerialStore store = new SerialStore(forms.program(), loaded);
    return Textbook.run(placement, batchSize, runner(store, false), runner(store, true));
  }

  private IntFunction<SerialStore.Trace> runner(SerialStore store, boolean keepsEffects) {
    Batch batch = SerialRun.batchOf(setupCount, setupCount + batchSize);
    return i ->
        store.run(
            (Submission.Call) submissions.get(i),
            batch.factsAt(batch.firstPosition() + i),
            keepsEffects);
  }

  private void load(List<Submission> setup) {
    BatchSimulator loader =
        new BatchSimulator(
            forms.program(), Placement.even(1), new Tuning(), loaded, new SplittableRandom(1));
    for (int from = 0; from < setup.size(); from += LOADING_BATCH) {
      int to = Math.min(setup.size(), from + LOADING_BATCH);
      loader.run(SerialRun.batchOf(from, to), setup.subList(from, to));
    }
    loader.snapshot();
  }

  private static Scenario.Request requestOf(baton.workloads.Call call) {
    return new Scenario.Request(
        call.id(), new Call(call.type(), call.key(), call.method(), call.args()));
  }
}
