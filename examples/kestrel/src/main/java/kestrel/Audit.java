package kestrel;

import baton.Entity;
import baton.Workflow;
import java.util.List;
import java.util.Optional;

/**
 * Reads the marketplace back in bulk. Seats and orders come back as sums of fingerprints, which a
 * client can compare with its receipts without fetching millions of them.
 */
public final class Audit {
  /** How many things were found, and the sum of their fingerprints. */
  public record Tally(long count, long fingerprint) {
    Tally and(long another) {
      return new Tally(count + 1, fingerprint + another);
    }
  }

  public record Orders(Tally all, Tally cancelled) {}

  private Audit() {}

  @Workflow
  public static long[] balances(List<String> walletIds) {
    long[] cents = new long[walletIds.size()];
    for (int i = 0; i < cents.length; i++) {
      cents[i] = Entity.get(Wallet.class, walletIds.get(i)).balance();
    }
    return cents;
  }

  /** Tallies the held seats of some sections, each with the order that its section names. */
  @Workflow
  public static Tally seats(String eventId, int from, int to) {
    long count = 0;
    long fingerprint = 0;
    for (int section = from; section < to; section++) {
      List<String> holders = Entity.get(Section.class, Section.keyOf(eventId, section)).holders();
      for (int seat = 0; seat < holders.size(); seat++) {
        if (holders.get(seat) != null) {
          count++;
          fingerprint += fingerprint(holders.get(seat), eventId, section, seat);
        }
      }
    }
    return new Tally(count, fingerprint);
  }

  /** Tallies those of the orders that exist, each with the seats that it names. */
  @Workflow
  public static Orders orders(List<String> orderIds) {
    Tally all = new Tally(0, 0);
    Tally cancelled = new Tally(0, 0);
    for (String orderId : orderIds) {
      Optional<Order> order = Entity.find(Order.class, orderId);
      if (order.isPresent()) {
        Order.View view = order.get().view();
        long fingerprint = fingerprint(orderId, view);
        all = all.and(fingerprint);
        cancelled = view.cancelled() ? cancelled.and(fingerprint) : cancelled;
      }
    }
    return new Orders(all, cancelled);
  }

  private static long fingerprint(String orderId, Order.View order) {
    long sum = 0;
    for (Hold hold : order.holds()) {
      for (int seat : hold.seats()) {
        sum += fingerprint(orderId, order.event().key(), hold.section(), seat);
      }
    }
    return sum;
  }

  private static long fingerprint(String orderId, String eventId, int section, int seat) {
    long mixed = orderId.hashCode() * 0x9E3779B97F4A7C15L + eventId.hashCode();
    mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L + section * Section.SEATS + seat;
    mixed = (mixed ^ mixed >>> 32) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }
}
