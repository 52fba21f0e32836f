package baton.abi.codec;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.journal.Journal;
import baton.abi.journal.Restorable;
import baton.abi.journal.Tracked;

/**
 * What the application's entity classes extend once compiled. Any instance is a reference to the
 * entity with its class and key. Only the one in the {@link Cell} has the state, and the others are
 * stubs.
 */
public abstract class CompiledEntity extends Entity implements Tracked, Encodable {
  /** A size bound that is over every limit. */
  public static final long UNKNOWN_SIZE = 1L << 40;

  /** More than the fields of a new entity count for, before anything is stored in them. */
  private static final int NEW_SIZE_BOUND = 1024;

  /** The number of the concrete class's {@link EntityType}. */
  public final transient int batonTypeNumber;

  /** The state's size in bytes is at most this. */
  public transient long batonSizeBound = NEW_SIZE_BOUND;

  /**
   * The bytes that it was decoded from, if an earlier version of the application stored them in a
   * way that this one would not, and it is not known to have changed since. Otherwise null.
   */
  public transient byte[] batonEarlierForm;

  private transient long mark;

  protected CompiledEntity(String key, int typeNumber) {
    super(key, Unregistered.INSTANCE);
    batonTypeNumber = typeNumber;
  }

  @Override
  public final long batonMark() {
    return mark;
  }

  @Override
  public final void batonMark(long mark) {
    this.mark = mark;
  }

  /**
   * Sets the bound to what was just measured. The old bound is journalled, because an undo may
   * bring back objects that the measurement did not include.
   */
  public final void lowerSizeBound(Journal journal, long measuredBytes) {
    journal.record((Restorable) (_, old, _) -> batonSizeBound = old, 0, batonSizeBound, null);
    batonSizeBound = measuredBytes;
  }
}
