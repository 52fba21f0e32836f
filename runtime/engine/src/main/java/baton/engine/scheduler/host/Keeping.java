package baton.engine.scheduler.host;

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

  private static final int WAITS_FOR_A_MISS = 4;

  /** Fewer misses in a period may be chance. */
  private static final int MIN_MISSES = 8;

  /**
   * The hashes of objects that have lately gone home. A later one may take an earlier one's place.
   */
  private final int[] gone = new int[REMEMBERED_COUNT];

  // By class.
  private final long[] doneCounts;
  private final long[] missCounts;

  private boolean keepsAny;

  Keeping(int typeCount) {
    doneCounts = new long[typeCount];
    missCounts = new long[typeCount];
  }

  boolean keepsAny() {
    return keepsAny;
  }

  boolean keeps(ValueSlot slot) {
    return isWorthKeeping(slot.type.number());
  }

  /** The object has come for one request, and is now kept or goes home. */
  void decided(ValueSlot slot) {
    int hash = hashOf(slot);
    gone[hash & (REMEMBERED_COUNT - 1)] = hash;
    doneCounts[slot.type.number()]++;
  }

  void missed(ValueSlot slot) {
    int hash = hashOf(slot);
    if (gone[hash & (REMEMBERED_COUNT - 1)] == hash) {
      spared(slot);
    }
  }

  /** A request has waited for it while it was the luggage of another on this host. */
  void awaited(ValueSlot slot) {
    if (hashOf(slot) % WAITS_FOR_A_MISS == 0) {
      spared(slot);
    }
  }

  /** It would have been missed, had it not been kept. */
  void spared(ValueSlot slot) {
    missCounts[slot.type.number()]++;
    keepsAny |= keeps(slot);
  }

  void endPeriod() {
    keepsAny = false;
    for (int type = 0; type < doneCounts.length; type++) {
      doneCounts[type] /= 2;
      missCounts[type] /= 2;
      keepsAny |= isWorthKeeping(type);
    }
  }

  private boolean isWorthKeeping(int type) {
    return missCounts[type] >= MIN_MISSES + doneCounts[type] / RETURNS_FOR_A_MISS;
  }

  private static int hashOf(ValueSlot slot) {
    return HashCommon.mix(slot.key.hashCode() + slot.type.number());
  }
}
