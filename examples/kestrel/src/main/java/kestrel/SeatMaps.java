package kestrel;

import baton.Entity;
import baton.Workflow;
import java.util.HashMap;
import java.util.Map;

/** What the seat map shows. It is one read, so that its counts, seats and owners agree. */
public final class SeatMaps {
  /** A seat is "." if it is free, "o" if the buyer's own order holds it, and "x" otherwise. */
  public record BuyersMap(int[] freeBySection, long centsPerSeat, String seats) {}

  private SeatMaps() {}

  /** It asks each of the section's orders for its buyer, so that a checkout pays nothing for it. */
  @Workflow(readOnly = true)
  public static BuyersMap forBuyer(String buyerId, Event event, int sectionNumber) {
    int[] freeBySection = event.freeBySection();
    Section section = Entity.get(Section.class, Section.keyOf(event.key(), sectionNumber));
    long centsPerSeat = section.seatMap().centsPerSeat();
    Map<String, Character> marks = new HashMap<>();
    char[] seats = new char[Section.SEATS];
    int seat = 0;
    for (String holder : section.holders()) {
      if (holder != null && !marks.containsKey(holder)) {
        marks.put(holder, isOrderOf(buyerId, holder) ? 'o' : 'x');
      }
      seats[seat++] = holder == null ? '.' : marks.get(holder);
    }
    return new BuyersMap(freeBySection, centsPerSeat, new String(seats));
  }

  /** A reservation holds seats too, and has no order. */
  private static boolean isOrderOf(String buyerId, String holder) {
    Order order = Entity.find(Order.class, holder).orElse(null);
    return order != null && order.view().buyer().key().equals(buyerId);
  }
}
