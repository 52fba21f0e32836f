package baton.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

class HeapPressureTest {
  private static final long SECOND = 1_000_000_000;

  private long liveBytes;
  private final HeapPressure pressure =
      new HeapPressure(() -> new MemoryUsage(0, liveBytes, 100, 100));

  @Test
  void itFollowsEachCollection() {
    liveBytes = 95;
    assertThat(pressure.isNearlyFull(0)).isTrue();
    liveBytes = 60;
    assertThat(pressure.isNearlyFull(SECOND)).isFalse();
  }

  @Test
  void anOldCountIsNotBelieved() {
    liveBytes = 95;
    assertThat(pressure.isNearlyFull(0)).isTrue();
    assertThat(pressure.isNearlyFull(SECOND)).isTrue();
    assertThat(pressure.isNearlyFull(3 * SECOND)).isFalse();
  }

  @Test
  void thisJvmHasRoom() {
    assertThat(HeapPressure.ofThisJvm().isNearlyFull(0)).isFalse();
  }
}
