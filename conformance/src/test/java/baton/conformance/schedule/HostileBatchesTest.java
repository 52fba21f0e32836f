package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.schedule.Tuning;
import baton.engine.schedule.metrics.Counter;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.testkit.Call;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Small and legal requests that ask for far more memory, together, than a worker has. */
class HostileBatchesTest {
  private static final int BUDGET_BYTES = 1_000_000;
  private static final int VALUE_BYTES = 100_000;
  private static final BothForms HEAPS =
      BothForms.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Heap extends Entity {
                private final String text;
                Heap(String key, int length) { super(key); text = "x".repeat(length); }
                @Workflow public static void open(String key, int length) { new Heap(key, length); }
                @Workflow public String text() { return text; }
              }
              """));

  private final Tuning tuning = new Tuning();
  private final BatchSimulator.Options options = new BatchSimulator.Options();
  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final SerialRun serial = new SerialRun(HEAPS);
  private BatchSimulator cluster;

  @Test
  void retriesOfALargeReplyAreAnsweredAFewInEachBatch() {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));
    Submission read = call("read", Call.on("Heap", "h", "text"));
    run(List.of(read));

    assertThat(run(Collections.nCopies(200, read))).isLessThan(2 * BUDGET_BYTES);
    assertThat(run(Collections.nCopies(200, call("read", null)))).isLessThan(2 * BUDGET_BYTES);
  }

  @Test
  void largeRepliesAreMadeAFewInEachBatch() {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));

    for (int i = 0; i < 200; i++) {
      cluster.submit(0, call("read" + i, Call.on("Heap", "h", "text")));
    }

    assertThat(run(List.of())).isLessThan(3 * BUDGET_BYTES);
  }

  @Test
  void rehearsalsWaitUntilBatchesHaveTakenTheirLargeResults() {
    tuning.budgetAllocatedBytes = VALUE_BYTES / 2;
    start();
    for (int i = 0; i < 200; i++) {
      cluster.submit(0, call("open" + i, Call.of("Heap", "open", "h" + i, VALUE_BYTES)));
    }

    for (int answered = 0; answered < 200; ) {
      answered += runBatch().size();
      long waiting = cluster.acrossWorkers(Counter.REHEARSALS_ENDED).getSum() - answered;
      assertThat(waiting * VALUE_BYTES).isLessThan(2 * BUDGET_BYTES);
    }
    assertThat(cluster.acrossWorkers(Counter.REHEARSED_RESULTS_USED).getSum()).isEqualTo(200);
  }

  @Test
  void aBatchTakesFewLargeResultsHoweverMuchMemoryThereIs() {
    tuning.budgetAllocatedBytes = VALUE_BYTES / 2;
    tuning.rehearsedPieceBytes = 3 * VALUE_BYTES;
    start();
    tuning.budgetBytes = 1L << 30;
    for (int i = 0; i < 50; i++) {
      cluster.submit(0, call("open" + i, Call.of("Heap", "open", "h" + i, VALUE_BYTES)));
    }

    while (cluster.unansweredCount() > 0) {
      assertThat(runBatch()).hasSizeLessThanOrEqualTo(3);
    }
  }

  @Test
  void aCallsFingerprintCannotBeKnownWithoutTheClustersSecret() {
    assertThat(storedFingerprint(1)).isEqualTo(storedFingerprint(1));
    assertThat(storedFingerprint(1)).isNotEqualTo(storedFingerprint(2));
  }

  private byte[] storedFingerprint(long key) {
    stored.clear();
    options.fingerprintKey = key;
    start();
    cluster.submit(0, call("id", Call.of("Heap", "open", "h", 1)));
    cluster.runBatch(0);
    return Arrays.copyOf(cluster.snapshot().get(StateKey.ofRequest("id")), Long.BYTES);
  }

  private void start() {
    tuning.budgetBytes = BUDGET_BYTES;
    cluster =
        new BatchSimulator(
            HEAPS.program(), Placement.even(3), tuning, stored, new SplittableRandom(1), options);
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private Submission call(String id, Call call) {
    return serial.submissionOf(new Scenario.Request(id, call));
  }

  /** Returns the most bytes of replies that one batch gave. */
  private long run(List<Submission> submissions) {
    cluster.submitAll(submissions);
    long mostBytes = 0;
    while (cluster.unansweredCount() > 0) {
      mostBytes = Math.max(mostBytes, runBatch().stream().mapToLong(it -> it.body().length).sum());
    }
    return mostBytes;
  }

  private List<Reply> runBatch() {
    BatchSimulator.Result result = cluster.runBatch(0);
    serial.check(result);
    return result.answers().stream().map(BatchSimulator.Answer::reply).toList();
  }
}
