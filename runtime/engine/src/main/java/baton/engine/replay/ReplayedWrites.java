package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart.UndigestedKey;
import baton.engine.run.EntityChange;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.run.WriteRanges;
import baton.steps.Runner;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps the writes of replayed calls, and digests all that the log does not leave out. */
final class ReplayedWrites {
  private record Open(ValueSlot slot, EntityChange change) {}

  private final StepExecutor executor;
  private final Set<UndigestedKey> undigested;
  private final WriteRanges ranges;
  private final List<Open> open = new ArrayList<>();
  private long followedDigest;

  ReplayedWrites(StepExecutor executor, Set<UndigestedKey> undigested) {
    this.executor = executor;
    this.undigested = undigested;
    ranges = new WriteRanges(executor);
  }

  /** Call it before a call of that batch may write the entity, while its value can be saved. */
  void entering(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange()
        && !slot.canBeginChange(batch.writeDigest())
        && isDigested(batch, slot)) {
      var _ = executor.encode(slot);
    }
  }

  /** See {@link StepExecutor.Scope#wrote}. Returns whether it is the call's first write there. */
  boolean wrote(ValueSlot slot, int fromSavepoint, int toSavepoint) {
    return ranges.add(slot, fromSavepoint, toSavepoint);
  }

  /** A call of that batch has written the entity, and committed. Call it once for each entity. */
  void keep(Batch batch, ValueSlot slot) {
    if (!slot.hasOpenChange() && isDigested(batch, slot)) {
      long change = ranges.changeOf(slot, batch.writeDigest());
      if (change != Runner.UNKNOWN_CHANGE) {
        followedDigest += change;
        slot.keepFollowedWrites(change);
        return;
      }
      open.add(new Open(slot, new EntityChange(slot, batch.writeDigest())));
    }
    slot.keepWrites();
  }

  /** Forgets the last call's entries in the undo log. */
  void endCall() {
    executor.undo().clear();
    ranges.clear();
  }

  /** Of the writes since the last time. Call it at the latest before the next batch begins. */
  long takeDigest() {
    long digest = followedDigest;
    followedDigest = 0;
    for (Open each : open) {
      executor.endChange(each.slot);
      digest += each.change.digest();
    }
    open.clear();
    return digest;
  }

  private boolean isDigested(Batch batch, ValueSlot slot) {
    return batch.digestsWrites()
        && (undigested.isEmpty()
            || !undigested.contains(
                new UndigestedKey(batch.firstPosition(), slot.type.number(), slot.key)));
  }
}
