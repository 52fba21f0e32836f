package baton.review.upgrade;

import java.util.Set;

/**
 * The losses that whoever deploys has agreed to. Fields are named like {@code Buyer.email}.
 *
 * @param dropped fields that are removed, and whose stored values may go with them
 * @param isEdited whether other class files may replace a jar that an earlier compiler made
 * @param droppedWaits waits, named like {@code Reservation.card}, whose runs are to be cancelled
 */
public record AcceptedLosses(Set<String> dropped, boolean isEdited, Set<String> droppedWaits) {
  public static final AcceptedLosses NONE = new AcceptedLosses(Set.of(), false);

  public AcceptedLosses(Set<String> dropped, boolean isEdited) {
    this(dropped, isEdited, Set.of());
  }

  /** Whether it has any {@code --drop} or {@code --drop-wait}. */
  public boolean dropsAnything() {
    return !dropped.isEmpty() || !droppedWaits.isEmpty();
  }

  public boolean allowsDropping(String field) {
    return dropped.contains(field);
  }
}
