package freight;

import baton.*;

/** Hashes every change in order, so that a lost, repeated or reordered one shows. */
public class Truck extends Entity {
  static final class Overloaded extends Exception {
    final int excess;

    Overloaded(int excess) {
      super("over by " + excess);
      this.excess = excess;
    }
  }

  private int cargo;
  long trail;

  Truck(String key) {
    super(key);
  }

  int haul(Depot depot, int weight) throws Overloaded {
    trail = trail * 31 + depot.note(weight + cargo);
    if (cargo + weight > 100) throw new Overloaded(cargo + weight - 100);
    return cargo += weight;
  }

  long unload(Depot depot) {
    int had = cargo;
    cargo = 0;
    return trail += depot.note(had);
  }

  long mark(long value) {
    return trail = trail * 33 + value + Request.time().toEpochMilli();
  }

  @Workflow
  public String show() {
    return cargo + " " + trail;
  }
}
