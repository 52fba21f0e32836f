package arcade;

import baton.Entity;

final class Card extends Entity {
  static final class Empty extends Exception {
    Empty(String message) {
      super(message);
    }
  }

  private long credits;
  private int swipes;

  Card(String key, long credits) {
    super(key);
    this.credits = credits;
  }

  /** Counts the swipe even if it fails, which only an abort may undo. */
  long debit(long amount) throws Empty {
    swipes++;
    if (credits < amount) {
      throw new Empty(key() + " has " + credits + " after " + swipes + " swipes");
    }
    return credits -= amount;
  }

  void credit(long amount) {
    credits += amount;
  }

  long credits() {
    return credits;
  }

  long digest() {
    return Mix.of(credits, swipes);
  }
}
