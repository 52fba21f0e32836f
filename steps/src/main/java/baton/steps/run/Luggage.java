package baton.steps.run;

import baton.steps.Cell;
import baton.steps.codec.Sizes;
import baton.steps.journal.Marks;
import baton.steps.util.ArrayList;
import baton.steps.util.Cursor;
import java.util.Collection;
import java.util.List;

/** Judges what a frame holds, to decide whether it may travel. */
public final class Luggage {
  /**
   * The most that the frames of one message may take up. Those beyond it park. Zero parks every
   * frame, for comparing the two.
   */
  static final int MAX_BYTES = Integer.getInteger("baton.travellingBytes", 512);

  /** The longest list that a frame takes along. */
  private static final int MOST_ELEMENTS = 32;

  /** A list whose quick size bound is over this is not worth encoding to see whether it fits. */
  private static final int LOOSEST_BOUND_BYTES = 16 << 10;

  private final Execution execution;

  /** The cell of the entity that the frames being judged belong to, or null. */
  private Cell owner;

  private final List<Cursor<?>> cursors = new java.util.ArrayList<>();

  Luggage(Execution execution) {
    this.execution = execution;
  }

  /** Begins to judge the frames of that entity, or of none. */
  void begin(Cell owner) {
    this.owner = owner;
    cursors.clear();
  }

  /** The mask has the bit of each entity type that the frame may still call, modulo 64. */
  public boolean ownerIsNoneOf(long typeMask) {
    return owner == null || (typeMask >>> owner.type.number() & 1) == 0;
  }

  public boolean admits(Object value) {
    if (value == null) {
      return true;
    } else if (value instanceof String text) {
      return text.length() < MAX_BYTES;
    } else if (value instanceof Throwable exception) {
      // An exception is mutable, so it may leave only if no entity's state can refer to it.
      return owner == null
          && !execution.program.isTracing()
          && execution.values.canTravelAlone(exception);
    } else if (value instanceof Cursor<?> cursor) {
      return cursor.listIfInStep() instanceof Object list && admits(list) && isFirst(cursor);
    } else if (value.getClass() == ArrayList.class) {
      return isOwnAndSmall((ArrayList<?>) value);
    }
    return !isLongList(value) && execution.values.canTravel(value);
  }

  /** A list that no state has held and nobody shares can be reached only from these frames. */
  private boolean isOwnAndSmall(ArrayList<?> list) {
    long mark = list.batonMark();
    if (Marks.isFrozen(mark)
        || Marks.isKept(mark)
        || list.size() > MOST_ELEMENTS
        || !execution.host.prefersFewHops()) {
      return false;
    }
    long sizeBound = 0;
    for (int i = 0; i < list.size() && sizeBound < LOOSEST_BOUND_BYTES; i++) {
      sizeBound += Sizes.ofFree(list.get(i), 0);
    }
    return sizeBound < LOOSEST_BOUND_BYTES;
  }

  /** A cursor that two variables hold would arrive as two. */
  private boolean isFirst(Cursor<?> cursor) {
    return !cursors.contains(cursor) && cursors.add(cursor);
  }

  /** Spares a loop from examining a long constant list at every hop. */
  private static boolean isLongList(Object value) {
    return value.getClass().getClassLoader() == null
        && value instanceof Collection<?> collection
        && value.getClass().getName().startsWith("java.util.ImmutableCollections")
        && collection.size() >= MAX_BYTES;
  }
}
