package baton.engine.async.wire;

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
 * @param itinerary null if it must come back to its origin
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
    byte[] luggage,
    Itinerary itinerary) {
  public static final long NO_POSITION = -1;

  private static final int[] NO_STAYS = {};
  private static final byte[] NO_LUGGAGE = {};

  public static Ticket first(
      long age, long position, long timeMillis, boolean isRead, int maxHops, Itinerary itinerary) {
    return new Ticket(
        age, position, timeMillis, isRead, false, maxHops, NO_STAYS, 0, NO_LUGGAGE, itinerary);
  }

  public boolean hasPosition() {
    return position != NO_POSITION;
  }

  public boolean mayStand() {
    return hasPosition() && !isGuessing;
  }

  public Ticket afterDeposit() {
    return withLuggage(depositedBytes + luggage.length, NO_LUGGAGE);
  }

  public Ticket withLuggage(int laterDepositedBytes, byte[] laterLuggage) {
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

  public Ticket afterHop(
      boolean guesses, int[] laterStays, byte[] laterLuggage, Itinerary laterItinerary) {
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
        laterItinerary);
  }
}
