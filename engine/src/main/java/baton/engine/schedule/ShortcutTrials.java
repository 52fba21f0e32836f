package baton.engine.schedule;

/**
 * Decides whether to take one kind of {@link Shortcut}. Only trying shows whether its scouts find
 * everything, so it is taken for as long as it saves rounds, and tried again ever more rarely.
 */
final class ShortcutTrials {
  private static final int SHORTEST_PAUSE = 16;
  private static final int LONGEST_PAUSE = 8192;
  private static final int PAUSE_GROWTH = 16;

  /** Rounds saved long ago do not excuse losses now. */
  private static final int MOST_CREDIT_ROUNDS = 16;

  private int creditRounds;
  private int prefixesUntilTrial;
  private int lastPause;

  boolean isDue() {
    return prefixesUntilTrial == 0;
  }

  void skipped() {
    prefixesUntilTrial = Math.max(0, prefixesUntilTrial - 1);
  }

  /** It huddles more transactions, so saving nothing counts as losing a round. */
  void learn(int savedRounds) {
    creditRounds += savedRounds > 0 ? savedRounds : savedRounds - 1;
    if (creditRounds < 0) {
      creditRounds = 0;
      lastPause = Math.clamp((long) PAUSE_GROWTH * lastPause, SHORTEST_PAUSE, LONGEST_PAUSE);
      prefixesUntilTrial = lastPause;
    } else if (creditRounds >= MOST_CREDIT_ROUNDS) {
      creditRounds = MOST_CREDIT_ROUNDS;
      lastPause = 0;
    }
  }
}
