package baton.engine.schedule.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostSelectorTest {
  private static final long SMALL = 8 << 20;
  private static final long LARGE = 256 << 20;

  private final HostSelector hostSelector = new HostSelector(3);

  @Test
  void aHuddleMovesOnlyToAClearlyQuickerWorker() {
    hostSelector.add(0, 1_000, LARGE);
    hostSelector.add(1, 900, LARGE);
    assertThat(hostSelector.choose(0, 5_000, _ -> true)).isEqualTo(0);

    hostSelector.add(2, 600, LARGE);
    assertThat(hostSelector.choose(0, 5_000, _ -> true)).isEqualTo(2);
    assertThat(hostSelector.choose(2, 5_000, _ -> true)).isEqualTo(2);
    assertThat(hostSelector.choose(0, 5_000, worker -> worker != 2)).isEqualTo(0);
  }

  @Test
  void aWorkerOfUnknownSpeedNeitherGainsNorLosesIt() {
    hostSelector.add(0, 0, LARGE);
    hostSelector.add(1, 1_000, LARGE);

    assertThat(hostSelector.choose(0, 5_000, _ -> true)).isEqualTo(0);
    assertThat(hostSelector.choose(1, 5_000, _ -> true)).isEqualTo(1);
  }

  @Test
  void roomComesBeforeSpeedOnceItIsScarce() {
    hostSelector.add(0, 500, SMALL);
    hostSelector.add(1, 1_000, LARGE);

    assertThat(hostSelector.choose(0, 300, _ -> true)).isEqualTo(0);
    assertThat(hostSelector.choose(0, 5_000, _ -> true)).isEqualTo(1);
    assertThat(hostSelector.choose(1, 5_000, _ -> true)).isEqualTo(1);
  }
}
