package baton.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteWriter;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LargeValuesTest {
  @Test
  void aShortStoredFormMayBeOfALargeEntity() {
    assertThat(LargeValues.mayBeLarge(storedWithSize(16_000_000))).isTrue();
    assertThat(LargeValues.mayBeLarge(storedWithSize(LargeValues.MIN_BYTES))).isTrue();
    assertThat(LargeValues.mayBeLarge(storedWithSize(LargeValues.MIN_BYTES - 1))).isFalse();
    assertThat(LargeValues.mayBeLarge(storedWithSize(40))).isFalse();
  }

  @Test
  void onASmallHeapASecondReaderWaitsForTheFirst() throws Exception {
    LargeValues large = new LargeValues(512 << 20);
    FutureTask<Void> second =
        new FutureTask<>(
            () -> {
              large.new Turn().take();
              return null;
            });
    try (LargeValues.Turn first = large.new Turn()) {
      first.take();
      first.take();
      Thread thread = Thread.ofPlatform().start(second);
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      assertThat(second.isDone()).isFalse();
    }
    second.get();
  }

  private static byte[] storedWithSize(long sizeBytes) {
    ByteWriter stored = new ByteWriter();
    stored.writeUnsigned(300);
    stored.writeUnsigned(sizeBytes);
    return stored.toByteArray();
  }
}
