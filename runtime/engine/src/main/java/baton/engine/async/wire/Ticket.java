package baton.engine.async.wire;

/**
 * What a traveller carries from owner to owner beside its continuation.
 *
 * @param position {@link #NO_POSITION} if the run only finds keys, and cannot stand
 * @param stays the shards on which it has left writes or frames
 * @param luggage the encoded {@link Loan}s of all that it has read. Owners only add to them, and
 *     never decode them
 * @param itinerary null if it must come back to its origin
 */
public record Ticket(
    long age,
    long position,
    long timeMillis,
    boolean isRead,
    int hops,
    int[] stays,
    byte[] luggage,
    Itinerary itinerary) {
  public static final long NO_POSITION = -1;

  private static final int[] NO_STAYS = {};
  private static final byte[] NO_LUGGAGE = {};

  public static Ticket first(
      long age, long position, long timeMillis, boolean isRead, Itinerary itinerary) {
    return new Ticket(age, position, timeMillis, isRead, 0, NO_STAYS, NO_LUGGAGE, itinerary);
  }

  public boolean hasPosition() {
    return position != NO_POSITION;
  }

  public Ticket afterHop(int[] laterStays, byte[] laterLuggage, Itinerary laterItinerary) {
    return new Ticket(
        age, position, timeMillis, isRead, hops + 1, laterStays, laterLuggage, laterItinerary);
  }
}
