package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Limits;
import baton.testkit.Call;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests of few turns and calls, whose time goes into walking whole entities. */
class LargeEntitiesTest {
  private static final int SHELF_COUNT = 40;
  private static final int SHELF_BYTES = 300_000;
  private static final PlainAndCompiled SHELVES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Shelf extends Entity {
                private final String text;
                Shelf(String key, int length) { super(key); text = "x".repeat(length); }
                @Workflow public static void open(String key, int length) { new Shelf(key, length); }
                public int size() { return text.length(); }

                // The last eight arrays are known to be new, and need no search.
                public char[] label() {
                  char[] first = key().toCharArray();
                  for (int i = 0; i < 8; i++) key().toCharArray();
                  return first;
                }

                private int[] spare;
                public char[] relabel() {
                  spare = new int[1];
                  return label();
                }

                @Workflow public static long relabels(int calls) {
                  long total = 0;
                  for (int i = 0; i < calls; i++) total += get(Shelf.class, "s" + i % 2).relabel().length;
                  return total;
                }

                // Only a search shows that the state no longer holds it.
                private char[] latest;
                public char[] lend() {
                  char[] lent = latest = label();
                  latest = null;
                  return lent;
                }

                @Workflow public static long loans(int calls) {
                  long total = 0;
                  for (int i = 0; i < calls; i++) total += get(Shelf.class, "s" + i % 2).lend().length;
                  return total;
                }

                private java.util.List<char[]> listed;
                private final char[][] slots = new char[1][];
                public char[] keep(int way) {
                  char[] array = label();
                  if (way == 0) latest = array;
                  if (way == 1) slots[0] = array;
                  if (way == 2) listed = new java.util.ArrayList<>(java.util.List.of(array));
                  return array;
                }

                @Workflow public static void scribble(int way) {
                  Shelf shelf = get(Shelf.class, "s0");
                  shelf.label()[0] = 'x';
                  shelf.keep(way)[0] = 'x';
                }

                @Workflow public static int sizeOf(String key) { return get(Shelf.class, key).size(); }

                @Workflow public static long total(int shelves) {
                  long total = 0;
                  for (int i = 0; i < shelves; i++) total += get(Shelf.class, "s" + i).size();
                  return total;
                }

                @Workflow public static long labels(int calls) {
                  long total = 0;
                  for (int i = 0; i < calls; i++) total += get(Shelf.class, "s" + i % 2).label().length;
                  return total;
                }
              }
              """));

  private final SchedulerSimulator.Options options = new SchedulerSimulator.Options();
  private int shelvesRead;
  private final Map<StateKey, byte[]> stored =
      new HashMap<>() {
        @Override
        public byte[] get(Object key) {
          byte[] value = super.get(key);
          shelvesRead += value != null && value.length >= SHELF_BYTES ? 1 : 0;
          return value;
        }
      };
  private final SerialRun serial = new SerialRun(SHELVES);
  private Tuning tuning = Tuning.DEFAULT;
  private SchedulerSimulator cluster;
  private int requestCount;

  /** A lone worker runs it on a host, and each of two runs many shelves in one visit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRequestThatDecodesManyLargeEntitiesRunsOutsideTheBatches(int workerCount) {
    tuning = tuning.with("budgetAllocatedBytes", SHELF_BYTES / 2);
    start(workerCount);
    for (int shelf = 0; shelf < SHELF_COUNT; shelf++) {
      run(Call.of("Shelf", "open", "s" + shelf, SHELF_BYTES));
    }

    assertThat(rehearsalsOf(Call.of("Shelf", "total", SHELF_COUNT))).isOne();
  }

  @Test
  void soDoesOneThatSearchesTwoOfThemInTurn() {
    start(1);
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));

    assertThat(rehearsalsOf(Call.of("Shelf", "loans", 2))).isZero();
    assertThat(rehearsalsOf(Call.of("Shelf", "loans", 50))).isOne();
  }

  @Test
  void oneThatIsReadSomeDozenTimesIsNotCopiedToEachReadersHost() {
    start(4);
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));

    for (int n = 0; n < 60; n++) {
      Call call = Call.of("Shelf", "sizeOf", "s0");
      cluster.submit(n % 4, serial.submissionOf(new Scenario.Request("r" + n, call)));
    }
    run(Call.of("Shelf", "sizeOf", "s0"));

    assertThat(cluster.total("read_copies")).isZero();
  }

  @Test
  void eachIsSearchedOnceWhileNoArrayJoinsAState() {
    start(1);
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));

    assertThat(rehearsalsOf(Call.of("Shelf", "labels", 1_000))).isZero();
  }

  @Test
  void orWhileOnlyOtherArraysDo() {
    start(1);
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));

    assertThat(rehearsalsOf(Call.of("Shelf", "relabels", 500))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anArrayThatJoinsAStateAfterItsSearchIsStillKnownToBeShared(int way) {
    start(1);
    run(Call.of("Shelf", "open", "s0", 1));

    assertThat(abortOf(Call.of("Shelf", "scribble", way), new ArrayList<>())).contains("shared");
  }

  /** A replay has no such limit, so it must take the abort from the log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRequestThatSearchesWithoutEndAbortsAndIsNotReplayed(int workerCount) {
    tuning = tuning.with("budgetBytes", 4 << 20);
    start(workerCount);
    cluster.serve(new Batch(0, 0, 11, 13, Limits.DEFAULT.withLoopTurns(100_000)));
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));
    cluster.snapshot();
    List<SchedulerSimulator.Logged> log = new ArrayList<>();

    assertThat(abortOf(Call.of("Shelf", "loans", 500), log))
        .contains("LimitExceeded", "state to be searched");

    start(2);
    log.forEach(batch -> assertThat(cluster.replay(List.of(batch))).isEqualTo(batch.digest()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overdueRequestsBehindSuchAnAbortAreAnswered(int lastBudgetTimes) {
    tuning = tuning.with("budgetBytes", 4 << 20).with("strikesBeforeOverdue", 1);
    options.lastTuning = usual -> usual.with("budgetBytes", lastBudgetTimes * (4 << 20));
    start(3);
    cluster.serve(new Batch(0, 0, 11, 13, Limits.DEFAULT.withLoopTurns(100_000)));
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));
    for (int n = 0; n < 6; n++) {
      Call call = Call.of("Shelf", "loans", n % 2 == 0 ? 500 : 20);
      cluster.submit(0, SHELVES.submission("loans" + n, call));
    }

    List<SubmissionReply> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      for (SchedulerSimulator.Answer answer : result.answers()) {
        if (answer.reply() instanceof SubmissionReply reply) {
          replies.add(reply);
          if (reply.status() == SubmissionReply.Status.ABORTED) {
            assertThat(reply.position())
                .as("an abort that nobody checks must not rest on the writes of others")
                .isEqualTo(result.logged().batch().firstPosition());
          }
        }
      }
    }

    assertThat(replies).hasSize(6);
    assertThat(replies).filteredOn(it -> it.status() != SubmissionReply.Status.ABORTED).hasSize(3);
  }

  private String abortOf(Call call, List<SchedulerSimulator.Logged> log) {
    cluster.submit(0, serial.submissionOf(new Scenario.Request("aborts", call)));
    List<SchedulerSimulator.Answer> answers = new ArrayList<>();
    while (answers.isEmpty()) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      log.add(result.logged());
      answers.addAll(result.answers());
    }
    assertThat(answers.getFirst().reply().status()).isEqualTo(SubmissionReply.Status.ABORTED);
    return new String(answers.getFirst().reply().body(), StandardCharsets.UTF_8);
  }

  @Test
  void oneEntityOfAnySizeIsDecodedInABatch() {
    start(1);
    run(Call.of("Shelf", "open", "s0", (int) (3 * tuning.budgetAllocatedBytes())));
    run(Call.of("Shelf", "open", "s1", 1));

    assertThat(rehearsalsOf(Call.of("Shelf", "total", 2))).isZero();
  }

  @Test
  void aBatchReadsNoMoreOfThemFromTheStoreThanItHasRoomFor() {
    start(2);
    for (int shelf = 0; shelf < SHELF_COUNT; shelf++) {
      run(Call.of("Shelf", "open", "s" + shelf, 10 * SHELF_BYTES));
    }
    cluster.snapshot();
    tuning = tuning.with("budgetBytes", 10 * SHELF_BYTES);
    start(2);
    for (int shelf = 0; shelf < SHELF_COUNT; shelf++) {
      Call call = Call.of("Shelf", "sizeOf", "s" + shelf);
      cluster.submit(0, serial.submissionOf(new Scenario.Request("size" + shelf, call)));
    }
    shelvesRead = 0;

    assertThat(shelvesHeldAtOnce()).isBetween(1, SHELF_COUNT / 4);
  }

  @Test
  void requestsThatTakeTurnsOverAFewMoreThanFitTheCacheMostlyFindThemThere() {
    tuning = tuning.with("cacheBytes", (SHELF_COUNT - 4) * SHELF_BYTES / 2);
    storeShelves();
    askEachShelf();

    shelvesRead = 0;
    askEachShelf();

    assertThat(shelvesRead).isBetween(4, SHELF_COUNT / 4);
  }

  @Test
  void theyStayCachedThroughAFewSnapshotsButNotForEver() {
    storeShelves();
    askEachShelf();

    for (int snapshots : new int[] {3, 10}) {
      for (int i = 0; i < snapshots; i++) {
        cluster.snapshot();
        // Hosts go by the clock.
        cluster.runWithoutTheLog(SnapshotSettings.DEFAULT.snapshotMillis() * EventLoop.MILLI);
      }
      shelvesRead = 0;
      askEachShelf();
      assertThat(shelvesRead).isEqualTo(snapshots == 3 ? 0 : SHELF_COUNT);
    }
  }

  /** An owner keeps nothing that it reads, so this counts what is lent. */
  private int shelvesHeldAtOnce() {
    long most = 0;
    for (int step = 0; cluster.total("transactions") < SHELF_COUNT; step++) {
      assertThat(step).isLessThan(1_000_000);
      cluster.runWithoutTheLog(20);
      most =
          Math.max(
              most,
              cluster.total("grants")
                  + cluster.total("read_copies")
                  - cluster.total("hosted_requests"));
    }
    return (int) most;
  }

  /** Leaves a lone worker with nothing in its cache. */
  private void storeShelves() {
    start(1);
    for (int shelf = 0; shelf < SHELF_COUNT; shelf++) {
      run(Call.of("Shelf", "open", "s" + shelf, SHELF_BYTES));
    }
    for (int i = 0; i < 10; i++) {
      cluster.snapshot();
    }
  }

  private void askEachShelf() {
    for (int shelf = 0; shelf < SHELF_COUNT; shelf++) {
      run(Call.of("Shelf", "sizeOf", "s" + shelf));
    }
  }

  private void start(int workerCount) {
    cluster =
        new SchedulerSimulator(
            SHELVES.program(),
            Placement.even(workerCount),
            tuning,
            stored,
            new SplittableRandom(1),
            options);
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private long rehearsalsOf(Call call) {
    long before = cluster.total("heavy_requests");
    run(call);
    return cluster.total("heavy_requests") - before;
  }

  /** The serial run checks the reply, so a stopped run cannot pass for an abort. */
  private void run(Call call) {
    cluster.submit(0, serial.submissionOf(new Scenario.Request("id" + requestCount++, call)));
    while (cluster.unansweredCount() > 0) {
      serial.check(cluster.runBatch(0));
    }
  }
}
