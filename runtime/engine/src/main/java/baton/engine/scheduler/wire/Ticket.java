package baton.engine.scheduler.wire;

import baton.steps.bytes.ByteSlice;

/**
 * What a traveller carries from owner to owner beside its continuation.
 *
 * @param position {@link #NO_POSITION} if the run only finds keys, and cannot stand
 * @param isGuessing whether it has passed an object that it could not have, and so cannot stand
 * @param hopsLeft it stops once this is zero
 * @param stays the shards on which it has left writes or frames
 * @param depositedBytes the luggage before this, which has been sent to its origin
 * @param luggage the encoded {@link Loan}s of all that it has read. Owners only add to them, and
 *     never decode them
 * @param itinerary null unless a worker of 0.3.1 has sent it
 */
public record Ticket(
    long age,
    long position,
    long timeMillis,
    boolean isRead,
    boolean isGuessing,
    int hopsLeft,
    int[] stays,
    int depositedBytes,
    ByteSlice luggage,
    Itinerary itinerary) {
  public static final long NO_POSITION = -1;

  static final int[] NO_STAYS = {};

  public static Ticket first(
      long age, long position, long timeMillis, boolean isRead, int maxHops) {
    return new Ticket(
        age, position, timeMillis, isRead, false, maxHops, NO_STAYS, 0, ByteSlice.EMPTY, null);
  }

  public boolean hasPosition() {
    return position != NO_POSITION;
  }

  public boolean mayStand() {
    return hasPosition() && !isGuessing;
  }

  public Ticket afterDeposit() {
    return withLuggage(depositedBytes + luggage.length(), ByteSlice.EMPTY);
  }

  public Ticket withLuggage(int laterDepositedBytes, ByteSlice laterLuggage) {
    return new Ticket(
        age,
        position,
        timeMillis,
        isRead,
        isGuessing,
        hopsLeft,
        stays,
        laterDepositedBytes,
        laterLuggage,
        itinerary);
  }

  public Ticket afterHop(boolean guesses, int[] laterStays, ByteSlice laterLuggage) {
    return new Ticket(
        age,
        position,
        timeMillis,
        isRead,
        guesses,
        hopsLeft - 1,
        laterStays,
        depositedBytes,
        laterLuggage,
        null);
  }
}
