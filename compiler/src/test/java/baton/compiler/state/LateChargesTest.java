package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.Limits;
import baton.steps.program.Program;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request must be stopped before the JDK allocates far more for it than its limit. */
class LateChargesTest {
  private static final long LIMIT_BYTES = 256 << 10;
  private static final long TOLERATED_BYTES = 16 * LIMIT_BYTES;

  /** Each makes a text of about 16 million characters. */
  private static final Program TEXTS =
      OneWorker.compile(
          """
          import java.time.LocalDate;
          import java.time.format.*;
          public class Main {
            static class Label {
              final String text = "x".repeat(16_000);
              @Override public String toString() { return text; }
            }
            @Workflow public static int strings() {
              return Collections.nCopies(1_000, new Label().text).toString().length();
            }
            @Workflow public static int labels() {
              return Collections.nCopies(1_000, new Label()).toString().length();
            }
            @Workflow public static int doubledFormatter() {
              var format = new DateTimeFormatterBuilder().appendLiteral("x".repeat(1_000)).toFormatter(Locale.ROOT);
              for (int i = 0; i < 14; i++) {
                format = new DateTimeFormatterBuilder().append(format).append(format).toFormatter(Locale.ROOT);
              }
              return format.format(LocalDate.EPOCH).length();
            }
            @Workflow public static int currencySymbol() {
              var symbols = new java.text.DecimalFormatSymbols(Locale.ROOT);
              symbols.setCurrencySymbol("x".repeat(16_000));
              return new java.text.DecimalFormat("\\u00a4 ".repeat(1_000) + "0", symbols).format(1).length();
            }
          }
          """);

  @Test
  void aListOfLongStringsIsChargedBeforeItIsPrinted() {
    assertThat(bytesAllocatedBy("strings")).isLessThan(TOLERATED_BYTES);
  }

  /** Expected to fail: the rest of hostile-10 is in the README's known issues. */
  @ParameterizedTest
  @ValueSource(strings = {"labels", "doubledFormatter", "currencySymbol"})
  void knownIssueALongTextIsMadeBeforeItIsCharged(String workflow) {
    long bytes = bytesAllocatedBy(workflow);

    assertThatThrownBy(() -> assertThat(bytes).isLessThan(TOLERATED_BYTES))
        .isInstanceOf(AssertionError.class);
  }

  private static long bytesAllocatedBy(String workflow) {
    Limits usual = Limits.DEFAULT;
    OneWorker worker = new OneWorker(TEXTS, Map.of());
    worker.limits =
        new Limits(
            usual.calls(), usual.depth(), usual.loopTurns(), LIMIT_BYTES, usual.valueBytes());
    worker.run(workflow, "[]"); // The first run also loads classes.

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    String reply = worker.run(workflow, "[]");
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(reply).as("no other abort").matches("\\d+|.*LimitExceeded.*");
    return bytes;
  }
}
