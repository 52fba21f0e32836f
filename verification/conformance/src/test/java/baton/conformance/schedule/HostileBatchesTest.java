package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.InterceptedProgram;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small and legal requests that ask for far more memory, together, than a worker has. */
class HostileBatchesTest {
  private static final int BUDGET_BYTES = 1_000_000;
  private static final int VALUE_BYTES = 100_000;
  private static final PlainAndCompiled HEAPS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Heap extends Entity {
                private final String text;
                Heap(String key, int length) { super(key); text = "x".repeat(length); }
                @Workflow public static void open(String key, int length) { new Heap(key, length); }
                @Workflow public static int churn(String key, int length) {
                  return new byte[length].length + get(Heap.class, key).text().length();
                }
                @Workflow public static void openMany(String prefix, int count) {
                  for (int i = 0; i < count; i++) new Heap(prefix + i, 0);
                }
                @Workflow public static String echo(int length) { return "x".repeat(length); }
                @Workflow public String text() { return text; }
              }
              """));

  private Tuning tuning = Tuning.DEFAULT.with("budgetBytes", BUDGET_BYTES);
  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final SerialRun serial = new SerialRun(HEAPS);
  private SchedulerSimulator cluster;

  @Test
  void retriesOfALargeReplyAreAnsweredAFewInEachBatch() {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));
    Submission read = call("read", Call.on("Heap", "h", "text"));
    run(List.of(read));

    assertThat(bytesAtOnce(Collections.nCopies(200, read))).isLessThan(6 * BUDGET_BYTES);
    assertThat(bytesAtOnce(Collections.nCopies(200, call("read", null))))
        .isLessThan(6 * BUDGET_BYTES);
  }

  @Test
  void retriesOfALargeReplyAreBoundedHoweverMuchMemoryThereIs() {
    tuning = tuning.with("budgetBytes", 1L << 30);
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));
    Submission read = call("read", Call.on("Heap", "h", "text"));
    run(List.of(read));

    assertThat(bytesAtOnce(Collections.nCopies(300, read))).isLessThan(30_000_000);
  }

  @Test
  void largeRepliesAreMadeAFewInEachBatch() {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));

    for (int i = 0; i < 200; i++) {
      cluster.submit(0, call("read" + i, Call.on("Heap", "h", "text")));
    }

    assertThat(bytesAtOnce(List.of())).isLessThan(9 * BUDGET_BYTES);
  }

  @Test
  void heavyRequestsWaitUntilTheirLargeRepliesHaveLeft() {
    tuning = tuning.with("budgetAllocatedBytes", VALUE_BYTES / 2);
    start();
    for (int i = 0; i < 200; i++) {
      cluster.submit(0, call("echo" + i, Call.of("Heap", "echo", VALUE_BYTES)));
    }

    cluster.runWithoutTheLog(EventLoop.SECOND);

    assertThat(cluster.total("held_reply_bytes")).isBetween((long) VALUE_BYTES, 2L * BUDGET_BYTES);
    run(List.of());
    assertThat(cluster.total("heavy_requests")).isEqualTo(200);
  }

  @Test
  void theLargeWritesOfHeavyRequestsDoNotPileUpOnTheirHosts() {
    AtomicLong encodedCount = new AtomicLong();
    tuning = tuning.with("budgetAllocatedBytes", VALUE_BYTES / 2);
    start(
        new InterceptedProgram(
            HEAPS.program(),
            (runner, method, arguments) -> {
              encodedCount.addAndGet(method.getName().equals("encode") ? 1 : 0);
              return method.invoke(runner, arguments);
            }),
        3);
    for (int i = 0; i < 200; i++) {
      cluster.submit(0, call("open" + i, Call.of("Heap", "open", "h" + i, VALUE_BYTES)));
    }

    long mostWaiting =
        cluster.peakWhileRunning(200, () -> cluster.total("heavy_requests") - encodedCount.get());

    assertThat(mostWaiting * VALUE_BYTES).isLessThan(2 * BUDGET_BYTES);
    run(List.of());
    assertThat(cluster.total("heavy_requests")).isEqualTo(200).isEqualTo(encodedCount.get());
  }

  @Test
  void aBatchTakesFewLargeResultsHoweverMuchMemoryThereIs() {
    tuning =
        tuning
            .with("budgetAllocatedBytes", VALUE_BYTES / 2)
            .with("maxUnsettledReplyBytes", 3 * VALUE_BYTES)
            .with("budgetBytes", 1L << 30);
    start();
    for (int i = 0; i < 50; i++) {
      cluster.submit(0, call("open" + i, Call.of("Heap", "open", "h" + i, VALUE_BYTES)));
    }

    while (cluster.unansweredCount() > 0) {
      assertThat(runBatch()).hasSizeLessThanOrEqualTo(3);
    }
  }

  /** Expected to fail: this is in docs/known-issues.md. All others wait for such a batch. */
  @Test
  void knownIssueOneLargeResultGoesIntoABatchWhole() {
    tuning =
        tuning
            .with("budgetAllocatedBytes", VALUE_BYTES / 2)
            .with("maxUnsettledReplyBytes", VALUE_BYTES / 10);
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", VALUE_BYTES))));

    long mostBytes = run(List.of(call("read", Call.on("Heap", "h", "text"))));

    assertThatThrownBy(() -> assertThat(mostBytes).isLessThan(VALUE_BYTES / 2))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void slowHostsAskForNoMoreKeysThanTheyHaveRoomFor() {
    tuning = tuning.with("budgetAllocatedBytes", 5_000);
    start();
    for (int i = 0; i < 20; i++) {
      cluster.submit(0, call("open" + i, Call.of("Heap", "openMany", i + "k".repeat(1_000), 100)));
    }

    long lentKeyCount =
        cluster.peakWhileRunning(
            1,
            () ->
                cluster.total("grants")
                    + cluster.total("read_copies")
                    + cluster.total("luggage_loans"));

    assertThat(1_000 * lentKeyCount).isBetween(100_000L, (long) BUDGET_BYTES);
    assertThat(run(List.of())).isPositive();
  }

  @Test
  void neitherGarbageNorOneLargeEntityMakesARequestTooLargeToRun() {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", 2 * BUDGET_BYTES))));

    assertThat(run(List.of(call("churn", Call.of("Heap", "churn", "h", 5 * BUDGET_BYTES)))))
        .isPositive();
  }

  @ParameterizedTest
  @CsvSource({"20000000, 1", "10000000, 7000000"})
  void whileHeavyRequestsAreNotAllowedTheyAreHandedBackAndNeverAborted(int garbage, int stored) {
    start();
    run(List.of(call("open", Call.of("Heap", "open", "h", stored))));
    run(List.of(call("open small", Call.of("Heap", "open", "small", 1))));
    cluster.allowHeavyRequests(false);
    run(List.of(call("light", Call.of("Heap", "churn", "small", 5_000_000))));

    Submission heavy = call("heavy", Call.of("Heap", "churn", "h", garbage));
    cluster.submit(0, heavy);
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      assertThat(result.answers()).allMatch(answer -> answer.reply() == null);
      serial.check(new SchedulerSimulator.Result(result.logged(), List.of()));
    }

    cluster.allowHeavyRequests(true);
    assertThat(run(List.of(heavy))).isPositive();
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
    start(HEAPS.program(), 3);
  }

  private void start(Program program, int workerCount) {
    cluster =
        new SchedulerSimulator(
            program, Placement.even(workerCount), tuning, stored, new SplittableRandom(1), options);
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private Submission call(String id, Call call) {
    return serial.submissionOf(new Scenario.Request(id, call));
  }

  /**
   * Each must have a large reply. Returns the bytes of those that are made while the log stalls.
   */
  private long bytesAtOnce(List<Submission> submissions) {

    cluster.submitAll(submissions);
    cluster.runWithoutTheLog(EventLoop.SECOND);
    long heldBytes = cluster.total("held_reply_bytes");
    assertThat(heldBytes).isGreaterThanOrEqualTo(VALUE_BYTES);
    run(List.of());
    return heldBytes;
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

  private List<SubmissionReply> runBatch() {
    SchedulerSimulator.Result result = cluster.runBatch(0);
    serial.check(result);
    return result.answers().stream().map(SchedulerSimulator.Answer::reply).toList();
  }
}
