package grocer;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import town.Edition;

public class Shopper extends Entity {
  static class Broke extends Exception {
    Broke(String message) {
      super(message);
    }
  }

  private long cents;
  private long digest;
  private final List<Product> wishes = new ArrayList<>();

  Shopper(String key, long cents) {
    super(key);
    this.cents = cents;
  }

  void charge(long amount) throws Broke {
    digest = Edition.fold(digest, amount);
    if (cents < amount) {
      throw new Broke(key() + " lacks " + (amount - cents));
    }
    cents -= amount;
  }

  @Workflow
  public long credit(long amount) {
    return cents += amount;
  }

  List<Product> wishes() {
    return wishes;
  }

  @Workflow
  public int wish(Product product) {
    if (wishes.size() == 5) {
      wishes.remove(0);
    }
    wishes.add(product);
    return wishes.size();
  }

  /** Walks its own list across remote calls, and removes from it on the way. */
  @Workflow
  public Edition.Stamped dropDearerThan(long limit) {
    for (Iterator<Product> each = wishes.iterator(); each.hasNext(); ) {
      Product product = each.next();
      if (product.cents > limit) {
        each.remove();
        product.shelf().putBack(1);
      }
    }
    return Edition.stamp(wishes.size());
  }

  @Workflow
  public String show() {
    return cents + " " + digest + " " + wishes;
  }
}
