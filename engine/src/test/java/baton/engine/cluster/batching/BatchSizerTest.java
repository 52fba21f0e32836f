package baton.engine.cluster.batching;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Settings;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private final BatchSizer sizer = new BatchSizer(searching(), 4);

  @Test
  void growsWhileRoundsAreTheCost() {
    assertThat(meanSizeUnderBacklog(size -> 150_000_000L + 1_000L * size)).isGreaterThan(20_000);
  }

  @Test
  void staysNearTheBestSizeWhenLargeBatchesConflict() {
    assertThat(meanSizeUnderBacklog(size -> 4_000_000L + 10_000L * size + (long) size * size))
        .isBetween(1_000L, 4_000L);
  }

  @Test
  void takesEverythingWhileBatchesKeepUp() {
    assertThat(sizer.take(700, 0)).isEqualTo(700);
  }

  @Test
  void forgetsALargeLimitOnceTheBacklogIsGone() {
    meanSizeUnderBacklog(size -> 150_000_000L + 1_000L * size);
    for (int batch = 0; batch < 100; batch++) {
      sizer.take(100, 0);
    }
    assertThat(sizer.take(Integer.MAX_VALUE, 0)).isEqualTo(2_048);
  }

  private static Settings searching() {
    Settings settings = new Settings();
    settings.minBatchLimit = 512;
    return settings;
  }

  private long meanSizeUnderBacklog(IntToLongFunction nanosForSize) {
    long nanos = 0;
    long total = 0;
    for (int batch = 0; batch < 1_000; batch++) {
      int size = sizer.take(Integer.MAX_VALUE, nanos);
      nanos += nanosForSize.applyAsLong(size);
      total += size;
    }
    return total / 1_000;
  }
}
