package baton.conformance.steps;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.testkit.Call;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.Testkit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that no loop shows is charged, and by the same amount wherever the entities live. */
class HiddenWorkTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.time.*;
      import java.util.*;
      import java.util.function.*;
      import java.util.stream.*;

      public class Work {
        static final class Other extends Entity {
          final List<Integer> numbers = new ArrayList<>(numbers(1_000));
          final int[] cells = {1};
          int[] cells() { return cells; }
          Other(String key) { super(key); }
          <T> T echo(T value) { return value; }
          List<Integer> held() { return numbers; }
          void fail(int levels) { beneath(levels, () -> Integer.parseInt("")); }
        }

        @Workflow public static void open() { new Other("o"); }
        static Other other() { return Entity.get(Other.class, "o"); }
        static List<Integer> numbers(int count) { return IntStream.range(0, count).boxed().toList(); }
        static void beneath(int levels, Runnable action) {
          if (levels == 0) action.run(); else beneath(levels - 1, action);
        }
        static long mix(long x) { LONG_CODE return x; }

        @Workflow public static void smallBody() {
          long[] cells = new long[7];
          for (int i = 0; i < 100; i++) { cells[i % 7] += Math.max(i, cells[0] * 31) ^ i; }
        }
        @Workflow public static void longBranchNotTaken() {
          for (long i = 0, x = 0; i < 100; i++) { if (x < 0) { LONG_CODE } }
        }
        @Workflow public static void longBody() {
          for (long i = 0, x = 0; i < 100; i++) { LONG_CODE }
        }
        @Workflow public static void longMethod() { for (int i = 0; i < 100; i++) mix(i); }
        @Workflow public static void negations() {
          Predicate<String> test = String::isEmpty;
          for (int i = 0; i < 90; i++) test = test.negate();
          for (int i = 0; i < 100; i++) test.test("x");
        }
        @Workflow public static void primitiveNegations() {
          IntPredicate test = x -> x == 0;
          for (int i = 0; i < 90; i++) test = test.negate();
          for (int i = 0; i < 1_000; i++) test.test(i);
        }
        @Workflow public static void stages() {
          IntStream numbers = IntStream.range(0, 1_000);
          for (int i = 0; i < 90; i++) numbers = numbers.limit(1_000);
          other().echo(1);
          numbers.sum();
        }
        @Workflow public static int doublings() {
          IntUnaryOperator same = IntUnaryOperator.identity();
          for (int i = 0; i < 20; i++) same = same.andThen(same);
          return same.applyAsInt(1);
        }
        @Workflow public static void views() {
          List<Integer> list = new ArrayList<>(List.of(1));
          for (int i = 0; i < 20; i++) list = Collections.unmodifiableList(list.reversed());
          for (int i = 0; i < 100; i++) list.get(0);
        }
        @Workflow public static void tokens() {
          StringTokenizer tokens = new StringTokenizer("x".repeat(100));
          for (int i = 0; i < 100; i++) tokens.countTokens();
        }
        @Workflow public static void tracing() {
          beneath(90, () -> { for (int i = 0; i < 100; i++) new IllegalStateException(); });
        }
        @Workflow public static void unwinding() {
          for (int i = 0; i < 10; i++) try { other().fail(90); } catch (RuntimeException e) {}
        }
        @Workflow public static void nestedLists() {
          new ArrayList<>(Collections.nCopies(100, numbers(100))).containsAll(List.of(numbers(101)));
        }
        @Workflow public static void passingAList() {
          List<Integer> list = new ArrayList<>(numbers(1_000));
          for (int i = 0; i < 10; i++) other().echo(list);
        }
        @Workflow public static void passingAnImmutableList() {
          List<Integer> list = numbers(1_000);
          for (int i = 0; i < 10; i++) other().echo(list);
        }
        @Workflow public static void passingDates() {
          other().echo(new ArrayList<>(Collections.nCopies(100, Instant.EPOCH.atZone(ZoneOffset.UTC))));
        }
        @Workflow public static void returningState() { for (int i = 0; i < 10; i++) other().held(); }
        @Workflow public static void returningAnArray() { for (int i = 0; i < 10; i++) other().cells(); }

        @Workflow public static void datesInAList() {
          List<Instant> list = new ArrayList<>();
          for (int i = 0; i < 3_000; i++) list.add(Instant.ofEpochSecond(i));
        }
        @Workflow public static void datesInAMap() {
          Map<Integer, Instant> map = new HashMap<>();
          for (int i = 0; i < 1_500; i++) map.put(i, Instant.ofEpochSecond(i));
        }
        @Workflow public static void datesInAnArray() { Arrays.setAll(new Instant[3_000], Instant::ofEpochSecond); }
        @Workflow public static void datesInAStream() { LongStream.range(0, 3_000).mapToObj(Instant::ofEpochSecond).toList(); }
        @Workflow public static void boxesInAnArray() { Arrays.setAll(new Double[10_000], i -> i / 2.0); }
        @Workflow public static void datesThrownAway() { for (int i = 0; i < 30_000; i++) Instant.ofEpochSecond(i); }
      }
      """
          .replace("LONG_CODE", "x = x * 31 + (x >>> 7);".repeat(200));

  private static final Program PROGRAM = Testkit.compile(ApplicationReader.fromSources(SOURCE));
  private static final Testkit LOCAL = open(Mode.LOCAL);
  private static final Testkit REMOTE = open(Mode.REMOTE);
  private static final int PLENTY = 1 << 20;
  private static long position = 1;

  private static Testkit open(Mode mode) {
    Testkit testkit = new CompiledTestkit(PROGRAM, mode);
    testkit.run(Call.of("Work", "open"));
    return testkit;
  }

  /** The error's message, or null. */
  private static String run(Testkit testkit, String workflow, int turns, int bytes) {
    Facts facts = new Facts(++position, 0, 1, 2, new Limits(100, 100, turns, bytes, 16 << 20));
    var reply = testkit.run("r", facts, Call.of("Work", workflow));
    return reply.committed() ? null : reply.errorMessage();
  }

  private static int turnsOf(Testkit testkit, String workflow) {
    IntPredicate suffices = turns -> run(testkit, workflow, turns, PLENTY) == null;
    assertThat(run(testkit, workflow, PLENTY, PLENTY)).isNull();
    int enough = PLENTY;
    for (int step = PLENTY / 2; step > 0; step /= 2) {
      enough -= suffices.test(enough - step) ? step : 0;
    }
    return enough;
  }

  @ParameterizedTest
  @ValueSource(strings = {"smallBody", "longBranchNotTaken"})
  void aShortTurnCostsOne(String workflow) {
    assertThat(turnsOf(LOCAL, workflow)).isBetween(100, 101);
  }

  @ParameterizedTest
  @CsvSource({
    "longBody, 1000",
    "longMethod, 1000",
    "negations, 3000",
    "primitiveNegations, 6000",
    "stages, 5000",
    "views, 5000",
    "tokens, 10000",
    "tracing, 10000",
    "unwinding, 10000",
    "nestedLists, 5000",
    "passingAList, 15000",
    "passingAnImmutableList, 8000",
    "passingDates, 3000",
    "returningState, 8000",
    "returningAnArray, 200"
  })
  void isChargedAlikeOnEveryPlacement(String workflow, int leastTurns) {
    assertThat(turnsOf(LOCAL, workflow))
        .isGreaterThan(leastTurns)
        .isEqualTo(turnsOf(REMOTE, workflow));
  }

  @Test
  void aFunctionCannotDoubleForFree() {
    assertThat(run(LOCAL, "doublings", PLENTY, PLENTY)).contains("composed of over");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "datesInAList",
        "datesInAMap",
        "datesInAnArray",
        "datesInAStream",
        "boxesInAnArray"
      })
  void keptDatesAndBoxesTakeRoom(String workflow) {
    assertThat(run(LOCAL, workflow, PLENTY, 100_000)).isEqualTo("over 100000 bytes allocated");
    assertThat(run(LOCAL, workflow, PLENTY, 200_000)).isNull();
  }

  @Test
  void datesThatAreNotKeptTakeNone() {
    assertThat(run(LOCAL, "datesThrownAway", PLENTY, 100_000)).isNull();
  }
}
