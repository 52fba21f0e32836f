package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LockHoldsTest {
  /** Expected to fail: this part of record-3 is in the README's known issues. */
  @Test
  void knownIssueUnlockingOneLockWhileAnotherIsHeldReturns() {
    String source =
        """
        import java.util.concurrent.locks.*;
        public class Main {
          @Workflow public static String run() {
            new ReentrantLock().lock();
            new ReentrantLock().unlock();
            return "returned";
          }
        }
        """;
    String reply = new OneWorker(OneWorker.compile(source), Map.of()).run("run", "[]");
    assertThatThrownBy(
            () ->
                assertThat(reply)
                    .containsAnyOf("IllegalMonitorStateException", "baton.Unsupported"))
        .isInstanceOf(AssertionError.class);
  }
}
