package baton.engine.scheduler.host;

import baton.engine.batch.WriteDigest;
import baton.engine.run.EntityChange;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.BatchInput;
import baton.engine.scheduler.common.SlotList;
import java.util.ArrayList;
import java.util.List;

/** What the calls of one {@link HostBatch} wrote, for its digest. */
final class HostedWrites {
  private final List<EntityChange> changes = new ArrayList<>();

  /** The residents whose changes may not have ended. The encoder ends those of luggage. */
  private final List<HostedSlot> residents = new ArrayList<>();

  /** The names of the entities that the digest leaves out, which are of few classes. */
  private final SlotList<ValueSlot> undigested = new SlotList<>();

  /** Call it before the write is kept. */
  void beginChange(HostedSlot slot, WriteDigest kind) {
    changes.add(new EntityChange(slot, kind));
    if (slot.access != HostedSlot.Access.LUGGAGE) {
      residents.add(slot);
    }
  }

  /** It holds for the whole batch, even for earlier calls that had the entity as luggage. */
  void leaveOut(HostedSlot slot) {
    if (undigested.find(slot.type, slot.key) == null) {
      undigested.add(new ValueSlot(slot.type, slot.key));
    }
  }

  /** Call it before the host runs a call of any other batch. */
  void endResidentChanges(StepExecutor executor) {
    residents.forEach(executor::endChange);
    residents.clear();
  }

  /** Call it once the luggage has gone home. */
  void addTo(BatchInput input) {
    for (EntityChange change : changes) {
      if (undigested.find(change.type(), change.key()) == null) {
        input.addWrites(change.digest());
      }
    }
    undigested.inOrder().forEach(name -> input.addUndigested(name.type, name.key));
  }
}
