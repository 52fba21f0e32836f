package baton.benchmarks.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/**
 * The figures of the compiler's benchmarks that are counted, and so are the same on any machine.
 */
class CompiledSizesTest {
  private final MessageSizes sizes = new MessageSizes();

  @Test
  void noMessageOfACheckoutIsOver256Bytes() {
    assertThat(sizes.checkouts().values())
        .allSatisfy(bytes -> assertThat(bytes.getMax()).isBetween(36, 256));
  }

  @Test
  void aLoopsMessagesDoNotGrowWithItsList() {
    IntSummaryStatistics thousand = sizes.loopThatBuildsAList(1_000);
    int counterBytes = 8;
    assertThat(thousand.getCount()).isGreaterThanOrEqualTo(1_000);
    assertThat(thousand.getMax())
        .isLessThanOrEqualTo(sizes.loopThatBuildsAList(3).getMax() + counterBytes);
  }

  @Test
  void aHoldJournalsAsLittleOnAHugeEventAsOnASmallOne() {
    assertThat(entriesOfAHold(36_000)).isPositive().isEqualTo(entriesOfAHold(40));
  }

  private static int entriesOfAHold(int sections) {
    UndoBenchmark benchmark = new UndoBenchmark();
    benchmark.sections = sections;
    benchmark.openTheEvent();
    return benchmark.holdAndUndo();
  }
}
