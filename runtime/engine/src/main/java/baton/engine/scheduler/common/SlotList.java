package baton.engine.scheduler.common;

import baton.abi.EntityType;
import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.KeyTypes;
import java.util.ArrayList;
import java.util.List;

/**
 * One request's slots, in the order that they were added. Most requests have a few, which a scan
 * finds sooner than a hash would. A long list gets a table.
 */
public final class SlotList<S extends ValueSlot> {
  private static final int MAX_SCANNED = 12;

  private final ArrayList<S> slots = new ArrayList<>(6);
  private SlotTable<S> table;

  /** The set of the slots' classes, which ends most fruitless searches at once. */
  private long classes;

  /** Returns null if there is none. */
  public S find(EntityType type, String key) {
    if ((classes & KeyTypes.bitOf(type)) == 0) {
      return null;
    } else if (table != null) {
      return table.find(type, key);
    }
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).hasName(type, key)) {
        return slots.get(i);
      }
    }
    return null;
  }

  public S add(S slot) {
    slots.add(slot);
    classes |= KeyTypes.bitOf(slot.type);
    if (table != null) {
      table.add(slot);
    } else if (slots.size() > MAX_SCANNED) {
      table = new SlotTable<>();
      slots.forEach(table::add);
    }
    return slot;
  }

  /** The caller must not change it. */
  public List<S> inOrder() {
    return slots;
  }

  public void clear() {
    slots.clear();
    classes = 0;
    table = null;
  }
}
