package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart.UndigestedKey;
import baton.engine.batch.WriteDigest;
import baton.engine.run.EntityChange;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps the writes of replayed calls, and digests all that the log does not leave out. */
final class ReplayedWrites {
  private record Open(ValueSlot slot, EntityChange change) {}

  /**
   * A host of 0.4.0 summed the terms of an entity of any size, by following the undo log. Walking a
   * larger one for each batch could hold up a failover for minutes.
   */
  private static final int MAX_SUMMED_BYTES = 8 << 20;

  private final StepExecutor executor;
  private final Set<UndigestedKey> undigested;
  private final List<Open> open = new ArrayList<>();
  private boolean hasSkipped;

  ReplayedWrites(StepExecutor executor, Set<UndigestedKey> undigested) {
    this.executor = executor;
    this.undigested = undigested;
  }

  /** Call it before a call of that batch may write the entity, while its value can be saved. */
  void entering(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange()
        && !slot.canBeginChange(batch.writeDigest())
        && isDigested(batch, slot)
        && !isTooLarge(batch, slot)) {
      var _ = executor.encode(slot);
    }
  }

  /** A call of that batch has written the entity, and committed. */
  void keep(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange() && isDigested(batch, slot)) {
      if (isTooLarge(batch, slot)) {
        hasSkipped = true;
      } else {
        open.add(new Open(slot, new EntityChange(slot, batch.writeDigest())));
      }
    }
    slot.keepWrites();
  }

  /** Digests the writes since the last time. Call it at the latest before the next batch begins. */
  void moveTo(BatchComparison comparison) {
    comparison.addWrites(0, hasSkipped);
    hasSkipped = false;
    for (Open each : open) {
      executor.endChange(each.slot);
      comparison.addWrites(each.change.digest(), each.change.mayHaveBeenSummedOtherwise());
    }
    open.clear();
  }

  private static boolean isTooLarge(Batch batch, ValueSlot slot) {
    return batch.writeDigest() == WriteDigest.OF_TERMS && slot.memoryBytes() > MAX_SUMMED_BYTES;
  }

  private boolean isDigested(Batch batch, ValueSlot slot) {
    return batch.digestsWrites()
        && (undigested.isEmpty()
            || !undigested.contains(
                new UndigestedKey(batch.firstPosition(), slot.type.number(), slot.key)));
  }
}
