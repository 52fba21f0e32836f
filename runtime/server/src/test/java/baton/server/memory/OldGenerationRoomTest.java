package baton.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

class OldGenerationRoomTest {
  private long usedBytes;
  private long nanos;
  private final OldGenerationRoom room =
      new OldGenerationRoom(() -> new MemoryUsage(0, usedBytes, 1_000, 1_000));

  @Test
  void itIsNearlyGoneThreePromotionsAheadAndUntilTheCollection() {
    assertThat(isNearlyGoneAt(500)).isFalse();
    assertThat(isNearlyGoneAt(600)).isFalse();
    assertThat(isNearlyGoneAt(710)).isTrue();
    assertThat(isNearlyGoneAt(710)).isTrue();
    assertThat(isNearlyGoneAt(200)).isFalse();
  }

  @Test
  void theLastTenthIsTooLittleHoweverSlowlyItFills() {
    assertThat(isNearlyGoneAt(895)).isFalse();
    assertThat(isNearlyGoneAt(901)).isTrue();
  }

  private boolean isNearlyGoneAt(long bytes) {
    usedBytes = bytes;
    nanos += 1_000_000_000;
    return room.isNearlyGone(nanos);
  }
}
