package baton.engine.cluster.commit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;
import baton.steps.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class InlinePolicyTest {
  private final InlinePolicy policy = new InlinePolicy(32 << 10, 0);
  private long manifestNanos = InlinePolicy.PERIOD_NANOS / 5;
  private long nowNanos;

  @Test
  void oneFullManifestChangesNothing() {
    assertThat(changesAfter(1, inline(CommitQueue.MAX_MANIFEST_BYTES))).isZero();
    assertThat(changesAfter(50, inline(150_000))).isZero();
  }

  @Test
  void fullManifestsEndInliningUntilTheInputFalls() {
    assertThat(changesAfter(5, inline(400_000))).isOne();
    assertThat(changesAfter(50, appended(400_000))).isZero();
    assertThat(policy.allowsInline()).isFalse();

    assertThat(changesAfter(50, appended(150_000))).isOne();
    assertThat(policy.allowsInline()).isTrue();
  }

  @Test
  void aSlowLogIsNotGivenTheInputBackThatFilledItsManifests() {
    manifestNanos = InlinePolicy.PERIOD_NANOS;

    assertThat(changesAfter(1, inline(400_000))).isOne();
    assertThat(changesAfter(50, appended(700_000))).isZero();
  }

  private static Payload inline(int bytes) {
    return new Payload.InlinePayload(new byte[bytes]);
  }

  private static Payload appended(int bytes) {
    return new BlobRef(0, List.of(0L), bytes, 0);
  }

  private int changesAfter(int manifestCount, Payload part) {
    Batch batch = new Batch(0, 0, 0, 0, Limits.DEFAULT);
    Manifest manifest =
        new Manifest(List.of(Manifest.Listed.of(batch, 1, List.of(part), 0, 0)), 0, 0, batch);
    int changeCount = 0;
    for (int i = 0; i < manifestCount; i++) {
      nowNanos += manifestNanos;
      changeCount += policy.committed(manifest, nowNanos) ? 1 : 0;
    }
    return changeCount;
  }
}
