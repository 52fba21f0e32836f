package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.WrittenVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The residents whose owners lack their latest versions. A snapshot needs each one's last version
 * of the epoch that has ended. Those are saved a few at a time between batches, and any that a run
 * of the new epoch enters is saved first.
 */
final class UnsavedWrites {

  private final WorkLog work;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final long stepBytes;

  // Each may also have those that have been saved or returned since.
  private ArrayDeque<HostedSlot> ofThisEpoch = new ArrayDeque<>();
  private ArrayDeque<HostedSlot> ofTheLastEpoch = new ArrayDeque<>();
  private final List<HostedSlot> urgent = new ArrayList<>();

  UnsavedWrites(WorkLog work, ActorOutbox outbox, SchedulerCounters counters, long stepBytes) {
    this.work = work;
    this.outbox = outbox;
    this.counters = counters;
    this.stepBytes = stepBytes;
  }

  /** Call it before a run of that epoch may change the resident. */
  void entering(HostedSlot slot, int epoch) {
    if (slot.unsavedEpoch != HostedSlot.SAVED && slot.unsavedEpoch < epoch) {
      save(slot);
    }
  }

  /**
   * Call it before a write is noted in the slot.
   *
   * @param isUrgent whether its owner must have the write before the next batch runs
   */
  void writing(HostedSlot slot, int epoch, boolean isUrgent) {
    require(slot.access == HostedSlot.Access.EXCLUSIVE, "only its holder writes an object", slot);
    require(
        slot.unsavedEpoch == HostedSlot.SAVED || slot.unsavedEpoch == epoch,
        "a version is saved before a later epoch overwrites it",
        slot);
    if (isUrgent || slot.unsavedEpoch == HostedSlot.SAVED) {
      add(slot, isUrgent);
    }
  }

  void add(HostedSlot slot, boolean isUrgent) {
    (isUrgent ? urgent : ofThisEpoch).add(slot);
  }

  void saveUrgent() {
    urgent.forEach(this::save);
    urgent.clear();
  }

  void endEpoch() {
    require(hasSavedTheLastEpoch(), "one snapshot is under way at a time");
    ofTheLastEpoch = ofThisEpoch;
    ofThisEpoch = new ArrayDeque<>();
  }

  /** {@code epoch} is the present one. */
  void saveSomeOfTheLastEpoch(int epoch) {
    for (long bytes = 0; bytes <= stepBytes && ofTheLastEpoch.poll() instanceof HostedSlot slot; ) {
      entering(slot, epoch);
      bytes += slot.hasValue() ? slot.memoryBytes() : 0;
    }
  }

  boolean hasSavedTheLastEpoch() {
    return ofTheLastEpoch.isEmpty();
  }

  void save(HostedSlot slot) {
    if (work.takeUnsaved(slot) instanceof WrittenVersion version) {
      counters.increment(SchedulerCounter.SAVES);
      outbox.sendToOwner(slot.key, new ActorMessage.Saved(slot.handle, version));
    }
  }
}
