package baton.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.explain.Explanation;
import baton.steps.run.Programs;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompilerTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Till extends Entity {
        long cents;
        Till(String key) { super(key); }
        long count() { return cents; }
        long forward(Till other) { return other.count(); }
        @Workflow public void absorb(Till other) {
          cents += other.forward(this);
        }
        @Workflow public static long both(Till first, Till second, String unused) {
          boolean rich = first.count() > 100;
          long more = second.count();
          return rich ? more : 0;
        }
        @Workflow public static long all(List<Till> tills) {
          return tills.stream().mapToLong(till -> till.count()).sum();
        }
      }
      """;

  private static final Compiler.Result RESULT = compile();

  private static Compiler.Result compile() {
    return Compiler.compileAndExplain(ApplicationReader.fromSources(SOURCE));
  }

  @Test
  void theSameSourcesGiveTheSameJar() {
    assertThat(compile().jar()).isEqualTo(RESULT.jar());
  }

  @Test
  void onlyLiveValuesAreInAFrame() {
    assertThat(RESULT.explanation().text("Till.both"))
        .isEqualTo(
            """
            Till.both (workflow): 3 steps
              split 1 at Till.java:12, calling Till.count
                  | boolean rich = first.count() > 100;
                  live:  Till second
                  route: travels
              split 2 at Till.java:13, calling Till.count
                  | long more = second.count();
                  live:  boolean rich
                  route: travels
            """);
  }

  @Test
  void explainingFollowsCallsAndSaysWhyAFrameParks() {
    assertThat(RESULT.explanation().text("Till.absorb"))
        .containsSubsequence(
            "live:  Till this, long (operand)",
            "route: parks (it needs the entity's state again)",
            "Till.forward: 1 step",
            "route: tail call");
  }

  @Test
  void explainingPointsOutTheSlowPath() {
    assertThat(RESULT.explanation().text("Till.all"))
        .containsSubsequence("lambda in Till.all", "slow path");
  }

  @Test
  void theDiagramHasAnArrowFromEachSplitToTheNext() {
    assertThat(RESULT.explanation().mermaid("Till.both"))
        .startsWith("flowchart TD")
        .containsSubsequence("m0start --> m0s0", "m0s0 --> m0s1", "m0s1 --> m0end");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new java.util.Random(1)::nextInt",
        "new java.text.DecimalFormat()::getGroupingSize",
        "java.util.regex.Pattern.compile(\"a\").matcher(\"aa\")::start",
        "new StringBuilder()::length",
        "java.nio.ByteBuffer.wrap(new byte[9])::get",
        "new java.text.DecimalFormatSymbols()::getDigit",
        "java.util.List.of(new java.time.format.DateTimeFormatterBuilder())::size",
        "new java.util.Random(1) {}::nextInt",
        "new java.util.ArrayList<Integer>().iterator()::next",
        "java.util.List.of(new java.util.zip.CRC32())::size",
        "java.util.Optional.of(((java.util.function.IntUnaryOperator) new java.util.Random(1)::nextInt).andThen(n -> n)).stream().toList()::size"
      })
  void aConstantMayNotHideWhatChangesAsItIsUsed(String supplier) {
    String source =
        """
        public class Dice {
          static final java.util.function.IntSupplier NEXT = %s;
          @baton.Workflow public static int roll() { return NEXT.getAsInt(); }
        }
        """
            .formatted(supplier);
    assertThatThrownBy(
            () -> Compiler.compile(ApplicationReader.fromSources(Map.of("Dice.java", source))))
        .hasMessageContaining("Dice.java:3: error[B001]: the constant Dice.NEXT");
  }

  @Test
  void readingAChildAfterItsOwnerHasChangedItGetsAWarning() {
    String source =
        """
        import java.util.*;
        public class Item extends baton.Entity {
          static class Task { final String id = "t"; int hours; int hours() { return hours; } }
          final List<Task> tasks = new ArrayList<>();
          Item(String key) { super(key); }
          List<Task> all() { return tasks; }
          void estimate() { tasks.forEach(task -> task.hours++); }
          @baton.Workflow public static String run(Item item) {
            Task task = item.all().getFirst();
            int before = task.hours();
            item.estimate();
            String harmless = before + task.id + item.all().getFirst().hours;
            return harmless + task.hours();
          }
        }
        """;
    assertThat(Compiler.compileAndExplain(ApplicationReader.fromSources(source)).warnings())
        .map(warning -> warning.location().toString())
        .containsExactly("Item.java:13");
  }

  @Test
  void aFullHeapIsReportedWithItsRemedy() {
    assertThatThrownBy(() -> CompileFailed.guarding(() -> new long[Integer.MAX_VALUE]))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContainingAll("run out of memory", "-Xmx");
  }

  @Test
  void theJarCarriesItsExplanation() {
    byte[] json = Programs.load(RESULT.jar()).resource(Explanation.RESOURCE);
    assertThat(new String(json, StandardCharsets.UTF_8))
        .contains("\"name\":\"Till.absorb\"", "\"route\":\"parks\"");
  }
}
