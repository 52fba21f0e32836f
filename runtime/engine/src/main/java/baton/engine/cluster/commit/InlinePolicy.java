package baton.engine.cluster.commit;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Payload;

/**
 * A heuristic: whether small batches go inside manifests. That saves each reply an append, but one
 * manifest is in flight at a time, which bounds the cluster's rate. So once manifests are nearly
 * full, workers append all their batches themselves, until the input has fallen to what manifests
 * carry with ease. Its gain is in journal page 257.
 */
public final class InlinePolicy {
  static final long PERIOD_NANOS = 100_000_000;
  static final long EASY_BYTES_PER_SECOND = 11 << 20;
  private static final int EASY_PERIODS = 3;

  /** A manifest with this many of the largest inline batches counts as nearly full. */
  private static final int CROWDING_BATCHES = 9;

  private final long crowdedBytes;
  private boolean allowsInline = true;
  private long easyPeriodCount;

  // Of the present period.
  private long startNanos;
  private long manifestCount;
  private long inlineBytes;
  private long appendedBytes;

  public InlinePolicy(int maxInlineBytes, long nowNanos) {
    crowdedBytes =
        Math.min((long) CROWDING_BATCHES * maxInlineBytes, CommitQueue.MAX_MANIFEST_BYTES * 2 / 3);
    startNanos = nowNanos;
  }

  public boolean allowsInline() {
    return allowsInline;
  }

  /** Returns whether that has changed {@link #allowsInline}. */
  public boolean committed(Manifest manifest, long nowNanos) {
    manifestCount++;
    for (Manifest.Listed batch : manifest.batches()) {
      for (Payload part : batch.parts()) {
        switch (part) {
          case Payload.InlinePayload inline -> inlineBytes += inline.bytes().length;
          case BlobRef blobRef -> appendedBytes += blobRef.length();
        }
      }
    }
    if (nowNanos - startNanos < PERIOD_NANOS) {
      return false;
    }
    boolean allowed = allowsInline;
    long bytes = inlineBytes + appendedBytes;
    // Manifests without input are quicker, so their number alone would promise too much.
    boolean isEasy =
        1e9 * bytes / (nowNanos - startNanos) < EASY_BYTES_PER_SECOND
            && 3 * bytes <= 2 * manifestCount * crowdedBytes;
    easyPeriodCount = isEasy ? easyPeriodCount + 1 : 0;
    allowsInline =
        allowed ? inlineBytes <= manifestCount * crowdedBytes : easyPeriodCount >= EASY_PERIODS;
    startNanos = nowNanos;
    manifestCount = 0;
    inlineBytes = 0;
    appendedBytes = 0;
    return allowsInline != allowed;
  }
}
