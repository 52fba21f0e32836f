package baton.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrefixSizerTest {
  private static final int BATCH = 8_000;
  private static final double ROUNDS_WORK = 10_000;
  private static final Labour HEAVY = new Labour(700_000, 640_000);
  private static final Labour LIGHT = new Labour(60_000, 5_000);

  private final PrefixSizer sizer = newSizer();

  @Test
  void oneHeavyAftermathChangesNothing() {
    learn(HEAVY);
    learn(LIGHT);
    learn(HEAVY);
    assertThat(sizer.nextCount(BATCH)).isEqualTo(BATCH);
  }

  @Test
  void twoInARowShrinkThePrefixUntilTheTrafficIsLightAgain() {
    learn(HEAVY);
    learn(HEAVY);
    assertThat(sizer.nextCount(BATCH)).isEqualTo(1_000);
    for (int i = 0; i < 20; i++) {
      learn(LIGHT);
    }
    assertThat(sizer.nextCount(BATCH)).isEqualTo(BATCH);
  }

  @Test
  void anAftermathThatCostsLessThanTheRoundsIsBorne() {
    for (int i = 0; i < 3; i++) {
      sizer.learn(BATCH, false, HEAVY, HEAVY.total());
    }
    assertThat(sizer.nextCount(BATCH)).isEqualTo(BATCH);
  }

  @Test
  void theNextGenerationStartsSmallToo() {
    learn(HEAVY);
    learn(HEAVY);
    PrefixSizer next = newSizer();
    next.resume(sizer.lesson());
    assertThat(next.nextCount(BATCH)).isEqualTo(1_000);
  }

  private void learn(Labour labour) {
    sizer.learn(sizer.nextCount(BATCH), false, labour, ROUNDS_WORK);
  }

  private static PrefixSizer newSizer() {
    return new PrefixSizer(1 << 22, 256, 8);
  }
}
