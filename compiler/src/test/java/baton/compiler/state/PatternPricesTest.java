package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK tests a character against a class's members one by one, however it is asked to match. */
class PatternPricesTest {
  private static final Program SEARCHES =
      OneWorker.compile(
          """
          import java.util.regex.Pattern;
          public class Main {
            @Workflow public static boolean search(String way, int members) {
              StringBuilder letters = new StringBuilder("[");
              for (int i = 0; i < members; i++) letters.append((char) (0x4e00 + i));
              String regex = letters + "]";
              String text = "x".repeat(2_000);
              return switch (way) {
                case "find" -> Pattern.compile(regex).matcher(text).find();
                case "reset" -> Pattern.compile(regex).matcher("").reset(text).find();
                case "predicate" -> Pattern.compile(regex).asPredicate().test(text);
                case "matches" -> Pattern.matches(".*" + regex, text);
                case "split" -> text.split(regex).length > 1;
                default -> text.replaceAll(regex, "").isEmpty();
              };
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(strings = {"find", "reset", "predicate", "matches", "split", "replace"})
  void aLargeClassPaysForItsMembers(String way) {
    OneWorker worker = new OneWorker(SEARCHES, Map.of());
    worker.limits = Limits.DEFAULT.withLoopTurns(20_000);

    assertThat(worker.run("search", "[\"" + way + "\", 60]")).isEqualTo("false");
    assertThat(worker.run("search", "[\"" + way + "\", 600]")).contains("loop turns");
  }
}
