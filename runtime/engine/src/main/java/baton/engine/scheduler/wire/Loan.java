package baton.engine.scheduler.wire;

import baton.abi.EntityType;

/**
 * An object on its way from its owner, with its two stamps. Absence is lent like any other value.
 *
 * @param handle names it to its owner for as long as it is lent, or is {@link #PEEKED}
 * @param written the position of its last write, or {@link #NO_STAMP}
 * @param used likewise of its last use
 * @param stored {@link ValueSlot#ABSENT} if it does not exist
 */
public record Loan(
    EntityType type, String key, int handle, long written, long used, byte[] stored) {
  /** In place of a handle, for a value that a traveller has read and not taken. */
  public static final int PEEKED = -1;

  /** In place of a stamp that is settled, and so has been forgotten. */
  public static final long NO_STAMP = -1;
}
