package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.SubmissionReply;
import baton.engine.schedule.Tuning;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.batch.BatchSimulator;
import baton.steps.Limits;
import baton.testkit.Call;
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

                // An array that joins a state makes the earlier searches useless.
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
  private BatchSimulator cluster;
  private int requestCount;

  /** A lone worker runs it in a huddle, and each of two runs many shelves in one visit. */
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

    assertThat(rehearsalsOf(Call.of("Shelf", "relabels", 2))).isZero();
    assertThat(rehearsalsOf(Call.of("Shelf", "relabels", 50))).isOne();
  }

  @Test
  void eachIsSearchedOnceWhileNoArrayJoinsAState() {
    start(1);
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));

    assertThat(rehearsalsOf(Call.of("Shelf", "labels", 1_000))).isZero();
  }

  /**
   * The rest of hostile-9, which is in the README's known issues. A request that stores an array in
   * each call searches for longer than a batch allows, and no limit counts that.
   */
  @Test
  void knownIssueSearchesAreFreeWhileArraysJoinAState() {
    start(1);
    cluster.serve(new Batch(0, 0, 11, 13, Limits.DEFAULT.withLoopTurns(100_000)));
    run(Call.of("Shelf", "open", "s0", SHELF_BYTES));
    run(Call.of("Shelf", "open", "s1", SHELF_BYTES));
    Call call = Call.of("Shelf", "relabels", 500);
    cluster.submit(0, serial.submissionOf(new Scenario.Request("many", call)));
    List<BatchSimulator.Answer> answers = new ArrayList<>();
    while (answers.isEmpty()) {
      answers.addAll(cluster.runBatch(0).answers());
    }
    boolean isAborted = answers.getFirst().reply().status() == SubmissionReply.Status.ABORTED;
    boolean isCheap = cluster.acrossWorkers(SchedulerCounter.REHEARSALS).getSum() == 0;

    assertThatThrownBy(() -> assertThat(isAborted || isCheap).isTrue())
        .isInstanceOf(AssertionError.class);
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

    cluster.runBatch(0);

    assertThat(shelvesRead).isBetween(1, SHELF_COUNT / 4);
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
      }
      shelvesRead = 0;
      askEachShelf();
      assertThat(shelvesRead).isEqualTo(snapshots == 3 ? 0 : SHELF_COUNT);
    }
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
        new BatchSimulator(
            SHELVES.program(),
            Placement.even(workerCount),
            tuning,
            stored,
            new SplittableRandom(1),
            new BatchSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private long rehearsalsOf(Call call) {
    long before = cluster.acrossWorkers(SchedulerCounter.REHEARSED_RESULTS_USED).getSum();
    run(call);
    return cluster.acrossWorkers(SchedulerCounter.REHEARSED_RESULTS_USED).getSum() - before;
  }

  /** The serial run checks the reply, so a stopped run cannot pass for an abort. */
  private void run(Call call) {
    cluster.submit(0, serial.submissionOf(new Scenario.Request("id" + requestCount++, call)));
    while (cluster.unansweredCount() > 0) {
      serial.check(cluster.runBatch(0));
    }
  }
}
