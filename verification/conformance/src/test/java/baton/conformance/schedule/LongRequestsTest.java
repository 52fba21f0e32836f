package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.conformance.schedule.Simulators.AsyncOnly;
import baton.conformance.schedule.Simulators.RoundsOnly;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.schedule.rehearsal.RehearsalRunner;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.waits.HostWait;
import baton.engine.waits.RequestTimes;
import baton.simulator.async.AsyncSimulator;
import baton.simulator.batch.InterceptedProgram;
import baton.simulator.cluster.EventLoop;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that are too long to run in a batch must end, and must let the others in between. */
class LongRequestsTest {
  private static final PlainAndCompiled PAYROLLS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Payroll extends Entity implements Timed {
                public static class Slip extends Entity { Slip(String key) { super(key); } }
                public static class Audit extends Entity implements Timed {
                  private long sum;
                  Audit(String key) { super(key); wakeAt(Request.time()); }
                  @Workflow public void sample() {
                    sum = work(sum);
                    var random = new java.util.Random(Request.id().hashCode());
                    for (int n = 0; n < 20; n++) find(Slip.class, "s" + random.nextInt(1_000)).orElseThrow();
                  }
                  @Override public void wake() { sample(); }
                }
                public static class Stone extends Entity {
                  private int next;
                  Stone(String key, int next) { super(key); this.next = next; }
                  int step() { return next = (31 * next + 7) % 1_009; }
                  static Stone at(int n) { return get(Stone.class, "t" + n % 300); }
                  @Workflow public static void lay() { for (int n = 0; n < 300; n++) new Stone("t" + n, n); }
                  @Workflow public static void turn(int n) { at(n).step(); }
                  @Workflow public static boolean walk(int from) {
                    for (int n = 0; n < 30; n++) from += at(from).step();
                    return work(from) > 0;
                  }
                }
                @Workflow public static void openAudit() {
                  for (int n = 0; n < 1_000; n++) new Slip("s" + n);
                  new Audit("a");
                }
                private long count;
                Payroll(String key) { super(key); wakeAt(Request.time()); }
                static long work(long sum) { for (int n = 0; n < 300_000; n++) sum += n; return sum; }
                @Workflow public static void open() { new Payroll("p"); }
                @Workflow public static long stamp() { return work(Request.time().toEpochMilli()); }
                @Workflow public long addTime() { return count += stamp(); }
                @Workflow public long add() { return ++count; }
                @Workflow(readOnly = true) public long forecast(int from) { return work(count + from); }
                @Override public void wake() {
                  count = work(count);
                  for (int n = 0; n < 20; n++) {
                    String key = Request.id() + "-" + n;
                    if (find(Slip.class, key).isEmpty()) new Slip(key);
                  }
                }
              }
              """));

  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private SerialRun serial;
  private SchedulerSimulator cluster;
  private long timeMillis;
  private int requestCount;

  @BeforeEach
  void open() {
    start(Tuning.DEFAULT.with("maxRepeatedTurns", 250_000));
  }

  private void start(Tuning tuning) {
    start(tuning, 4);
  }

  private void start(Tuning tuning, int workerCount) {
    serial = new SerialRun(PAYROLLS);
    cluster =
        Simulators.create(
            PAYROLLS.program(),
            Placement.even(workerCount),
            tuning,
            new HashMap<>(),
            new SplittableRandom(1),
            options);
    cluster.serve(SerialRun.FIRST_BATCH);
    submit(Call.of("Payroll", "open"));
    runAll();
  }

  @Test
  void theClockGoesOnBetweenLongRequestsThatReadIt() {
    if (cluster
        instanceof AsyncSimulator) { // Each worker has a slow host, and those run side by side.
      start(Tuning.DEFAULT, 1);
      ((AsyncSimulator) cluster).letSlowRunsTake(200 * EventLoop.MILLI);
    }
    for (int n = 0; n < 10; n++) {
      submit(Call.of("Payroll", "stamp"));
    }

    assertThat(runAll().stream().map(SubmissionReply::timeMillis))
        .hasSize(10)
        .doesNotHaveDuplicates();
  }

  @Test
  @AsyncOnly
  void eachLongRequestThatReadsTheClockSeesTheTimeThatThoseBeforeItTook() {
    int runMillis = 200;
    ((AsyncSimulator) cluster).letSlowRunsTake(runMillis * EventLoop.MILLI);
    for (int n = 0; n < 10; n++) {
      submit(Call.on("Payroll", "p", "addTime"));
    }

    List<Long> times = runAll().stream().map(SubmissionReply::timeMillis).sorted().toList();

    assertThat(times).hasSize(10);
    for (int n = 1; n < 10; n++) {
      assertThat(times.get(n) - times.get(n - 1)).as("%s", times).isGreaterThanOrEqualTo(runMillis);
    }
  }

  @Test
  @AsyncOnly
  void aSlowRequestsReplySaysWhatItWaitedFor() {
    start(Tuning.DEFAULT, 1);
    ((AsyncSimulator) cluster).letSlowRunsTake(200 * EventLoop.MILLI);
    submit(Call.on("Payroll", "p", "forecast", 1));
    submit(Call.on("Payroll", "p", "addTime"));
    ((AsyncSimulator) cluster).runWithoutTheLog(50 * EventLoop.MILLI);
    submit(Call.on("Payroll", "p", "add"));
    ((AsyncSimulator) cluster).runWithoutTheLog(2 * EventLoop.SECOND);

    List<RequestTimes> times = runAll().stream().map(SubmissionReply::times).toList();

    assertThat(times).allMatch(each -> each.ranNanos() - each.admittedNanos() > 100_000_000);
    assertThat(times).allMatch(each -> each.committedNanos() - each.ranNanos() > 1_000_000_000);
    assertThat(times)
        .map(RequestTimes::host)
        .filteredOn(host -> !host.isHeavy())
        .singleElement()
        .matches(host -> host.object().equals("Payroll/p") && host.millis() > 100);
    assertThat(times)
        .map(RequestTimes::host)
        .filteredOn(HostWait::isHeavy)
        .map(HostWait::workflow)
        .satisfiesExactly(
            first -> assertThat(first).isEmpty(),
            second -> assertThat(second).isIn("Payroll.forecast", "Payroll.addTime"));
  }

  @Test
  void writersGetInBetweenLongReads() {
    for (int n = 0; n < 10; n++) {
      submit(Call.on("Payroll", "p", "forecast", n));
    }

    for (int readCount = 0; readCount < 10; ) {
      submit(Call.on("Payroll", "p", "add"));
      long reads = runBatch().stream().filter(answer -> answer.submission().isRead()).count();
      assertThat(reads).isLessThanOrEqualTo(1);
      readCount += (int) reads;
    }
  }

  /** One read may be running, and the answer to another may be on its way. */
  @Test
  @AsyncOnly
  void aWriterDoesNotWaitForTheWholeBacklogOfOlderLongReads() {
    start(Tuning.DEFAULT, 1);
    ((AsyncSimulator) cluster).letSlowRunsTake(200 * EventLoop.MILLI);
    for (int n = 0; n < 30; n++) {
      submit(Call.on("Payroll", "p", "forecast", n));
    }

    while (cluster.unansweredCount() > 0) {
      int readsBefore = cluster.unansweredCount();
      submit(Call.on("Payroll", "p", "add"));
      runUntilAnswered("r" + (requestCount - 1), 10_000, _ -> {});

      assertThat(readsBefore - cluster.unansweredCount()).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void aLongWakeMayLookUpKeysThatItMakesFromItsId() {
    cluster.submit(
        0, new Submission.Call("internal-1", new InternalCall.Wake("Payroll", "p").toBytes()));

    assertThat(runAll())
        .singleElement()
        .matches(reply -> reply != null && reply.status() == SubmissionReply.Status.COMMITTED);
  }

  @Test
  void aLongWakeMayChooseExistingKeysByItsId() {
    submit(Call.of("Payroll", "openAudit"));
    runAll();
    submit(Call.on("Audit", "a", "sample"));
    assertThat(runAll()).as("the same work in a call").anyMatch(LongRequestsTest::isCommitted);

    cluster.submit(0, wakeOf("Audit", "a"));

    assertThat(runUntilAnswered("internal-1", 100, _ -> {})).matches(LongRequestsTest::isCommitted);
  }

  @Test
  void soItMayWhileEverLargerBatchesPassThePositionThatItAssumed() {
    submit(Call.of("Payroll", "openAudit"));
    runAll();
    options.nanosPerLook = 1; // So that batches do not wait for the rehearsal's end.

    cluster.submit(0, wakeOf("Audit", "a"));
    IntConsumer traffic =
        batch -> {
          for (int n = 0; n < (batch % 3 == 2 ? 8 * batch : 0); n++) {
            submit(Call.on("Payroll", "p", "add"));
          }
        };

    assertThat(runUntilAnswered("internal-1", 100, traffic)).matches(LongRequestsTest::isCommitted);
  }

  @Test
  void aLongRequestThatReadsItsPositionDoesNotRunInABatch() {
    cluster.submit(0, wakeOf("Payroll", "p"));

    assertThat(runAll()).singleElement().matches(LongRequestsTest::isCommitted);
    assertThat(Simulators.heavyCount(cluster)).isOne();
  }

  /** Or each change of generation would put one more run of it ahead of the one that counts. */
  @Test
  @RoundsOnly
  void aRehearsalThatStillWaitsForItsThreadEndsWithItsGeneration() {
    List<String> runnerCalls = new ArrayList<>();
    Program watched =
        new InterceptedProgram(
            PAYROLLS.program(),
            (runner, method, arguments) -> {
              runnerCalls.add(method.getName());
              return method.invoke(runner, arguments);
            });
    List<Supplier<Runnable>> jobs = new ArrayList<>();
    RehearsalRunner lane =
        new RehearsalRunner(
            RehearsalLane.PLAIN,
            watched,
            CrashMarker.NONE,
            null,
            (_, job) -> jobs.add(job),
            1 << 20,
            1 << 20);
    Submission.Call stamp = PAYROLLS.submission("stamp", Call.of("Payroll", "stamp"));
    lane.rehearse(List.of(stamp), SerialRun.FIRST_BATCH, true, _ -> {});

    lane.discard();

    assertThat(jobs).isNotEmpty();
    jobs.forEach(job -> job.get().run());
    assertThat(runnerCalls).doesNotContain("start");
  }

  /**
   * Expected to fail: this is in docs/known-issues.md. Two arrive for each that it can run, and
   * most give up once five others have run.
   */
  @Test
  @RoundsOnly
  void knownIssueALaneThatIsBehindEndsNoRehearsalBeforeItsClientGivesUp() {
    ArrayDeque<Supplier<Runnable>> jobs = new ArrayDeque<>();
    RehearsalRunner lane =
        new RehearsalRunner(
            RehearsalLane.PLAIN,
            PAYROLLS.program(),
            CrashMarker.NONE,
            null,
            (_, job) -> jobs.add(job),
            1 << 20,
            1);
    List<Submission.Call> stamp = List.of(PAYROLLS.submission("id", Call.of("Payroll", "stamp")));
    AtomicInteger now = new AtomicInteger();
    List<Integer> answered = new ArrayList<>();
    for (int number = 0; number < 120; number++) {
      int own = number;
      // One client in ten is patient.
      BooleanSupplier hasGone = () -> own % 10 != 0 && now.get() - own / 2 > 5;
      lane.rehearse(
          stamp,
          SerialRun.FIRST_BATCH,
          true,
          results -> {
            if (!results.isEmpty() && !hasGone.getAsBoolean()) {
              answered.add(own);
            }
          });
      if (number % 2 == 1) {
        now.incrementAndGet();
        jobs.remove().get().run();
      }
    }

    assertThat(answered).contains(1, 50);
    assertThatThrownBy(
            () ->
                assertThat(answered)
                    .filteredOn(own -> own > 40 && own % 10 != 0)
                    .hasSizeGreaterThan(10))
        .isInstanceOf(AssertionError.class);
  }

  /** Each walk finds its 30 keys one by one, among entities that change in every batch. */
  @Test
  @RoundsOnly
  void overdueRequestsDoNotTakeABatchForEachOfTheirKeys() {
    assertThat(batchesForWalks(5, 1)).isLessThan(40);
  }

  @Test
  @RoundsOnly
  void aQueueOfThemDoesNotTakeARoundTripForEachKey() {
    start(Tuning.DEFAULT.with("strikesBeforeOverdue", 1));
    batchesForWalks(20, 2);

    assertThat(cluster.total("overdue_fetches")).isLessThan(40);
  }

  /** In docs/known-issues.md. Here each pause is over after about one round trip. */
  @Test
  @RoundsOnly
  void knownIssueTheyStillWaitLongWhereRoundTripsAreSlow() {
    options.nanosPerLook = 1;
    int batchCount = batchesForWalks(5, 1);

    assertThatThrownBy(() -> assertThat(batchCount).isLessThan(40))
        .isInstanceOf(AssertionError.class);
  }

  /** The bounds are the turns in as many batches as the round scheduler is allowed. */
  @ParameterizedTest
  @CsvSource({"5, 300, 12000", "20, 600, 120000"})
  @AsyncOnly
  void walksAmongBusyEntitiesAreNotOvertakenForLong(int count, int openTurns, int maxTurns) {
    submit(Call.of("Stone", "lay"));
    runAll();
    for (int n = 0; n < count; n++) {
      submit(Call.of("Stone", "walk", n));
    }
    for (int walksLeft = count, turnCount = 0; walksLeft > 0; ) {
      while (cluster.unansweredCount() < walksLeft + openTurns) {
        submit(Call.of("Stone", "turn", turnCount++));
      }
      assertThat(turnCount).isLessThan(maxTurns);
      for (SchedulerSimulator.Answer answer : runBatch()) {
        walksLeft -= new String(answer.reply().body(), UTF_8).equals("true") ? 1 : 0;
      }
    }
  }

  /** An entity that several requests use in a batch counts as busy. */
  private int batchesForWalks(int count, int turnsOfEachStone) {
    submit(Call.of("Stone", "lay"));
    runAll();
    for (int n = 0; n < count; n++) {
      submit(Call.of("Stone", "walk", n));
    }
    int batchCount = 0;
    for (int walkCount = 0; walkCount < count; batchCount++) {
      assertThat(batchCount).isLessThan(200);
      for (int n = 0; n < 300 * turnsOfEachStone; n++) {
        submit(Call.of("Stone", "turn", n));
      }
      for (SchedulerSimulator.Answer answer : runBatch()) {
        walkCount += new String(answer.reply().body(), UTF_8).equals("true") ? 1 : 0;
      }
    }
    return batchCount;
  }

  private static Submission wakeOf(String typeName, String key) {
    return new Submission.Call("internal-1", new InternalCall.Wake(typeName, key).toBytes());
  }

  private SubmissionReply runUntilAnswered(String id, int maxBatches, IntConsumer beforeBatch) {
    for (int batch = 0; batch < maxBatches; batch++) {
      beforeBatch.accept(batch);
      for (SchedulerSimulator.Answer answer : runBatch()) {
        if (answer.submission().name().equals(id)) {
          return answer.reply();
        }
      }
    }
    throw new AssertionError(id + " has no answer");
  }

  private static boolean isCommitted(SubmissionReply reply) {
    return reply != null && reply.status() == SubmissionReply.Status.COMMITTED;
  }

  private void submit(Call call) {
    cluster.submit(0, serial.submissionOf(new Scenario.Request("r" + requestCount++, call)));
  }

  private List<SubmissionReply> runAll() {
    List<SubmissionReply> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      runBatch().forEach(answer -> replies.add(answer.reply()));
    }
    return replies;
  }

  private List<SchedulerSimulator.Answer> runBatch() {
    SchedulerSimulator.Result result = cluster.runBatch(++timeMillis);
    serial.check(result);
    return result.answers();
  }
}
