package baton.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostingTest {
  private static final int HOLDER = 3;

  private final Hosting hosting = new Hosting(new Ignored(), 0, 128, new Tuning());

  @Test
  void theQuickestTakesALargeHuddleWhateverTheOrderOfTheBids() {
    hosting.hear(9, 500);
    hosting.hear(HOLDER, 900);
    hosting.hear(7, 500);
    assertThat(hosting.choose(HOLDER, 6_000, 5_000)).isEqualTo(7);
    assertThat(hosting.choose(HOLDER, 6_000, 5_000)).as("without new bids").isEqualTo(HOLDER);
  }

  @Test
  void aSmallHuddleOrAHeavyObjectStaysPut() {
    hosting.hear(7, 500);
    assertThat(hosting.choose(HOLDER, 100, 100)).isEqualTo(HOLDER);
    hosting.hear(7, 500);
    assertThat(hosting.choose(HOLDER, 100_000, 5_000)).isEqualTo(HOLDER);
  }

  private static final class Ignored implements Scheduler.Effects {
    @Override
    public void send(int worker, byte[] packet) {}

    @Override
    public void settled(Settlement settlement) {}
  }
}
