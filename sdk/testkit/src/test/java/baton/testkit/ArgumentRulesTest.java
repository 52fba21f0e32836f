package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import baton.compiler.application.ApplicationReader;
import baton.steps.calls.BadCall;
import baton.steps.program.Program;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plain testkit and a worker take the same arguments, and neither reads another value. */
class ArgumentRulesTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.math.BigDecimal;
      import java.util.*;

      public class Main {
        public enum Size { SMALL, LARGE }
        public record Point(double x, int y) {}
        @Workflow public static String letter(char value) { return "" + value; }
        @Workflow public static String truth(boolean value) { return "" + value; }
        @Workflow public static String count(int value) { return "" + value; }
        @Workflow public static String text(String value) { return value; }
        @Workflow public static String real(double value) { return "" + value; }
        @Workflow public static String single(float value) { return "" + value; }
        @Workflow public static String exact(BigDecimal value) { return "" + value; }
        @Workflow public static String maybe(OptionalInt value) { return "" + value; }
        @Workflow public static String point(Point value) { return "" + value; }
        @Workflow public static String list(List<Double> value) { return "" + value; }
        @Workflow public static String queue(Deque<String> value) { return "" + value; }
        @Workflow public static String sizes(EnumSet<Size> value, Vector<Size> more) { return value + "" + more; }
        @Workflow public static String reals(Map<Double, Integer> value) { return "" + value; }
        @Workflow public static String prices(TreeMap<BigDecimal, Integer> value) { return "" + value; }
        @Workflow public static String steps(SortedSet<BigDecimal> value) { return "" + value; }
      }
      """;

  private static final Program PROGRAM = Testkit.compile(ApplicationReader.fromSources(SOURCE));
  private static final PlainApplication PLAIN =
      new PlainApplication(ApplicationReader.fromSources(SOURCE));

  private final Testkit plain = PLAIN.newTestkit();
  private final Testkit compiled = new CompiledTestkit(PROGRAM, Mode.LOCAL);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          letter | ["ab"]
          truth  | [1]
          truth  | ["yes"]
          count  | ["7"]
          count  | [7] 8
          text   | [7]
          real   | ["1.5"]
          real   | [1e999]
          maybe  | ["x"]
          maybe  | [1.5]
          list   | [7]
          list   | [{"a":1}]
          queue  | [[null]]
          reals  | [[]]
          """)
  void bothRefuseInTheSameWords(String method, String json) {
    Call call = new Call("Main", null, method, json);
    BadCall refusal = catchThrowableOfType(BadCall.class, () -> compiled.run(call));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> plain.run(call))
        .withMessage(refusal.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          real   | [-0.0]                  | -0.0
          real   | [-0]                    | -0.0
          real   | [-0e5]                  | -0.0
          real   | [0.0]                   | 0.0
          single | [-0.00]                 | -0.0
          count  | [-0]                    | 0
          exact  | [-0.0]                  | 0.0
          point  | [{"y":1,"x":-0.0}]      | Point[x=-0.0, y=1]
          list   | [[-0.0,0,-1]]           | [-0.0, 0.0, -1.0]
          reals  | [{"-0":1,"0":2}]        | {-0.0=1, 0.0=2}
          steps  | [[2,1.0,1.0]]           | [1.0, 2]
          sizes  | [["LARGE"],["SMALL"]]   | [LARGE][SMALL]
          """)
  void bothReadTheValueThatWasSent(String method, String json, String expected) {
    Call call = new Call("Main", null, method, json);

    assertThat(compiled.run(call))
        .isEqualTo(new Reply(true, '"' + expected + '"'))
        .isEqualTo(plain.run(call));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          prices | [{"1.0":1,"1.00":2}] | '1.00' is given twice
          steps  | [[1.0,1.00]]         | '1.00' is given twice
          reals  | [{"-0.0":1,"-0":2}]  | '-0.0' is given twice
          """,
      quoteCharacter = '`')
  void bothAbortIfTwoKeysWouldBecomeOne(String method, String json, String problem) {
    Call call = new Call("Main", null, method, json);

    assertThat(compiled.run(call))
        .isEqualTo(
            Reply.aborted(IllegalArgumentException.class.getName(), problem + ", in two spellings"))
        .isEqualTo(plain.run(call));
  }
}
