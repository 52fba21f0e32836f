package rates;

import baton.Entity;
import baton.Workflow;

/** Takes deposits in any currency. */
public final class Purse extends Entity {
  private long cents;

  Purse(String key) {
    super(key);
  }

  @Workflow
  public static void open(int from, int to) {
    for (int number = from; number < to; number++) {
      new Purse("p" + number);
    }
  }

  @Workflow
  public long deposit(int currency, long amount) {
    return add(Entity.get(Rates.class, "today").centsFor(currency, amount));
  }

  @Workflow
  public long add(long amount) {
    return cents += amount;
  }
}
