package baton.engine.run;

import baton.engine.batch.WriteDigest;
import baton.steps.Runner;
import java.util.Arrays;

/**
 * Which entries of the undo log one call has made in each entity. Those say what it has added to
 * the entity's hash, at a cost that does not depend on the entity's size.
 */
public final class WriteRanges {
  static final int NONE = -1;

  // Each range is a slot, two savepoints, and the number of that slot's range before it.
  private static final int FROM = 0;
  private static final int TO = 1;
  private static final int EARLIER = 2;
  private static final int WIDTH = 3;

  private final StepExecutor executor;
  private ValueSlot[] slots = new ValueSlot[16];
  private int[] ranges = new int[WIDTH * slots.length];
  private int[] savepoints = new int[2 * slots.length];
  private int count;

  public WriteRanges(StepExecutor executor) {
    this.executor = executor;
  }

  /** See {@link StepExecutor.Scope#wrote}. Returns whether it is the slot's first range. */
  public boolean add(ValueSlot slot, int fromSavepoint, int toSavepoint) {
    if (count == slots.length) {
      slots = Arrays.copyOf(slots, 2 * count);
      ranges = Arrays.copyOf(ranges, WIDTH * slots.length);
      savepoints = new int[2 * slots.length];
    }
    slots[count] = slot;
    ranges[WIDTH * count + FROM] = fromSavepoint;
    ranges[WIDTH * count + TO] = toSavepoint;
    ranges[WIDTH * count + EARLIER] = slot.lastRange;
    boolean isFirst = slot.lastRange == NONE;
    slot.lastRange = count++;
    return isFirst;
  }

  /**
   * What the call has added to the entity's hash, or {@link Runner#UNKNOWN_CHANGE} if that takes an
   * {@link EntityChange}. The call must have committed, and the undo log must still have it.
   */
  public long changeOf(ValueSlot slot, WriteDigest kind) {
    if (kind != WriteDigest.OF_TERMS || slot.entity == null || slot.isKnownAbsent()) {
      return Runner.UNKNOWN_CHANGE;
    }
    int length = 0;
    for (int range = slot.lastRange; range != NONE; range = ranges[WIDTH * range + EARLIER]) {
      length += 2;
    }
    int at = length;
    for (int range = slot.lastRange; range != NONE; range = ranges[WIDTH * range + EARLIER]) {
      savepoints[--at] = ranges[WIDTH * range + TO];
      savepoints[--at] = ranges[WIDTH * range + FROM];
    }
    return executor.changeOfContentHash(slot, savepoints, length);
  }

  /** Call it whenever the undo log is cleared, and before a slot passes to another thread. */
  public void clear() {
    for (int i = 0; i < count; i++) {
      slots[i].lastRange = NONE;
      slots[i] = null;
    }
    count = 0;
  }
}
