package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.settings.Tuning;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.InterceptedProgram;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entities that stay in a cache cost a request no decoding, but must still fit the heap. */
class CachedEntitiesTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 50_000;
  private static final int PAGES_IN_A_BUDGET = BUDGET_BYTES / PAGE_BYTES;
  private static final Tuning SMALL = Tuning.DEFAULT.with("budgetBytes", BUDGET_BYTES);
  private static final PlainAndCompiled PAGES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Page extends Entity {
                private final java.util.List<String> lines = new java.util.ArrayList<>();
                Page(String key) { super(key); }
                static Page at(int number) { return get(Page.class, "p" + number); }
                int add(int length) { lines.add("x".repeat(length)); return lines.size(); }
                int count() { return lines.size(); }
                @Workflow public static int open(int number, int length) { return new Page("p" + number).add(length); }
                @Workflow public static int write(int number, int length) { return at(number).add(length); }
                @Workflow(readOnly = true) public static int total(int pages) {
                  int total = 0;
                  for (int number = 0; number < pages; number++) total += at(number).count();
                  return total;
                }
                @Workflow public static int link(int one, int other) { return at(one).add(1) + at(other).add(1); }
                @Workflow public static int settle(int pages) { return total(pages); }
              }
              """));

  private SchedulerSimulator cluster;
  private int requestCount;

  /** Alone it runs on a host. With a second worker it could stand after one visit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRequestThatUsesOneMoreThanTheLastAbortsOnceAReplayCouldNotHoldThem(int workerCount) {
    start(PAGES.program(), new Placement(Partitioner.UNKEYED, workerCount, _ -> 0), SMALL);

    int count = 0;
    for (; count < 3 * PAGES_IN_A_BUDGET; count++) {
      run(Call.of("Page", "open", count, PAGE_BYTES));
      if (run(Call.of("Page", "settle", count + 1)).getFirst().contains("LimitExceeded")) {
        break;
      }
    }

    assertThat(count).isBetween(PAGES_IN_A_BUDGET - 1, PAGES_IN_A_BUDGET + 2);
  }

  /** A read is never replayed, so only the cache's own bound stops it. */
  @Test
  void aCacheDoesNotKeepEverMoreForBatchesThatUseAllOfIt() {
    Tuning tuning =
        SMALL.with("cacheBytes", BUDGET_BYTES / 2).with("budgetAllocatedBytes", 4 * PAGE_BYTES);
    start(PAGES.program(), new Placement(Partitioner.UNKEYED, 2, _ -> 0), tuning);
    for (int number = 0; number < 3 * PAGES_IN_A_BUDGET; number++) {
      run(Call.of("Page", "open", number, PAGE_BYTES));
    }

    int count = 1;
    while (count < 3 * PAGES_IN_A_BUDGET
        && !run(Call.of("Page", "total", count)).getFirst().contains("LimitExceeded")) {
      count++;
    }

    assertThat(count).isBetween(PAGES_IN_A_BUDGET, 2 * PAGES_IN_A_BUDGET);
  }

  /** They are encoded only when the cache has too many changes, or at a snapshot. */
  @Test
  void aRequestThatCannotFitIsNotLentAllThatItClaims() {
    int pageCount = 10 * PAGES_IN_A_BUDGET;
    start(PAGES.program(), Placement.even(4), SMALL.with("budgetAllocatedBytes", 1 << 30));
    for (int number = 0; number < pageCount; number++) {
      run(Call.of("Page", "open", number, number < 40 ? 1 : PAGE_BYTES));
    }
    cluster.runWithoutTheLog(20 * EventLoop.SECOND); // All go home.
    long before = cluster.total("packet_bytes_sent");

    assertThat(run(Call.of("Page", "settle", pageCount)).getFirst()).contains("LimitExceeded");

    // It tries a host and then a slow host, and each may be lent two budgets.
    assertThat(cluster.total("packet_bytes_sent") - before).isLessThan(4 * BUDGET_BYTES);
  }

  @Test
  void theGrowthOfBusyEntitiesCountsBeforeTheyAreEncoded() {
    List<Object> encoded = new ArrayList<>();
    Program watched =
        new InterceptedProgram(
            PAGES.program(),
            (runner, method, arguments) -> {
              if (method.getName().equals("encode")) {
                encoded.add(arguments[0]);
              }
              return method.invoke(runner, arguments);
            });
    start(watched, Placement.even(1), SMALL.with("cacheBytes", BUDGET_BYTES));
    for (int number = 0; number < 2 * PAGES_IN_A_BUDGET; number++) {
      run(Call.of("Page", "open", number, 1), Call.of("Page", "write", number, 1));
    }
    encoded.clear();

    for (int number = 0; number < 2 * PAGES_IN_A_BUDGET; number++) {
      run(Call.of("Page", "write", number, PAGE_BYTES));
    }

    assertThat(encoded).hasSizeGreaterThanOrEqualTo(PAGES_IN_A_BUDGET);
  }

  /** One worker runs them on its host, and with two they stand. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBatchLeavesRoomToStoreWhatItAdds(int workerCount) {
    start(PAGES.program(), new Placement(Partitioner.UNKEYED, workerCount, _ -> 0), SMALL);
    for (int number = 0; number < PAGES_IN_A_BUDGET; number++) {
      cluster.submit(0, PAGES.submission("id" + number, Call.of("Page", "open", number, 100_000)));
    }

    int addedBytes = 100_000 * cluster.runBatch(0).answers().size();

    assertThat(addedBytes).isBetween(100_000, BUDGET_BYTES / 2);
  }

  @Test
  void andToStoreTheLargeEntitiesThatItReads() {
    assertThat(bytesChangedByABatch(SMALL.with("cacheBytes", 0)))
        .isBetween(100_000, BUDGET_BYTES / 2);
  }

  /** Nearly every page is pinned by some request that waits for room. */
  @Test
  void whatRequestsOverdrawInTurnDoesNotAddUp() {
    int pageCount = 10 * PAGES_IN_A_BUDGET;
    start(PAGES.program(), Placement.even(1), SMALL);
    for (int number = 0; number < pageCount; number++) {
      run(Call.of("Page", "open", number, PAGE_BYTES));
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2 * pageCount; i++) {
      Call link = Call.of("Page", "link", random.nextInt(pageCount), random.nextInt(pageCount));
      cluster.submit(0, PAGES.submission("link" + i, link));
    }

    long mostBytes = 0;
    while (cluster.unansweredCount() > 0) {
      cluster.runBatch(0);
      mostBytes = Math.max(mostBytes, cluster.total("lent_bytes"));
    }

    assertThat(mostBytes).isBetween((long) BUDGET_BYTES, 2L * BUDGET_BYTES);
  }

  private int bytesChangedByABatch(Tuning tuning) {
    start(PAGES.program(), Placement.even(1), tuning);
    for (int number = 0; number < PAGES_IN_A_BUDGET; number++) {
      run(Call.of("Page", "open", number, 100_000));
      run(Call.of("Page", "write", number, 1));
    }
    for (int number = 0; number < PAGES_IN_A_BUDGET; number++) {
      cluster.submit(0, PAGES.submission("w" + number, Call.of("Page", "write", number, 1)));
    }
    return 100_000 * cluster.runBatch(0).answers().size();
  }

  private void start(Program program, Placement placement, Tuning tuning) {
    cluster =
        new SchedulerSimulator(
            program,
            placement,
            tuning,
            new HashMap<>(),
            new SplittableRandom(1),
            new SchedulerSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
  }

  private List<String> run(Call... calls) {
    for (Call call : calls) {
      cluster.submit(0, PAGES.submission("id" + requestCount++, call));
    }
    List<String> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      cluster
          .runBatch(0)
          .answers()
          .forEach(it -> replies.add(new String(it.reply().body(), UTF_8)));
    }
    return replies;
  }
}
