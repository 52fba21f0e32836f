package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.SubmissionReply.Status;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.simulator.cluster.EventLoop;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.testkit.Call;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulerTest {
  private static final PlainAndCompiled RELAYS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.List;
              public class Relay extends Entity {
                private long count;
                private String padding;
                Relay(String key) { super(key); }
                @Workflow public void pad(int length) { padding = "x".repeat(length); }
                @Workflow public static void open(String key) { new Relay(key); }
                @Workflow public long add() { return ++count; }
                @Workflow(readOnly = true) public long peek() { return count; }

                // Needs its own state after the answer.
                @Workflow public long collect(List<String> onward) {
                  long beyond = onward.isEmpty() ? 0 : first(onward).collect(rest(onward));
                  return count += beyond % 10 + 1;
                }

                // Needs none.
                @Workflow public long pass(List<String> onward) {
                  count++;
                  return onward.isEmpty() ? 1 : first(onward).pass(rest(onward)) + 1;
                }

                // The two differ only on a state that never was.
                @Workflow public static long addToBoth(Relay left, Relay right, boolean loops) {
                  long leftCount = left.add();
                  if (leftCount != right.add()) {
                    open("trace" + Request.id());
                    while (loops) left.add();
                    throw new IllegalStateException();
                  }
                  return leftCount;
                }

                @Workflow public static long addToAll(List<String> keys) {
                  long sum = 0;
                  for (String key : keys) sum += get(Relay.class, key).add();
                  return sum;
                }

                // Each key depends on the last object, and the first on a busy one or on the time.
                @Workflow public long chase(int steps, int relays, boolean usesTime) {
                  long next = count += 7 + (usesTime ? Request.time().toEpochMilli() : 0);
                  for (int step = 0; step < steps; step++) {
                    next = next * 31 + get(Relay.class, "r" + Math.floorMod(next, relays)).add();
                  }
                  return next;
                }

                @Workflow public long spin(int turns, boolean readsOwnState) {
                  long seed = readsOwnState ? count : 1;
                  for (int turn = 0; turn < turns; turn++) seed = seed * 31 + turn;
                  return seed;
                }

                @Workflow public String number() { return new Relay("n" + ++count).key(); }

                @Workflow public int firstFree(int from) {
                  spin(300_000, false); // So that it is heavy.
                  while (find(Relay.class, "r" + from).isPresent()) from++;
                  return from;
                }

                static Relay first(List<String> keys) { return get(Relay.class, keys.get(0)); }
                static List<String> rest(List<String> keys) {
                  return List.copyOf(keys.subList(1, keys.size()));
                }
              }
              """));

  private final SplittableRandom random = new SplittableRandom(1);
  private Tuning tuning = Tuning.DEFAULT;
  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private final SerialRun serial = new SerialRun(RELAYS);
  private int batchCount;
  private SchedulerSimulator cluster;
  private long timeMillis;
  private int requestCount;

  @Test
  void aRetryGetsTheFirstAbortEvenIfItWouldNowSucceed() {
    start(4);
    Submission early =
        serial.submissionOf(new Scenario.Request("early", Call.on("Relay", "a", "add")));
    cluster.submit(0, early);
    cluster.submit(0, fresh(Call.of("Relay", "open", "a")));
    cluster.submit(0, early);
    List<SubmissionReply> replies = finish();
    replies.addAll(run(Stream.of(early)));

    assertThat(replies)
        .filteredOn(reply -> reply.status() == Status.ABORTED)
        .hasSize(3)
        .allMatch(reply -> reply.position() == 0);
    assertThat(bodyOf(run(Stream.of(fresh(Call.on("Relay", "a", "add")))).get(0))).isEqualTo("1");
  }

  @Test
  void codeThatLoopsOrThrowsOnlyOnStatesThatNeverWereLeavesNoTrace() {
    start(8);
    open(2);
    // Opposite orders make each transaction overtake its neighbour on one of the two.
    List<SubmissionReply> replies =
        run(
            IntStream.range(0, 12)
                .mapToObj(n -> Call.of("Relay", "addToBoth", "r" + n % 2, "r" + (1 - n % 2), n < 6))
                .map(this::fresh));

    assertThat(replies.stream().map(SchedulerTest::bodyOf))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 12).mapToObj(n -> "" + n).toList());
    assertThat(RELAYS.describe(cluster.snapshot())).containsOnlyKeys("Relay/r0", "Relay/r1");
    assertThat(cluster.total("hosted_requests")).isPositive();
  }

  /** Every stand-in exists, so the search would go on to the limit, and claim each key. */
  @Test
  void aSearchForAFreeKeyClaimsOnlySoManyObjects() {
    start(32);
    open(1_000);
    long bytesBefore = total("packet_bytes_sent");
    List<SubmissionReply> replies =
        run(IntStream.range(0, 10).mapToObj(_ -> fresh(Call.on("Relay", "r0", "firstFree", 990))));

    assertThat(replies.stream().map(SchedulerTest::bodyOf)).hasSize(10).containsOnly("1000");
    assertThat(total("packet_bytes_sent") - bytesBefore).isLessThan(10 * 30_000);
  }

  @Test
  void aTransactionThatConflictsWithNobodyRunsOnceAsContinuations() {
    start(32);
    open(6_000);
    run(
        IntStream.range(0, 1_000)
            .mapToObj(n -> chain("collect", IntStream.range(6 * n, 6 * n + 6))));

    assertThat(cluster.total("hosted_requests")).isZero();
    LongSummaryStatistics replies = cluster.acrossWorkers("returns_received");
    assertThat(replies.getSum()).isGreaterThan(4_000);
    assertThat((double) replies.getMax()).isLessThan(2 * replies.getAverage());
  }

  @Test
  void repliesOfUniformChainsSpreadOverTheWorkers() {
    start(32);
    open(20_000);
    run(Stream.generate(() -> chain("collect", random.ints(6, 0, 20_000))).limit(1_000));

    LongSummaryStatistics replies = cluster.acrossWorkers("returns_received");
    assertThat((double) replies.getMax()).isLessThan(2 * replies.getAverage());

    assertThat(replies.getSum()).isGreaterThan(2_500);
    // A chain that met another has its five replies on its host.
    LongSummaryStatistics hosted = cluster.acrossWorkers("hosted_requests");
    assertThat(replies.getSum() + 5 * hosted.getSum()).isGreaterThan(4_000);
    assertThat(replies.getMax() + 5.0 * hosted.getMax())
        .as("%s %s", replies, hosted)
        .isLessThan(2 * (replies.getAverage() + 5 * hosted.getAverage()));
  }

  @Test
  void repliesThatNeedNoStateSkipTheObjectsThatTheCallsWentThrough() {
    start(32);
    open(1_000);
    List<SubmissionReply> replies =
        run(
            IntStream.range(1, 300)
                .mapToObj(n -> chain("pass", IntStream.of(3 * n, 0, 1, 2, 3 * n + 1, 3 * n + 2))));

    assertThat(replies).allMatch(reply -> bodyOf(reply).equals("6"));
    assertThat(total("returns_received")).isZero();
  }

  @Test
  void aLoopOverManyKeysFindsThemAllInOneAttempt() {
    tuning = tuning.with("maxHops", 4);
    start(8);
    open(300);
    run(IntStream.range(0, 300).mapToObj(n -> fresh(Call.on("Relay", "r" + n, "add"))));

    List<String> keys = IntStream.range(0, 300).mapToObj(n -> "r" + n).toList();

    assertThat(bodyOf(run(Stream.of(fresh(Call.of("Relay", "addToAll", keys)))).getFirst()))
        .isEqualTo("600");
    assertThat(total("struck_for_missing_object")).isZero();
  }

  @Test
  void aTransactionThatListsItsKeysHasThemBroughtToIt() {
    start(8);
    open(300);
    List<String> keys = IntStream.range(0, 300).mapToObj(n -> "r" + n).toList();
    long lentBefore = total("luggage_loans");
    Call early = Call.on("Relay", "r299", "add");
    Stream.of(early, Call.of("Relay", "addToAll", keys), early)
        .forEach(call -> cluster.submit(0, fresh(call)));

    assertThat(finish()).hasSize(3);
    assertThat(total("luggage_loans") - lentBefore).isGreaterThan(200);
    assertThat(total("returns_received")).isLessThanOrEqualTo(tuning.maxHops());
  }

  @Test
  void whatDoesNotFitInMemoryWaitsForALaterBatch() {
    tuning = tuning.with("budgetBytes", 50_000);
    start(16);
    open(2_001);

    run(IntStream.rangeClosed(1, 2_000).mapToObj(n -> chain("pass", IntStream.of(n, 0))));

    assertThat(RELAYS.describe(cluster.snapshot())).isEqualTo(serial.state());
  }

  @Test
  void theObjectsThatABusyOneDrawsToItsHostStayWithinTheBudget() {
    int budgetBytes = 50_000;
    tuning = tuning.with("budgetBytes", budgetBytes);
    start(16);
    open(2_001);
    run(
        IntStream.rangeClosed(1, 2_000)
            .mapToObj(n -> fresh(Call.on("Relay", "r" + n, "pad", 500))));
    cluster.runWithoutTheLog(20 * EventLoop.SECOND); // All go home.
    run(Stream.generate(() -> fresh(Call.on("Relay", "r0", "add"))).limit(100));
    long waitsBefore = total("waits_for_room");

    cluster.submitAll(
        IntStream.rangeClosed(1, 2_000).mapToObj(n -> chain("pass", IntStream.of(n, 0))).toList());
    long mostLent = cluster.peakWhileRunning(2_000, () -> total("lent_bytes"));
    finish();

    // A host may have a budget and a half, and luggage another half, plus one object of each owner.
    assertThat(mostLent).isBetween(budgetBytes / 2L, 2L * budgetBytes + 16 * 600);
    assertThat(total("waits_for_room")).isGreaterThan(waitsBefore);
    assertThat(RELAYS.describe(cluster.snapshot())).isEqualTo(serial.state());
  }

  @Test
  void aRequestWhoseObjectsCannotFitInMemoryIsRefused() {
    tuning = tuning.with("budgetBytes", 20_000).with("budgetCalls", 10);
    start(4);
    open(1_000);
    cluster.submit(
        0,
        fresh(
            Call.of(
                "Relay", "addToAll", IntStream.range(0, 1_000).mapToObj(n -> "r" + n).toList())));
    List<SchedulerSimulator.Answer> answers = new ArrayList<>();
    while (answers.isEmpty()) {
      answers.addAll(cluster.runBatch(timeMillis).answers());
    }

    assertThat(answers).singleElement().matches(answer -> answer.reply() == null);
    assertThat(RELAYS.describe(cluster.snapshot())).isEqualTo(serial.state());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThousandCallsThatCannotBeGuessedEndWhileOthersGoOn(boolean usesTime) {
    start(8);
    open(2_000);
    // With equal counts any relay could stand in for any other.
    run(random.ints(4_000, 0, 2_000).mapToObj(n -> fresh(Call.on("Relay", "r" + n, "add"))));
    long runsBefore = runsWithoutEffect();
    long startMicros = cluster.nowMicros();
    Submission chase = fresh(Call.on("Relay", "r0", "chase", 1_000, 2_000, usesTime));
    cluster.submit(0, chase);
    int othersAnswered = 0;
    for (boolean isAnswered = false; !isAnswered; ) {
      cluster.submit(1, fresh(Call.on("Relay", "r0", "add")));
      cluster.submit(2, fresh(Call.of("Relay", "open", "other" + requestCount)));
      List<SchedulerSimulator.Answer> answers = runBatch();
      othersAnswered += answers.size();
      isAnswered = answers.stream().anyMatch(answer -> answer.submission() == chase);
    }
    finish();

    assertThat(othersAnswered).isGreaterThan(10);

    assertThat(runsWithoutEffect() - runsBefore).isBetween(1L, 18L);
    // That is 9 attempts of 135 messages in a row, each with the links' mean delay.
    assertThat(cluster.nowMicros() - startMicros).isLessThan(9 * 135 * 260);
  }

  @Test
  void aLongComputationIsDoneOutsideTheBatchesAndOnlyOnce() {
    start(4);
    open(1);
    run(Stream.of(fresh(Call.on("Relay", "r0", "spin", 1_000_000, true))));

    assertThat(total("struck_as_heavy")).isOne();
    assertThat(cluster.total("heavy_requests")).isOne();
    assertThat(cluster.total("hosted_requests")).isOne();
  }

  @Test
  void aKeyFromABusyCounterIsCreatedWithoutHavingBeenFound() {
    tuning = tuning.with("maxHops", 1);
    start(8);
    open(1);
    run(Stream.of(fresh(Call.of("Relay", "open", "n40"))));
    List<SubmissionReply> replies =
        run(Stream.generate(() -> fresh(Call.on("Relay", "r0", "number"))).limit(60));

    assertThat(replies).filteredOn(reply -> reply.status() == Status.COMMITTED).hasSize(39);
    assertThat(RELAYS.describe(cluster.snapshot())).isEqualTo(serial.state());
  }

  @Test
  void readsOfAHotObjectRunOnceForEachWorker() {
    start(4);
    open(1);
    long runsBefore = total("transactions");

    List<SubmissionReply> replies =
        run(
            IntStream.range(0, 60)
                .mapToObj(n -> fresh(Call.on("Relay", "r0", n % 6 == 0 ? "add" : "peek"))));

    assertThat(replies).filteredOn(reply -> reply.status() == Status.READ).hasSize(50);
    assertThat(total("transactions") - runsBefore).isEqualTo(10 + 4);
    assertThat(total("continuations_sent")).isLessThanOrEqualTo(1 + 10 + 4);
  }

  @Test
  void aReadSharesNoRunThatHasLeftItsOrigin() {
    start(4);
    open(1);

    for (String method : List.of("peek", "add", "peek")) {
      cluster.submit(0, fresh(Call.on("Relay", "r0", method)));
      cluster.runWithoutTheLog(20 * EventLoop.MILLI);
    }

    assertThat(finish().stream().map(SchedulerTest::bodyOf)).containsExactly("0", "1", "1");
  }

  private void start(int workerCount) {
    cluster =
        new SchedulerSimulator(
            RELAYS.program(),
            Placement.even(workerCount),
            tuning,
            new HashMap<>(),
            random,
            options);
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private void open(int count) {
    run(IntStream.range(0, count).mapToObj(n -> fresh(Call.of("Relay", "open", "r" + n))));
  }

  private Submission chain(String method, IntStream numbers) {
    List<String> keys = numbers.mapToObj(number -> "r" + number).toList();
    return fresh(Call.on("Relay", keys.getFirst(), method, keys.subList(1, keys.size())));
  }

  private Submission fresh(Call call) {
    return serial.submissionOf(new Scenario.Request("id" + requestCount++, call));
  }

  private List<SubmissionReply> run(Stream<Submission> submissions) {
    cluster.submitAll(submissions.toList());
    return finish();
  }

  private List<SubmissionReply> finish() {
    List<SubmissionReply> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      runBatch().forEach(answer -> replies.add(answer.reply()));
    }
    return replies;
  }

  /** Every answer is checked against the serial run. */
  private List<SchedulerSimulator.Answer> runBatch() {
    assertThat(batchCount++).isLessThan(5_000);
    SchedulerSimulator.Result result = cluster.runBatch(++timeMillis);
    serial.check(result);
    return result.answers();
  }

  private long runsWithoutEffect() {
    return Stream.of(
            "struck_for_missing_object",
            "struck_for_later_stamp",
            "struck_as_heavy",
            "struck_on_the_way",
            "struck_at_deadline",
            "struck_as_barred",
            "struck_in_a_convoy",
            "positions_kept")
        .mapToLong(this::total)
        .sum();
  }

  private long total(String counter) {
    return cluster.total(counter);
  }

  private static String bodyOf(SubmissionReply reply) {
    return new String(reply.body(), StandardCharsets.UTF_8);
  }
}
