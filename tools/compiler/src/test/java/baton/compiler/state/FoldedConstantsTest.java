package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** javac copies a constant variable's value to each use, so no code reads what was stored. */
class FoldedConstantsTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void begin() { new Job("a").start(); }
        @Workflow public static void signal(Job job) { job.isSignalled = true; }
        @Workflow public static Long look(Job job) { return job.result().orElse(null); }
      }
      class Job extends Run<Long> {
        boolean isSignalled;
        Job(String key) { super(key); }
        private void pause() { await("go", () -> isSignalled); }
        %s
        protected Long run() { %s }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          '' ~ final long fee = «5¦8»; pause(); return fee;                 ~ 5
          '' ~ «¦final» long fee = «5¦8»; pause(); return fee;              ~ 5
          '' ~ final long fee = «key().length()¦8»; pause(); return fee;    ~ 1
          '' ~ final String fee = "«5¦8»"; pause(); return Long.valueOf(fee); ~ 5
          static final long FEE = «5¦8»; ~ final long fee = FEE; pause(); return 2 * fee; ~ 10
          final long fee = «5¦8»;            ~ pause(); return fee;         ~ Job.fee
          «¦final» long fee = «5¦8»;         ~ pause(); return fee;         ~ Job.fee
          «¦final» long fee = 5;             ~ «fee++;¦» pause(); return fee; ~ Job.fee
          '' ~ long fee = «5¦8»; pause(); return fee;                       ~ 5
          '' ~ «¦final» long fee = 5; pause(); return fee;                  ~ 5
          '' ~ final «int¦long» fee = 5; pause(); return fee + «0L¦1L»;     ~ 5
          '' ~ final long «fee = 5¦price = 8»; pause(); return «fee¦price»; ~ 5
          '' ~ long fee = «5¦8»; long paid = fee; pause(); return paid;     ~ 5
          '' ~ pause(); final long fee = «5¦8»; return fee;                 ~ 5
          static final long FEE = «5¦8»;     ~ pause(); return FEE;         ~ 5
          «final¦» long fee = «5¦8»;         ~ pause(); return fee;         ~ 5
          «¦final» long fee = 5;             ~ pause(); return fee;         ~ 5
          """)
  void aVariableKeepsItsValueOrTheDeployIsRefused(String members, String body, String expected) {
    String source = SOURCE.formatted(members, body);
    Deploys deploys = new Deploys(source.replaceAll(EditMatrix.EDIT, "$1"));
    deploys.write("begin", "[]");

    List<String> obstacles = deploys.deploy(source.replaceAll(EditMatrix.EDIT, "$2"));

    if (expected.contains("fee")) {
      assertThat(obstacles).singleElement().asString().contains(expected, "constant");
    } else {
      assertThat(obstacles).isEmpty();
      deploys.write("signal", "[\"a\"]");
      deploys.wake("Job", "a");
      assertThat(deploys.read("look", "[\"a\"]")).isEqualTo(expected);
    }
  }

  @Test
  void aVariableMayBeNoLongerUsed() {
    Deploys deploys = new Deploys(SOURCE.formatted("", "long n = 0; n++; pause(); return n;"));
    deploys.write("begin", "[]");

    assertThat(deploys.deploy(SOURCE.formatted("", "long n = 0; pause(); return 1L;"))).isEmpty();
  }
}
