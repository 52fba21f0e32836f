package railway;

import baton.Entity;
import baton.Workflow;

public final class Traveller extends Entity {
  private long cents;

  Traveller(String key, long cents) {
    super(key);
    this.cents = cents;
  }

  @Workflow
  public static void open(int from, int to, long cents) {
    for (int number = from; number < to; number++) {
      new Traveller("t" + number, cents);
    }
  }

  void add(long amount) {
    if (cents + amount < 0) {
      throw new Refused("insufficient funds");
    }
    cents += amount;
  }

  @Workflow
  public long balance() {
    return cents;
  }
}
