package baton.engine.schedule;

import baton.engine.grid.Tally;

/** What any one worker can tell all the others in a round's tally. */
enum Alarm {
  /** An object is guessing, so the prefix cannot settle without a huddle. */
  HOT,
  /** An object was written although copies of it were lent. */
  SPOILED,
  OVERFULL,
  /** A sprint left visits to run in the next round. */
  UNFINISHED,
  /** A transaction came to an object that it had not met, and that a huddle would need. */
  FOUND,
  /** Some replies cannot be given until the outcomes have arrived. */
  WAITING;

  /** Whether any says that there is work left. */
  static boolean isAnyPending(int alarmBits) {
    return (alarmBits & ~FOUND.bitIf(true) & ~WAITING.bitIf(true)) != 0;
  }

  int bitIf(boolean isRaised) {
    return isRaised ? 1 << ordinal() : 0;
  }

  boolean isRaisedIn(Tally tally) {
    return (tally.alarmBits() & bitIf(true)) != 0;
  }
}
