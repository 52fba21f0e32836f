package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.math.BigInteger;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writing a reply is part of the request, and so is under its limits. */
class ReplyLimitsTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          public class Main {
            static java.math.BigInteger power(int bits) { return java.math.BigInteger.ONE.shiftLeft(bits); }
            @Workflow public static void fail(int length) { throw new IllegalStateException("\\0".repeat(length)); }
            @Workflow public static Object result(int bits) { return power(bits); }
            @Workflow public static Object element(int bits) { return List.of(power(bits)); }
            @Workflow public static Object key(int bits) { return Map.of(power(bits), 1); }
          }
          """);

  private final OneWorker worker = new OneWorker(PROGRAM, Map.of());

  @Test
  void theMessageOfAnAbortHasTheLimitOfAResult() {
    assertThat(worker.run("fail", "[1000]"))
        .contains("IllegalStateException")
        .hasSizeGreaterThan(6_000);
    assertThat(start(worker.run("fail", "[3000000]"))).contains("baton.LimitExceeded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "element", "key"})
  void theDigitsOfANumberAreCharged(String workflow) {
    assertThat(worker.run(workflow, "[10000]"))
        .contains(BigInteger.ONE.shiftLeft(10_000).toString());
    assertThat(start(worker.run(workflow, "[16000000]"))).contains("baton.LimitExceeded");
  }

  /** Keeps a failure's report short. */
  private static String start(String reply) {
    return reply.substring(0, Math.min(reply.length(), 100));
  }
}
