package grocer;

import baton.Entity;
import baton.Workflow;
import town.Edition;

public class Till extends Entity {
  long sales;
  private long cents;

  Till(String key) {
    super(key);
  }

  String ring(long amount) {
    cents += amount;
    return key() + "-" + sales++;
  }

  void payOut(long amount) {
    cents -= amount;
  }

  @Workflow
  public Edition.Stamped show() {
    return Edition.stamp(sales + " " + cents);
  }
}
