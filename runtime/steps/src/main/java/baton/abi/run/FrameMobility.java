package baton.abi.run;

import baton.abi.Cell;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.Sizes;
import java.util.List;

/**
 * Decides at run time whether a frame may travel in a message, or must park. A frame's generated
 * {@code canTravel} asks it about each of its live values. A value is admitted if it is small, and
 * a copy of it would be as good as the original.
 */
public final class FrameMobility {
  /**
   * The most bytes that the frames of one message may take. Those beyond it park. Setting the
   * property to zero parks every frame, which is how the gain from travelling is measured.
   */
  static final int MAX_BYTES = Integer.getInteger("baton.travellingBytes", 512);

  private final Execution execution;

  /** The cell of the entity that the frames being judged belong to, or null. */
  Cell owner;

  FrameMobility(Execution execution) {
    this.execution = execution;
  }

  /**
   * Whether the frame's entity is of none of the classes that the frame may still call. If it is,
   * such a call might be to itself, which shares its arguments, and so the frame must stay with its
   * entity. The mask has a bit for each class's number, modulo 64.
   */
  public boolean ownerIsNoneOf(long typeMask) {
    return owner == null || (typeMask >>> owner.type.number() & 1) == 0;
  }

  /**
   * Whether the frames' entity may be over the size limit, as after a deploy or with a lower limit.
   * Its frames then stay with it. A store into a temporary array makes it be measured, and the
   * abort that follows must not depend on whether the frame has travelled.
   */
  boolean isOwnerTooLarge() {
    return owner != null
        && owner.entity instanceof CompiledEntity entity
        && entity.batonSizeBound > execution.meter.limits().valueBytes();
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
    }
    return !isLongList(value) && execution.values.canTravel(value);
  }

  /** Spares a loop from examining a long constant list at every hop. */
  private static boolean isLongList(Object value) {
    return Sizes.isImmutableList(value) && ((List<?>) value).size() >= MAX_BYTES;
  }
}
