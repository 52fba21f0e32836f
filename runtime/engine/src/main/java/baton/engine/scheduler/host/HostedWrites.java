package baton.engine.scheduler.host;

import baton.engine.batch.WriteDigest;
import baton.engine.run.EntityChange;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.BatchInput;
import java.util.ArrayList;
import java.util.List;

/** What the calls of one {@link HostBatch} wrote, for its digest. */
final class HostedWrites {
  private final List<EntityChange> changes = new ArrayList<>();

  /** The residents whose changes may not have ended. The encoder ends those of luggage. */
  private final List<HostedSlot> residents = new ArrayList<>();

  /** The names of the entities that the digest leaves out, or null if there are none. */
  private SlotTable<ValueSlot> undigested;

  /** Call it before the write is kept. */
  void beginChange(HostedSlot slot, WriteDigest kind) {
    changes.add(new EntityChange(slot, kind));
    if (slot.access != HostedSlot.Access.LUGGAGE) {
      residents.add(slot);
    }
  }

  /** It holds for the whole batch, even for earlier calls that had the entity as luggage. */
  void leaveOut(HostedSlot slot) {
    undigested = undigested == null ? new SlotTable<>() : undigested;
    var _ = undigested.findOrAdd(slot.type, slot.key, ValueSlot::new);
  }

  /** Call it before the host runs a call of any other batch. */
  void endResidentChanges(StepExecutor executor) {
    residents.forEach(executor::endChange);
    residents.clear();
  }

  /** Call it once the luggage has gone home. */
  void addTo(BatchInput input) {
    for (EntityChange change : changes) {
      if (undigested == null || undigested.find(change.type(), change.key()) == null) {
        input.addWrites(change.digest());
      }
    }
    if (undigested != null) {
      undigested.inOrder().forEach(name -> input.addUndigested(name.type, name.key));
    }
  }
}
