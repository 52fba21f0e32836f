package grocer;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;
import town.Edition;

public class Shelf extends Entity {
  private int stock = 300;
  private long digest;
  private Object label;
  private final List<Object> notes = new ArrayList<>();
  private final List<Product> newest = new ArrayList<>();

  Shelf(String key) {
    super(key);
  }

  void announce(Product product) {
    digest = Edition.fold(digest, product.cents());
    if (newest.size() == 3) {
      newest.remove(0);
    }
    newest.add(product);
  }

  List<Product> newest() {
    return newest;
  }

  int take(int count) {
    if (stock < count) {
      throw new IllegalStateException(key() + " has only " + stock);
    }
    digest = Edition.fold(digest, count);
    return stock -= count;
  }

  @Workflow
  public Edition.Stamped putBack(int count) {
    digest = Edition.fold(digest, -count);
    return Edition.stamp(stock += count);
  }

  /** Puts an iterator where it cannot be stored, and then keeps it, throws or mends it. */
  @Workflow
  public int label(String ending, boolean inList) {
    Object unstorable = new ArrayList<>(List.of(stock++)).iterator();
    if (inList) {
      notes.add(unstorable);
    } else {
      label = unstorable;
    }
    switch (ending) {
      case "throw" -> {
        Edition.commitUnstorable();
        throw new IllegalArgumentException("smudged at " + stock);
      }
      case "mend" -> {
        notes.clear();
        label = "plain";
      }
      default -> Edition.commitUnstorable();
    }
    return stock;
  }

  @Workflow
  public String show() {
    return stock + " " + digest + " " + newest + " " + label + notes;
  }
}
