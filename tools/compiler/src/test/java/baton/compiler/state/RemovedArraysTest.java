package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An array that leaves an entity is looked for in what the transaction has removed from state. */
class RemovedArraysTest {
  private static final int SHOP_COUNT = 1_000;
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          public class Main {
            static Shop shop(int number) { return Entity.get(Shop.class, "s" + number); }
            @Workflow public static void open(int count) { for (int i = 0; i < count; i++) new Shop("s" + i); }

            @Workflow public static int closeAll(int count, String way) {
              int total = 0;
              for (int i = 0; i < count; i++) total += shop(i).close(way)[0];
              return total;
            }

            @Workflow public static void stock(int count) { shop(0).stock(count); }
            @Workflow public static int drain(int count, String way) {
              int total = 0;
              for (int i = 0; i < count; i++) total += shop(0).take(i, way).length;
              return total;
            }

            @Workflow public static void scribble(String way) {
              shop(0).close("list");
              shop(0).hide(way)[0] = 1;
            }
          }
          class Day { int[] totals = {20}; List<String> orders = new ArrayList<>(); }
          class Shop extends Entity {
            Day today = new Day();
            Map<String, Day> days = new HashMap<>(Map.of("monday", today));
            Day spare;
            Deque<int[]> queue = new ArrayDeque<>();
            Shop(String key) {
              super(key);
              for (int i = 0; i < 20; i++) today.orders.add("order " + i + " of " + key);
            }

            Map<Integer, int[]> blobs = new HashMap<>();
            Deque<int[][]> boxes = new ArrayDeque<>();
            List<int[]> kept = new ArrayList<>();

            void stock(int count) {
              for (int i = 0; i < count; i++) {
                queue.add(new int[1]);
                blobs.put(i, new int[1]);
                boxes.add(new int[][] {{0}});
              }
            }
            int[] take(int number, String way) {
              if (way.equals("kept") && number == 0) kept.addAll(queue);
              if (way.equals("requeued")) queue.add(queue.element());
              return way.equals("map") ? blobs.remove(number) : way.equals("boxed") ? boxes.remove()[0] : next();
            }
            int[] next() { return queue.remove(); }

            int[] close(String way) {
              int[] count = {today.orders.size()};
              switch (way) {
                case "list" -> today.orders = new ArrayList<>();
                case "entry" -> days.remove("monday");
                default -> { count = today.totals; today = null; days.clear(); }
              }
              return count;
            }

            int[] hide(String way) {
              int[] array = new int[1];
              if (way.equals("removed")) {
                Day old = spare = new Day();
                spare = null;
                Main.shop(1).close("list");
                old.totals = array;
              } else if (way.equals("unmarked")) {
                Day loose = new Day();
                Object[] slots = List.of(loose).toArray();
                slots[0] = null;
                Main.shop(1).close("list");
                loose.totals = array;
              }
              return array;
            }
          }
          """);

  private final OneWorker worker = new OneWorker(PROGRAM, Map.of());

  @BeforeEach
  void open() {
    worker.run("open", "[" + SHOP_COUNT + "]");
    worker.store();
  }

  /** A rehearsal aborts a request that searches too much, so this is not only about speed. */
  @ParameterizedTest
  @ValueSource(strings = {"list", "entry", "array"})
  void aJobOverManyEntitiesDoesNotSearchAllOfThatForEachArray(String way) {
    assertThat(worker.run("closeAll", "[%d, \"%s\"]".formatted(SHOP_COUNT, way)))
        .isEqualTo("" + 20 * SHOP_COUNT);
    assertThat(worker.walkedBytes()).isLessThan(10_000L * SHOP_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "unmarked"})
  void anArrayThatJoinsARemovedValueAfterItsSearchIsStillFound(String way) {
    assertThat(worker.run("scribble", "[\"" + way + "\"]")).contains("shared");
  }

  @Test
  void anotherIsMoved() {
    assertThat(worker.run("scribble", "[\"free\"]")).isEqualTo("null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue", "map"})
  void anEntityIsNotSearchedAgainForEachStoredArrayThatItPassesOn(String way) {
    stock();
    assertThat(worker.run("drain", "[1000, \"" + way + "\"]")).isEqualTo("1000");
    assertThat(worker.walkedBytes()).isLessThan(200_000L);
  }

  /** That charge must not depend on which searches this worker happens to remember. */
  @ParameterizedTest
  @ValueSource(strings = {"kept", "requeued"})
  void oneThatItStillHoldsElsewherePaysForItsSearch(String way) {
    stock();
    worker.limits = Limits.DEFAULT.withLoopTurns(100_000);

    assertThat(worker.run("drain", "[1000, \"queue\"]")).isEqualTo("1000");
    stock();
    assertThat(worker.run("drain", "[1000, \"" + way + "\"]")).contains("loop turns");
  }

  /** In docs/known-issues.md. Some thousands of arrays reach the limit on searches. */
  @Test
  void knownIssueItIsForEachArrayInsideWhatItTakesOut() {
    stock();
    assertThat(worker.run("drain", "[1000, \"boxed\"]")).isEqualTo("1000");
    assertThatThrownBy(() -> assertThat(worker.walkedBytes()).isLessThan(200_000L))
        .isInstanceOf(AssertionError.class);
  }

  private void stock() {
    worker.run("stock", "[1000]");
    worker.store();
  }
}
