package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class AtomicReferencesTest {
  /** Expected to fail, and in the README's known issues. */
  @Test
  void knownIssueACompareAndSetLoopOnABigDecimalAborts() {
    String source =
        """
        import java.math.BigDecimal;
        import java.util.concurrent.atomic.AtomicReference;
        public class Main {
          @Workflow public static long run() {
            var total = new AtomicReference<>(new BigDecimal("41"));
            BigDecimal old;
            do {
              old = total.get();
            } while (!total.compareAndSet(old, old.add(BigDecimal.ONE)));
            return total.get().longValue();
          }
        }
        """;
    String reply = new OneWorker(OneWorker.compile(source), Map.of()).run("run", "[]");
    assertThatThrownBy(() -> assertThat(reply).isEqualTo("42"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("baton.Unsupported");
  }
}
