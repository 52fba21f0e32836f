package baton.engine.scheduler.origin;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.Loan;

/** One of the keys that a scout has found. Its own value is that of its loan, if it has one. */
final class ScoutedKey extends ValueSlot {
  /** Null until its owner has lent it, or a traveller has peeked at it. */
  Loan loan;

  /** Null unless it is busy. */
  BusyHints.Hint hint;

  /** Whether the hint was remembered, and did not come for this request. */
  boolean isRemembered;

  boolean writes;
  boolean isGuessedAbsent;

  /** Whether it was predicted to be cold, and taken without a look at the hints. */
  boolean isPresumedCold;

  /** Whether the traveller has found it, or is expected to. */
  boolean isOnTheJourney;

  boolean isAsked;

  ScoutedKey(EntityType type, String key) {
    super(type, key);
  }

  boolean isLuggage() {
    return loan != null && loan.handle() != Loan.PEEKED;
  }

  /** The best value to try, or null if a placeholder must do. */
  ValueSlot value() {
    return hasValue() ? this : hint != null && hint.hasValue() ? hint : null;
  }
}
