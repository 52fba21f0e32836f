package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.SubmissionReply.Status;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.calls.InternalCall;
import baton.testkit.Call;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests within the counted limits, whose entities do not fit a worker's memory together. */
class OversizedRequestsTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int SHOW_COUNT = 100;
  private static final Tuning SMALL =
      Tuning.DEFAULT.with("budgetBytes", BUDGET_BYTES).with("budgetCalls", 10);
  private static final PlainAndCompiled SHOWS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Show extends Entity {
                private final int[] seats;
                private final String notes;
                private int sold;
                Show(String key, int seatCount, int noteLength) {
                  super(key);
                  seats = new int[seatCount];
                  notes = "x".repeat(noteLength);
                }

                @Workflow public static void open(String key, int seatCount, int noteLength) {
                  new Show(key, seatCount, noteLength);
                }

                public int take() { return ++sold; }
                public int sold() { return sold; }

                @Workflow public static int sellAll(int shows) {
                  int total = 0;
                  for (int i = 0; i < shows; i++) total += get(Show.class, "s" + i).take();
                  return total;
                }

                @Workflow(readOnly = true) public static int report(int shows) {
                  int total = 0;
                  for (int i = 0; i < shows; i++) total += get(Show.class, "s" + i).sold();
                  return total;
                }

                // A guess from the small entities takes it through the large ones.
                @Workflow public static int mislead(int shows) {
                  int total = 0;
                  for (int i = 0; i < 20; i++) total += get(Show.class, "small" + i).sold();
                  if (get(Show.class, "switch").notes().isEmpty()) return report(shows);
                  return total + get(Show.class, "last").sold();
                }

                // Every sale takes from all of the first six, so no serial run makes the report.
                @Workflow public static int audit(int shows) {
                  int sold = get(Show.class, "s0").sold();
                  for (int i = 1; i < 12; i++) {
                    if (get(Show.class, "s" + (sold + i) % 6).sold() != sold) return report(shows);
                  }
                  return sold;
                }

                // Likewise, at the end of a chain, along which owners send their busy entities.
                @Workflow public static int inspect(int shows) {
                  int link = 0;
                  while (link < 12) link = get(Show.class, "link" + link).notes().length();
                  return audit(shows);
                }

                @Workflow public static int reportBefore(long closingMillis, int shows) {
                  return Request.time().toEpochMilli() < closingMillis ? report(shows) : 0;
                }

                public String notes() { return notes; }

                private Object memo;
                void keep(Object value) { memo = value; }

                // It allocates one value, and each entity stores it.
                @Workflow public static int broadcast(int shows, int times, boolean isText) {
                  Object value = isText ? "x".repeat(400_000) : new int[100_000];
                  for (int i = 0; i < shows * times; i++) {
                    String key = "s" + i % shows;
                    find(Show.class, key).orElseGet(() -> new Show(key, 0, 0)).keep(value);
                  }
                  return shows;
                }

                // Each stores the value only as the calls return, so no entity is entered after that.
                void relay(Object value, int left) {
                  if (left > 0) new Show(key() + "x", 0, 0).relay(value, left - 1);
                  memo = value;
                }
                void relayInCallback(Object value, int left) {
                  if (left > 0) java.util.List.of(1).forEach(_ -> new Show(key() + "x", 0, 0).relayInCallback(value, left - 1));
                  memo = value;
                }
                @Workflow public static int relayed(int shows, boolean isInCallback) {
                  String value = "x".repeat(4_000_000);
                  if (isInCallback) new Show("r", 0, 0).relayInCallback(value, shows);
                  else new Show("r", 0, 0).relay(value, shows);
                  return shows;
                }

                public static class Sweep extends Entity implements Timed {
                  private final int shows;
                  Sweep(String key, int shows) { super(key); this.shows = shows; wakeAt(Request.time()); }
                  @Workflow public static void schedule(String key, int shows) { new Sweep(key, shows); }
                  @Override public void wake() { sellAll(shows); }
                }
              }
              """));

  private final List<SchedulerSimulator.Logged> log = new ArrayList<>();
  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private SchedulerSimulator cluster;

  /** The first kind is large when stored, and the second only when decoded. */
  @ParameterizedTest
  @CsvSource({"0, 30000, 1", "0, 30000, 3", "30000, 0, 1", "30000, 0, 3"})
  void itAbortsOnceAndReplaysSoOnWorkersOfAnySize(int seats, int noteLength, int workerCount) {
    start(workerCount, seats, noteLength);

    SubmissionReply first = run(0, "all", Call.of("Show", "sellAll", SHOW_COUNT));

    assertThat(first).isNotNull();
    assertThat(first.status()).isEqualTo(Status.ABORTED);
    assertThat(textOf(first)).contains("baton.LimitExceeded", "1 MB as stored");
    assertThat(run(workerCount - 1, "all", Call.of("Show", "sellAll", SHOW_COUNT)))
        .usingRecursiveComparison()
        .ignoringFields("times")
        .isEqualTo(first);
    assertThat(textOf(run(0, "some", Call.of("Show", "sellAll", 20)))).isEqualTo("20");
    for (Tuning tuning : List.of(Tuning.DEFAULT, SMALL)) {
      SchedulerSimulator other = newCluster(2, tuning);
      log.forEach(batch -> assertThat(other.replay(List.of(batch))).isEqualTo(batch.digest()));
      assertThat(stateOf(other).equals(stateOf(cluster))).as("the same state").isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatStoresAValueInTooManyEntities(boolean isText) {
    start(2, 0, 0);

    SubmissionReply reply = run(0, "all", Call.of("Show", "broadcast", 450, 1, isText));

    assertThat(textOf(reply)).contains("baton.LimitExceeded", "1 MB as stored");
    SchedulerSimulator other = newCluster(1, Tuning.DEFAULT);
    log.forEach(batch -> assertThat(other.replay(List.of(batch))).isEqualTo(batch.digest()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orThatStoresItInEachAsAChainOfCallsReturns(boolean isInCallback) {
    start(2, 0, 0);

    SubmissionReply reply = run(0, "all", Call.of("Show", "relayed", 50, isInCallback));

    assertThat(textOf(reply)).contains("baton.LimitExceeded", "1 MB as stored");
    SchedulerSimulator other = newCluster(1, Tuning.DEFAULT);
    log.forEach(batch -> assertThat(other.replay(List.of(batch))).isEqualTo(batch.digest()));
  }

  @Test
  void butNotOneThatStoresItInAFewAgainAndAgain() {
    start(2, 0, 0);

    assertThat(textOf(run(0, "few", Call.of("Show", "broadcast", 20, 20, true)))).isEqualTo("20");
  }

  @Test
  void aReadFailsInTheSameWay() {
    start(3, 30_000, 0);

    SubmissionReply reply = run(0, "", Call.of("Show", "report", SHOW_COUNT));

    assertThat(reply).isNotNull();
    assertThat(reply.status()).isEqualTo(Status.READ_FAILED);
    assertThat(textOf(reply)).contains("baton.LimitExceeded");
  }

  @Test
  void itIsLeftToAWorkerWithMoreMemory() {
    options.lastTuning = tuning -> tuning.with("budgetBytes", 8 * BUDGET_BYTES);
    start(3, 0, 30_000);

    assertThat(textOf(run(0, "all", Call.of("Show", "sellAll", SHOW_COUNT)))).isEqualTo("100");
    assertThat(textOf(run(2, "all", Call.of("Show", "sellAll", SHOW_COUNT)))).isEqualTo("100");
  }

  @Test
  void entitiesThatWereFetchedOnAWrongGuessDoNotCount() {
    start(3, 0, 30_000);
    for (int i = 0; i < 20; i++) {
      run(0, "open small" + i, Call.of("Show", "open", "small" + i, 0, 0));
    }
    run(0, "open switch", Call.of("Show", "open", "switch", 0, 1));
    run(0, "open last", Call.of("Show", "open", "last", 0, 1));

    SubmissionReply reply = run(0, "misled", Call.of("Show", "mislead", SHOW_COUNT));

    assertThat(reply).isNotNull();
    assertThat(textOf(reply)).isEqualTo("0");
  }

  /** It aborts only if no worker is larger. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aWakeAbortsAndReplaysSo(int lastBudgetTimes) {
    options.lastTuning = tuning -> tuning.with("budgetBytes", lastBudgetTimes * BUDGET_BYTES);
    start(3, 0, 30_000);
    run(0, "few", Call.of("Sweep", "schedule", "few", 20));
    run(0, "all", Call.of("Sweep", "schedule", "all", SHOW_COUNT));
    assertThat(wake(0, "few").status()).isEqualTo(Status.COMMITTED);

    for (int worker = 0; worker < 2; worker++) {
      SubmissionReply reply = wake(worker, "all");
      assertThat(reply).isNotNull();
      if (lastBudgetTimes > 1) {
        assertThat(reply.status() == Status.COMMITTED)
            .as("only the first finds it due")
            .isEqualTo(worker == 0);
        continue;
      }
      assertThat(reply.status()).isEqualTo(Status.ABORTED);
      assertThat(textOf(reply)).contains("baton.LimitExceeded");
    }
    SchedulerSimulator other = newCluster(2, Tuning.DEFAULT);
    log.forEach(batch -> assertThat(other.replay(List.of(batch))).isEqualTo(batch.digest()));
  }

  @Test
  void itDoesNotAbortForAStateThatNeverWas() {
    start(3, 0, 30_000);

    for (int audit = 0; audit < 10; audit++) {
      Submission call = SHOWS.submission("audit" + audit, Call.of("Show", "audit", SHOW_COUNT));
      cluster.submit(0, call);
      List<SchedulerSimulator.Answer> answers = new ArrayList<>();
      while (answers.stream().noneMatch(it -> it.submission() == call)) {
        cluster.submit(1, SHOWS.submission("sale" + log.size(), Call.of("Show", "sellAll", 6)));
        SchedulerSimulator.Result result = cluster.runBatch(0);
        log.add(result.logged());
        answers.addAll(result.answers());
      }
      assertThat(answers).allMatch(it -> it.reply().status() == Status.COMMITTED);
    }
  }

  /** Busy entities come unreserved, and batches go on between one owner's answer and the next. */
  @Test
  void norForOneThatItMadeUpFromBusyEntities() {

    cluster = newCluster(3, SMALL.with("strikesBeforeOverdue", 1));
    cluster.serve(SerialRun.FIRST_BATCH);
    for (int n = 0; n < SHOW_COUNT; n++) {
      run(0, "open" + n, Call.of("Show", "open", "s" + n, 0, n < 6 ? 0 : 30_000));
    }
    for (int n = 0; n < 12; n++) {
      run(0, "link" + n, Call.of("Show", "open", "link" + n, 0, n + 1));
    }

    for (int n = 0; n < 20; n++) {
      cluster.submit(0, SHOWS.submission("inspect" + n, Call.of("Show", "inspect", SHOW_COUNT)));
    }
    for (int batch = 0, openCount = 20; openCount > 0; batch++) {
      for (String id : List.of("sale" + batch, "resale" + batch)) {
        cluster.submit(1, SHOWS.submission(id, Call.of("Show", "sellAll", 6)));
      }
      for (SchedulerSimulator.Answer answer : cluster.runBatch(0).answers()) {
        assertThat(answer.reply().status()).isEqualTo(Status.COMMITTED);
        openCount -= answer.submission().name().startsWith("inspect") ? 1 : 0;
      }
    }
  }

  @Test
  void norAtATimeWhenItWouldHaveFitted() {
    start(3, 0, 30_000);

    long nowMillis = 0;
    SubmissionReply reply = null;
    for (int lead = 1; lead < 12; lead++) {
      long closingMillis = nowMillis + lead;
      Call call = Call.of("Show", "reportBefore", closingMillis, SHOW_COUNT);
      cluster.submit(0, SHOWS.submission("report" + lead, call));
      while (cluster.unansweredCount() > 0) {
        for (SchedulerSimulator.Answer answer : cluster.runBatch(++nowMillis).answers()) {
          reply = answer.reply();
        }
      }
      assertThat(reply.status())
          .isEqualTo(reply.timeMillis() < closingMillis ? Status.ABORTED : Status.COMMITTED);
    }
    assertThat(reply.status()).isEqualTo(Status.ABORTED);
  }

  private SubmissionReply wake(int worker, String key) {
    byte[] wake = new InternalCall.Wake("Sweep", key).toBytes();
    return run(worker, new Submission.Call("internal-" + log.size(), wake));
  }

  private void start(int workerCount, int seats, int noteLength) {
    cluster = newCluster(workerCount, SMALL);
    cluster.serve(SerialRun.FIRST_BATCH);
    for (int show = 0; show < SHOW_COUNT; show++) {
      run(0, "open" + show, Call.of("Show", "open", "s" + show, seats, noteLength));
    }
  }

  private SchedulerSimulator newCluster(int workerCount, Tuning tuning) {
    return new SchedulerSimulator(
        SHOWS.program(),
        Placement.even(workerCount),
        tuning,
        new HashMap<>(),
        new SplittableRandom(1),
        options);
  }

  /** Null if it was handed back. */
  private SubmissionReply run(int worker, String id, Call call) {
    return run(worker, SHOWS.submission(id, call));
  }

  private SubmissionReply run(int worker, Submission submission) {
    cluster.submit(worker, submission);
    List<SchedulerSimulator.Answer> answers = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      log.add(result.logged());
      answers.addAll(result.answers());
    }
    return answers.getFirst().reply();
  }

  private static Map<StateKey, ByteBuffer> stateOf(SchedulerSimulator simulator) {
    Map<StateKey, ByteBuffer> state = new HashMap<>();
    simulator.snapshot().forEach((key, bytes) -> state.put(key, ByteBuffer.wrap(bytes)));
    return state;
  }

  private static String textOf(SubmissionReply reply) {
    return new String(reply.body(), UTF_8);
  }
}
