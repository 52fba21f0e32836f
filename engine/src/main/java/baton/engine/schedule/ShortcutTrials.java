package baton.engine.schedule;

/**
 * Decides whether to take one kind of {@link Shortcut}. Only trying shows whether its scouts find
 * everything, so it is taken for as long as it saves rounds, and tried again ever more rarely.
 */
final class ShortcutTrials {
  private static final int SHORTEST_PAUSE = 16;
  private static final int LONGEST_PAUSE = 2048;
  private static final int PAUSE_GROWTH = 4;

  /** Rounds saved long ago do not excuse losses now. */
  private static final int MOST_CREDIT_ROUNDS = 16;

  /** One odd prefix, such as that in which an object runs out, must not use up all the credit. */
  private static final int MOST_LOST_ROUNDS = 12;

  private int creditRounds;
  private int prefixesUntilTrial;
  private int lastPause;
  private int largestFailedCount;

  /** A failure says nothing about much larger prefixes, since small ones sprint. */
  boolean isDue(int transactionCount) {
    return prefixesUntilTrial == 0 || transactionCount > 2L * largestFailedCount;
  }

  boolean isPaused() {
    return prefixesUntilTrial > 0;
  }

  void skipped() {
    prefixesUntilTrial = Math.max(0, prefixesUntilTrial - 1);
  }

  /** It huddles more transactions, so saving nothing counts as losing a round. */
  void learn(int transactionCount, int savedRounds) {
    if (prefixesUntilTrial > 0) {
      prefixesUntilTrial = 0;
      lastPause = 0;
    }
    creditRounds += savedRounds > 0 ? savedRounds : Math.max(-MOST_LOST_ROUNDS, savedRounds - 1);
    if (creditRounds < 0) {
      creditRounds = 0;
      lastPause = Math.clamp((long) PAUSE_GROWTH * lastPause, SHORTEST_PAUSE, LONGEST_PAUSE);
      prefixesUntilTrial = lastPause;
      largestFailedCount = Math.max(largestFailedCount, transactionCount);
    } else if (creditRounds >= MOST_CREDIT_ROUNDS) {
      creditRounds = MOST_CREDIT_ROUNDS;
      lastPause = 0;
    }
  }
}
