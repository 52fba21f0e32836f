package mutual;

import baton.Entity;
import baton.Workflow;
import town.Edition;

/** Anyone who holds money. */
public abstract class Party extends Entity {
  long cents;
  long digest;

  Party(String key, long cents) {
    super(key);
    this.cents = cents;
  }

  long receive(long amount) {
    digest = Edition.fold(digest, amount);
    return cents += amount;
  }

  void pay(Party payee, long amount) {
    if (cents < amount) {
      throw new IllegalStateException(this + " has only " + cents);
    }
    receive(-amount);
    payee.receive(amount);
  }

  @Workflow
  public String show() {
    return cents + " " + digest;
  }
}
