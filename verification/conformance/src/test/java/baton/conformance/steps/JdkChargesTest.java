package baton.conformance.steps;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.testkit.Call;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call is made in a loop of 1,000 turns, under a limit of 4,000. */
class JdkChargesTest {
  private static final Limits LIMITS = new Limits(100, 100, 4_000, 64 << 20, 16 << 20);

  static final List<String> SLOW =
      List.of(
          "ZonedDateTime.parse(\"2027-01-04T10:15:30+01:00[Europe/Paris]\")",
          "time.plusDays(1)",
          "Locale.forLanguageTag(\"en\")", // This one has no line in either table.
          "ZoneId.getAvailableZoneIds()",
          "Collectors.groupingBy(Function.identity())",
          "BigInteger.TEN.nextProbablePrime()",
          "BigDecimal.TEN.divideAndRemainder(BigDecimal.TWO)",
          "new BigDecimal(digits)",
          "text.lastIndexOf(\"y\")",
          "blanks.isBlank()",
          "blanks.trim()",
          "Objects.equals(text, copy)",
          "new Pair(text).equals(new Pair(copy))",
          "set.contains(copy)",
          "sorted.floor(copy)",
          "List.of(text).contains(copy)",
          "Comparator.<String>naturalOrder().compare(text, copy)",
          "\"\".getBytes(\"IBM437\")");

  static final List<String> CHEAP =
      List.of(
          "text.charAt(i)",
          "text.isBlank()",
          "text.indexOf(\"x\", i)",
          "text.lastIndexOf('x')",
          "set.contains(\"x\")",
          "Math.max(i, Integer.valueOf(i))",
          "time.getHour()",
          "Instant.EPOCH.plusSeconds(i)",
          "BigDecimal.TEN.add(BigDecimal.TWO)",
          "\"\".getBytes(\"UTF-8\")");

  private static final List<String> ALL = Stream.concat(SLOW.stream(), CHEAP.stream()).toList();
  private static final Testkit TESTKIT = compile();

  private static Testkit compile() {
    StringBuilder cases = new StringBuilder();
    ALL.forEach(call -> cases.append("case %d -> %s;%n".formatted(ALL.indexOf(call), call)));
    String source =
        """
        import baton.*;
        import java.math.*;
        import java.time.*;
        import java.util.*;
        import java.util.function.*;
        import java.util.stream.*;

        public class Calls {
          record Pair(String text) {}

          static String colliding(int i) {
            return Integer.toBinaryString(i %% 64 + 64).replace("0", "Aa").replace("1", "BB");
          }

          @Workflow public static long distinctRecords() {
            return IntStream.range(0, 640).mapToObj(i -> new Pair(colliding(i))).distinct().count();
          }

          @Workflow public static long distinctLists() {
            return IntStream.range(0, 640).mapToObj(i -> List.of(colliding(i))).distinct().count();
          }

          @Workflow public static void loop(int which, int turns) throws Exception {
            String text = "x".repeat(10_000), copy = "x".repeat(10_000), blanks = " ".repeat(1_000);
            char[] digits = "1".repeat(1_000).toCharArray();
            Set<String> set = new HashSet<>(List.of(text));
            TreeSet<String> sorted = new TreeSet<>(set);
            ZonedDateTime time = Instant.EPOCH.atZone(ZoneOffset.UTC);
            for (int i = 0; i < turns; i++) {
              switch (which) { %s }
            }
          }
        }
        """
            .formatted(cases);
    return new CompiledTestkit(Testkit.compile(ApplicationReader.fromSources(source)), Mode.LOCAL);
  }

  private static Reply loop(String call, int turns) {
    Facts facts = new Facts(1, 0, 1, 2, LIMITS);
    return TESTKIT.run("r", facts, Call.of("Calls", "loop", ALL.indexOf(call), turns));
  }

  @ParameterizedTest
  @FieldSource("SLOW")
  void aSlowCallCostsSeveralTurns(String call) {
    assertThat(loop(call, 1).committed()).isTrue();
    assertThat(loop(call, 1_000).errorMessage()).isEqualTo("over 4000 loop turns");
  }

  /** The 64 keys are each tried in vain 31.5 times on average, in each of ten rounds. */
  @ParameterizedTest
  @ValueSource(strings = {"distinctRecords", "distinctLists"})
  void aDistinctStreamPaysTheSameForItsCollisionsEveryTime(String workflow) {
    int turns = leastTurns(workflow);
    assertThat(turns).isGreaterThan(20_160);
    assertThat(leastTurns(workflow)).isEqualTo(turns);
  }

  private static int leastTurns(String workflow) {
    int enough = 1 << 20;
    for (int step = enough / 2; step > 0; step /= 2) {
      Facts facts = new Facts(1, 0, 1, 2, new Limits(100, 100, enough - step, 64 << 20, 16 << 20));
      enough -= TESTKIT.run("r", facts, Call.of("Calls", workflow)).committed() ? step : 0;
    }
    return enough;
  }

  @ParameterizedTest
  @FieldSource("CHEAP")
  void aCheapCallCostsNextToNothing(String call) {
    assertThat(loop(call, 3_000).committed()).isTrue();
  }
}
