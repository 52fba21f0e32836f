package grocer;

import baton.Entity;
import baton.Workflow;
import town.Edition;

/** A page of the catalogue. Odd editions make every field final; even ones can change the price. */
public class Product extends Entity {
  final String shelfKey;
  final int listedIn;
  /* odd: final */ long cents;

  Product(String key, Shelf shelf, long cents) {
    super(key);
    this.shelfKey = shelf.key();
    shelf.announce(this); // The shelf reads the price before it is set.
    this.cents = cents;
    this.listedIn = Edition.number();
  }

  long cents() {
    return cents;
  }

  Shelf shelf() {
    return Entity.get(Shelf.class, shelfKey);
  }

  @Workflow
  public Edition.Stamped show() {
    return Edition.stamp(shelfKey + " " + listedIn + " " + cents);
  }

  // even editions {
  @Workflow
  public Edition.Stamped reprice(long newCents) {
    cents = newCents;
    return show();
  }
  // }
}
