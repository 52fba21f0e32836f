package kestrel;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Fills the marketplace. */
public final class Setup {
  private Setup() {}

  /** Opens a buyer with one wallet for each balance. */
  @Workflow
  public static void buyer(String id, List<Long> balances, int ticketLimit) {
    List<Wallet> wallets = new ArrayList<>();
    for (long cents : balances) {
      wallets.add(new Wallet(id + "." + wallets.size(), cents));
    }
    new Buyer(id, wallets, ticketLimit);
  }

  /**
   * Opens an event and its promoter's wallet. Call {@link #sections} for all of its sections next.
   */
  @Workflow
  public static void event(String id, int sections) {
    new Wallet(id + ".promoter", 0);
    new Event(id, sections);
  }

  /** Opens sections {@code from} up to but not including {@code to}, at $50 to $140 a seat. */
  @Workflow
  public static void sections(String eventId, int from, int to) {
    Wallet promoter = Entity.get(Wallet.class, eventId + ".promoter");
    for (int number = from; number < to; number++) {
      new Section(Section.keyOf(eventId, number), number, 14_000 - 1_000 * (number % 10), promoter);
    }
  }
}
