package ferry;

import baton.Entity;

final class Ticket extends Entity {
  private final Deck deck;
  private final int bay;
  private boolean returned;

  Ticket(String key, Deck deck, int bay, Driver driver) {
    super(key);
    this.deck = deck;
    this.bay = bay;
    driver.hold(this);
  }

  void giveBack() {
    returned = true;
    deck.vacate(bay);
  }

  String describe() {
    return key() + " " + deck + " " + bay + " " + returned;
  }
}
