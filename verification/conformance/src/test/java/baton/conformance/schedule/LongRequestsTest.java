package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.AdmissionSettings;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.waits.HostWait;
import baton.engine.waits.RequestTimes;
import baton.simulator.cluster.EventLoop;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.calls.InternalCall;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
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

  private static final long HOUR = 3_600 * EventLoop.SECOND;

  /** A submission whose client gives up at the deadline. */
  private record Attempt(
      long client, Submission submission, long deadlineMicros, LongSupplier clock)
      implements ClientRequest {
    @Override
    public boolean isAwaited() {
      return clock.getAsLong() < deadlineMicros;
    }

    @Override
    public long maxWaitMillis() {
      return AdmissionSettings.DEFAULT.maxQueueMillis();
    }
  }

  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private SerialRun serial;
  private SchedulerSimulator cluster;
  private long timeMillis;
  private int requestCount;
  private boolean mayRefuse;

  private long seed = 1;

  @BeforeEach
  void open() {
    start(Tuning.DEFAULT);
  }

  private void start(Tuning tuning) {
    start(tuning, 4);
  }

  private void start(Tuning tuning, int workerCount) {
    serial = new SerialRun(PAYROLLS);
    cluster =
        new SchedulerSimulator(
            PAYROLLS.program(),
            Placement.even(workerCount),
            tuning,
            new HashMap<>(),
            new SplittableRandom(seed),
            options);
    cluster.serve(SerialRun.FIRST_BATCH);
    submit(Call.of("Payroll", "open"));
    runAll();
  }

  @Test
  void theClockGoesOnBetweenLongRequestsThatReadIt() {
    start(Tuning.DEFAULT, 1); // Each worker has a slow host, and those run side by side.
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int n = 0; n < 10; n++) {
      submit(Call.of("Payroll", "stamp"));
    }

    assertThat(runAll().stream().map(SubmissionReply::timeMillis))
        .hasSize(10)
        .doesNotHaveDuplicates();
  }

  @Test
  void eachLongRequestThatReadsTheClockSeesTheTimeThatThoseBeforeItTook() {
    int runMillis = 200;
    cluster.letSlowRunsTake(runMillis * EventLoop.MILLI);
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
  void aSlowRequestsReplySaysWhatItWaitedFor() {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    submit(Call.on("Payroll", "p", "forecast", 1));
    submit(Call.on("Payroll", "p", "addTime"));
    cluster.runWithoutTheLog(50 * EventLoop.MILLI);
    submit(Call.on("Payroll", "p", "add"));
    cluster.runWithoutTheLog(2 * EventLoop.SECOND);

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

  /**
   * One read may be running, and the answer to another may be on its way. About one writer in 150
   * sees a third answer, so any one seed would pass or fail by chance.
   */
  @Test
  void aWriterDoesNotWaitForTheWholeBacklogOfOlderLongReads() {
    List<Integer> readCounts = new ArrayList<>();
    for (seed = 1; seed <= 20; seed++) {
      countReadsBeforeEachWriter(readCounts::add);
    }

    assertThat(readCounts).allMatch(count -> count <= 3);
    assertThat(readCounts).filteredOn(count -> count > 2).hasSizeLessThan(readCounts.size() / 50);
    assertThat(readCounts).filteredOn(count -> count > 1).hasSizeLessThan(readCounts.size() / 20);
  }

  /** The limit that the test above allows to be missed now and then. */
  @Test
  void knownIssueAWriterMayWaitForAThirdLongRead() {
    IntSummaryStatistics readCounts = new IntSummaryStatistics();
    for (seed = 1; seed <= 100 && readCounts.getMax() <= 2; seed++) {
      countReadsBeforeEachWriter(readCounts);
    }

    assertThatThrownBy(() -> assertThat(readCounts.getMax()).isLessThanOrEqualTo(2))
        .isInstanceOf(AssertionError.class);
  }

  /** In docs/known-issues.md. A snapshot needs every earlier position to be settled. */
  @Test
  void knownIssueALongCallThatReadsTheTimeKeepsLaterPositionsFromSettling() {
    assertThat(microsToSettleBeside(Call.on("Payroll", "p", "forecast", 0)))
        .isLessThan(EventLoop.SECOND);

    long micros = microsToSettleBeside(Call.of("Payroll", "stamp"));

    assertThatThrownBy(() -> assertThat(micros).isLessThan(EventLoop.SECOND))
        .isInstanceOf(AssertionError.class);
  }

  /** For a short call that shares no object with the long one, and comes while that runs. */
  private long microsToSettleBeside(Call longCall) {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(3 * EventLoop.SECOND);
    submit(longCall);
    long longest = 0;
    while (cluster.unansweredCount() > 0) {
      cluster.runWithoutTheLog(100 * EventLoop.MILLI);
      long sentAt = cluster.nowMicros();
      submit(Call.on("Payroll", "absent", "add"));
      runUntilAnswered("r" + (requestCount - 1), 10_000, _ -> {});
      longest = Math.max(longest, cluster.nowMicros() - sentAt);
    }
    return longest;
  }

  private void countReadsBeforeEachWriter(IntConsumer readCounts) {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int n = 0; n < 30; n++) {
      submit(Call.on("Payroll", "p", "forecast", n));
    }

    while (cluster.unansweredCount() > 0) {
      int readsBefore = cluster.unansweredCount();
      submit(Call.on("Payroll", "p", "add"));
      runUntilAnswered("r" + (requestCount - 1), 10_000, _ -> {});

      readCounts.accept(readsBefore - cluster.unansweredCount());
    }
  }

  /** All sixty reads would take 12 s, and their clients try for 30. */
  @Test
  void abandonedReadsDoNotCrowdOutTheirRetries() {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    IntFunction<Attempt> send =
        client -> {
          Submission read = PAYROLLS.submission("", Call.on("Payroll", "p", "forecast", client));
          return attempt(client, read, 2 * EventLoop.SECOND);
        };
    Map<Integer, Attempt> waiting = new TreeMap<>();
    IntStream.range(0, 60).forEach(client -> waiting.put(client, send.apply(client)));

    while (!waiting.isEmpty() && cluster.nowMicros() < 30 * EventLoop.SECOND) {
      Set<Submission> answered = Collections.newSetFromMap(new IdentityHashMap<>());
      cluster.runBatch(0).answers().forEach(answer -> answered.add(answer.submission()));
      waiting.values().removeIf(attempt -> answered.contains(attempt.submission));
      waiting.replaceAll(
          (client, last) -> cluster.nowMicros() < last.deadlineMicros ? last : send.apply(client));
    }

    assertThat(waiting).isEmpty();
  }

  /** Ten times as many come as can run, and each client waits as long as four runs take. */
  @Test
  void fewRunsAreWastedOnClientsThatAreAboutToGiveUp() {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int client = 0; client < 1_000; client++) {
      Submission read = PAYROLLS.submission("", Call.on("Payroll", "p", "forecast", client));
      attempt(client, read, 800 * EventLoop.MILLI);
      cluster.runWithoutTheLog(20 * EventLoop.MILLI);
    }

    List<RequestTimes> runs = new ArrayList<>();
    cluster.runWithoutTheLog(2 * EventLoop.SECOND);
    while (cluster.unansweredCount() > 0) {
      cluster.runBatch(0).answers().stream()
          .filter(answer -> answer.reply() != null)
          .forEach(answer -> runs.add(answer.reply().times()));
    }

    assertThat(runs).hasSizeGreaterThan(80);
    assertThat(
            runs.stream().filter(run -> run.ranNanos() - run.admittedNanos() > 800_000_000).count())
        .isLessThan(10);
  }

  @Test
  void theBacklogOfClientsThatHaveGoneIsDropped() {
    mayRefuse = true;
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int n = 0; n < 300; n++) {
      attempt(n % 3, stamp(), EventLoop.SECOND);
    }

    cluster.runWithoutTheLog(20 * EventLoop.SECOND);

    assertThat(cluster.total("heavy_requests")).isBetween(1L, 10L);
    submit(Call.of("Payroll", "stamp"));
    assertThat(runAll()).hasSize(301).last().matches(LongRequestsTest::isCommitted);
  }

  @Test
  void oneClientsBacklogIsNotRefusedAndDoesNotHoldUpAnother() {
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int n = 0; n < 100; n++) {
      attempt(1, stamp(), HOUR);
    }
    cluster.runWithoutTheLog(EventLoop.SECOND);
    long countBefore = cluster.total("heavy_requests");

    String id = attempt(2, stamp(), HOUR).submission.name();

    assertThat(runUntilAnswered(id, 1_000, _ -> {})).matches(LongRequestsTest::isCommitted);
    assertThat(cluster.total("heavy_requests") - countBefore).isLessThan(6);
    assertThat(runAll()).hasSizeGreaterThan(90).allMatch(LongRequestsTest::isCommitted);
  }

  @Test
  void callsThatWouldWaitLongForOtherClientsAreRefusedAndHaveNoEffect() {
    mayRefuse = true;
    start(Tuning.DEFAULT, 1);
    cluster.letSlowRunsTake(200 * EventLoop.MILLI);
    for (int client = 0; client < 100; client++) {
      attempt(client, stamp(), HOUR);
    }

    long committedCount = runAll().stream().filter(LongRequestsTest::isCommitted).count();

    assertThat(committedCount).isBetween(5L, 20L).isEqualTo(cluster.total("heavy_requests"));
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
    assertThat(cluster.total("heavy_requests")).isOne();
  }

  /** Each walk finds its 30 keys one by one, among entities that keep changing. */
  @ParameterizedTest
  @CsvSource({"5, 300, 12000, 100", "20, 600, 120000, 1"})
  void walksAmongBusyEntitiesAreNotOvertakenForLong(
      int count, int openTurns, int maxTurns, int seedCount) {
    for (seed = 1; seed <= seedCount; seed++) {
      open();

      assertThat(turnsDuringWalks(count, openTurns, 2 * maxTurns))
          .as("seed %d", seed)
          .isLessThan(maxTurns);
    }
  }

  private int turnsDuringWalks(int count, int openTurns, int maxTurns) {
    submit(Call.of("Stone", "lay"));
    runAll();
    for (int n = 0; n < count; n++) {
      submit(Call.of("Stone", "walk", n));
    }
    int turnCount = 0;
    for (int walksLeft = count; walksLeft > 0; ) {
      while (cluster.unansweredCount() < walksLeft + openTurns) {
        submit(Call.of("Stone", "turn", turnCount++));
      }
      assertThat(turnCount).isLessThan(maxTurns);
      for (SchedulerSimulator.Answer answer : runBatch()) {
        walksLeft -= new String(answer.reply().body(), UTF_8).equals("true") ? 1 : 0;
      }
    }
    return turnCount;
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

  private Submission stamp() {
    return serial.submissionOf(
        new Scenario.Request("r" + requestCount++, Call.of("Payroll", "stamp")));
  }

  private Attempt attempt(long client, Submission submission, long patienceMicros) {
    Attempt attempt =
        new Attempt(client, submission, cluster.nowMicros() + patienceMicros, cluster::nowMicros);
    cluster.submit(0, attempt);
    return attempt;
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
    List<SchedulerSimulator.Answer> judged =
        result.answers().stream().filter(answer -> !mayRefuse || answer.reply() != null).toList();
    serial.check(new SchedulerSimulator.Result(result.logged(), judged));
    return result.answers();
  }
}
