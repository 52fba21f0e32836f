package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that fitted a workflow's old parameters means the same under the new, if it fits them. */
class WorkflowParametersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          long cents, ? tip         ~ long cents, ? discount, ? tip    ~ true
          long cents, ? tip         ~ long cents, long discount, ? tip ~ true
          long cents, ? tip, ? fee  ~ long cents, ? fee                ~ true
          long cents                ~ long count, ? cents              ~ true
          long cents, long tip      ~ long tip, long cents             ~ true
          long cents, ? tip         ~ long cents, ? tip, ? discount    ~ false
          long cents, ? tip         ~ long amount, ? extra             ~ false
          long cents, long tip      ~ long id, long cents, long tip    ~ false
          long id, long cents       ~ long cents                       ~ false
          """)
  void aNameKeepsItsPlaceWhileAnOldCallCanFit(String was, String now, boolean isRefused) {
    Deploys deploys = new Deploys(sourceWith(was));

    assertThat(deploys.deploy(sourceWith(now)))
        .hasSize(isRefused ? 1 : 0)
        .allMatch(each -> each.contains("changed places"));
  }

  private static String sourceWith(String parameters) {
    return "public class Main { @Workflow public static void bill(%s) {} }"
        .formatted(parameters.replace("?", "Optional<Long>"));
  }
}
