package baton.engine.schedule.objects;

import baton.abi.EntityType;
import baton.engine.run.SlotTable;
import java.util.function.ObjIntConsumer;

/**
 * Looks up slots for the running batch in groups, with prefetching, so that the processor's cache
 * misses overlap instead of following each other.
 */
public final class SlotRequests {
  private static final int NAMES_IN_A_GROUP = 64;

  private final OwnedObjects owned;
  private final ObjIntConsumer<ObjectSlot> receiver;
  private final EntityType[] types = new EntityType[NAMES_IN_A_GROUP];
  private final String[] keys = new String[NAMES_IN_A_GROUP];
  private final int[] hashes = new int[NAMES_IN_A_GROUP];
  private final int[] labels = new int[NAMES_IN_A_GROUP];
  private int count;

  /** The receiver gets each slot with its label, in order, by the next {@link #flush}. */
  public SlotRequests(OwnedObjects owned, ObjIntConsumer<ObjectSlot> receiver) {
    this.owned = owned;
    this.receiver = receiver;
  }

  public void add(EntityType type, String key, int label) {
    types[count] = type;
    keys[count] = key;
    hashes[count] = SlotTable.hashOf(type, key);
    labels[count] = label;
    if (++count == NAMES_IN_A_GROUP) {
      flush();
    }
  }

  public void flush() {
    owned.prefetch(hashes, count);
    for (int i = 0; i < count; i++) {
      receiver.accept(owned.slot(types[i], keys[i], hashes[i]), labels[i]);
    }
    count = 0;
  }
}
