package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart.UndigestedKey;
import baton.engine.run.EntityChange;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps the writes of replayed calls, and digests all that the log does not leave out. */
final class ReplayedWrites {
  private record Open(ValueSlot slot, EntityChange change) {}

  private final StepExecutor executor;
  private final Set<UndigestedKey> undigested;
  private final List<Open> open = new ArrayList<>();

  ReplayedWrites(StepExecutor executor, Set<UndigestedKey> undigested) {
    this.executor = executor;
    this.undigested = undigested;
  }

  /** Call it before a call of that batch may write the entity, while its value can be saved. */
  void entering(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange() && !slot.canBeginChange() && isDigested(batch, slot)) {
      var _ = executor.encode(slot);
    }
  }

  /** A call of that batch has written the entity, and committed. */
  void keep(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange() && isDigested(batch, slot)) {
      open.add(new Open(slot, new EntityChange(slot)));
    }
    slot.keepWrites();
  }

  /** Of the writes since the last time. Call it at the latest before the next batch begins. */
  long takeDigest() {
    long digest = 0;
    for (Open each : open) {
      executor.endChange(each.slot);
      digest += each.change.digest();
    }
    open.clear();
    return digest;
  }

  private boolean isDigested(Batch batch, ValueSlot slot) {
    return batch.digestsWrites()
        && !undigested.contains(
            new UndigestedKey(batch.firstPosition(), slot.type.number(), slot.key));
  }
}
