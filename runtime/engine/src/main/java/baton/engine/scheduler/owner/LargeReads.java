package baton.engine.scheduler.owner;

import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;

/**
 * The large values that an owner has lately read, and not lent yet. A traveller, a scout and a host
 * each learn of such a value's size before it is lent, and would each have it read from the store.
 */
final class LargeReads {
  private final long maxBytes;
  private final SlotTable<ValueSlot> values = new SlotTable<>();
  private long bytes;

  LargeReads(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The value must be the latest. */
  void put(ValueSlot name, byte[] stored) {
    take(name);
    if (bytes + stored.length > maxBytes) {
      values.clear();
      bytes = 0;
    }
    values.add(new ValueSlot(name.type, name.key, stored));
    bytes += stored.length;
  }

  /** Returns null if it has none. */
  byte[] take(ValueSlot name) {
    ValueSlot known = values.size() == 0 ? null : values.remove(name.type, name.key);
    bytes -= known == null ? 0 : known.sizeBytes();
    return known == null ? null : known.storedOrNull();
  }
}
