package baton.engine.schedule;

/** When to give up repairing an object, and when to stop guessing and huddle. */
public enum Policy {
  /** Always ends, but takes hundreds of rounds if errors feed back into a hot object. */
  REPAIR_ALONE,
  /**
   * Lets an object that thrashes answer in any order, and puts it right once, when all is quiet.
   * Best when the order seldom changes its answers.
   */
  REPAIR_LATE,
  /** Huddles only around objects that thrash. Best when late visits seldom change an answer. */
  REPAIR_FIRST,
  /** Guesses at the first conflict, and huddles once every guess has run to its end. */
  HUDDLE_FIRST,
  /** Like {@link #HUDDLE_FIRST}, but does not wait for the last few guesses. */
  HUDDLE_EARLY;

  private static final int REPAIR_PATIENCE_ROUNDS = 48;

  /** A guess may loop for ever on a state that never was. */
  private static final int GUESS_PATIENCE_ROUNDS = 512;

  private static final int LATE_REPAIR_RERUNS = 32;
  private static final int STRAGGLER_DIVISOR = 8;

  /** Whether it means to get by without huddles. */
  boolean isRepair() {
    return this == REPAIR_ALONE || this == REPAIR_LATE;
  }

  /** Asked when the object is about to rewind. */
  boolean turnsHot(Timeline timeline, int guessCount, int roundsSinceGuess) {
    return switch (this) {
      case REPAIR_ALONE -> false;
      case REPAIR_LATE -> guessCount == 0 && timeline.rerunCount > LATE_REPAIR_RERUNS;
      case REPAIR_FIRST, HUDDLE_FIRST, HUDDLE_EARLY ->
          (this != REPAIR_FIRST && guessCount == 0)
              || roundsSinceGuess > REPAIR_PATIENCE_ROUNDS
              || timeline.isThrashing();
    };
  }

  /** Asked in each round while any object is hot. */
  boolean endsGuess(long messageCount, long peakMessageCount, int roundsGuessing) {
    long stragglers = this == HUDDLE_EARLY ? peakMessageCount / STRAGGLER_DIVISOR : 0;
    return messageCount <= stragglers || roundsGuessing > GUESS_PATIENCE_ROUNDS;
  }
}
