package baton.engine.async.host;

import baton.engine.run.ValueSlot;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A heuristic: learns the classes whose objects a host misses soon after sending them home, such as
 * the resting orders of a book, so that it keeps such luggage.
 */
final class Keeping {
  private static final int REMEMBERED_COUNT = 1 << 14;

  /**
   * A class is kept if one object in this many comes back. A miss costs that much more than keeping
   * one.
   */
  private static final int RETURNS_FOR_A_MISS = 20;

  /** Fewer misses in a period may be chance. */
  private static final int MIN_MISSES = 8;

  /**
   * The hashes of objects that have lately gone home. A later one may take an earlier one's place.
   */
  private final int[] gone = new int[REMEMBERED_COUNT];

  // By class.
  private final long[] doneCounts;
  private final long[] missCounts;

  Keeping(int typeCount) {
    doneCounts = new long[typeCount];
    missCounts = new long[typeCount];
  }

  /** The request that brought or fetched the object has ended. Returns whether to keep it. */
  boolean keeps(ValueSlot slot) {
    int type = slot.type.number();
    int hash = hashOf(slot);
    gone[hash & (REMEMBERED_COUNT - 1)] = hash;
    return missCounts[type] >= MIN_MISSES + doneCounts[type]++ / RETURNS_FOR_A_MISS;
  }

  void missed(ValueSlot slot) {
    int hash = hashOf(slot);
    if (gone[hash & (REMEMBERED_COUNT - 1)] == hash) {
      spared(slot);
    }
  }

  /** It would have been missed, had it not been kept. */
  void spared(ValueSlot slot) {
    missCounts[slot.type.number()]++;
  }

  void endPeriod() {
    for (int type = 0; type < doneCounts.length; type++) {
      doneCounts[type] /= 2;
      missCounts[type] /= 2;
    }
  }

  private static int hashOf(ValueSlot slot) {
    return HashCommon.mix(slot.key.hashCode() + slot.type.number());
  }
}
