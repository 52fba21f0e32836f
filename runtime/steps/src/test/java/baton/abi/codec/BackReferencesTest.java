package baton.abi.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackReferencesTest {
  private int comparisonCount;

  /** Stands for a string of megabytes, which takes as long to compare. */
  private final class LongText {
    @Override
    public boolean equals(Object other) {
      comparisonCount++;
      return other instanceof LongText;
    }

    @Override
    public int hashCode() {
      return 1;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aRunOfReferencesToAnEqualTextIsComparedOnce(int otherCount) {
    BackReferences references = new BackReferences();
    for (int i = 0; i < otherCount; i++) {
      assertThat(references.numberOf("text " + i, true, i)).isEqualTo(BackReferences.NEW);
    }
    assertThat(references.numberOf(new LongText(), true, 100)).isEqualTo(BackReferences.NEW);

    LongText twin = new LongText();
    for (int i = 0; i < 1_000; i++) {
      assertThat(references.numberOf(twin, true, 101)).isEqualTo(100);
    }

    assertThat(comparisonCount).isOne();
  }
}
