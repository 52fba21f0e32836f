package baton.engine.schedule;

/**
 * Learns after how many rounds a guess finds nothing new.
 *
 * <p>A guess is only for finding each transaction's objects, and most transactions meet all of
 * theirs early, and then go back and forth between them. So now and then a guess runs to its end,
 * and the next ones stop at the round of its last find.
 */
final class Horizon {
  private static final int SHORT_GUESSES_IN_A_ROW = 128;
  private static final int FEW_SUCCESSES = 16;
  private static final int LONGEST_PAUSE = 1024;
  private static final int LONGEST_SHORTCUT_PAUSE = 8192;

  /** Rounds saved long ago do not excuse losses now. */
  private static final int MOST_CREDIT_ROUNDS = 16;

  /** From the report to the settlement, if nothing goes wrong. */
  private static final int HUDDLE_ROUNDS = 6;

  private final int smallestTellingCount;
  private int lastFindRound;
  private int roundsWithFullGuess;
  private int shortGuessesLeft;
  private int fullGuessesLeft;
  private int pauseCount;
  private int creditRounds;

  private Shortcut shortcut = Shortcut.NONE;
  private int roundsWithShortGuess;
  private int shortcutCreditRounds;
  private int shortcutPause;
  private int lastShortcutPause;

  /** A prefix smaller than {@code smallestTellingCount} may lack the rarer transactions. */
  Horizon(int smallestTellingCount) {
    this.smallestTellingCount = smallestTellingCount;
  }

  Guess newGuess(int transactionCount) {
    return new Guess(
        transactionCount,
        shortGuessesLeft > 0 ? lastFindRound : Guess.UNKNOWN,
        roundsWithFullGuess - lastFindRound > 2 * HUDDLE_ROUNDS,
        shortGuessesLeft > 0 && roundsWithShortGuess > 0 && shortcutPause == 0
            ? shortcut
            : Shortcut.NONE);
  }

  /** {@code rounds} is what the whole prefix took. */
  void learn(Guess guess, int transactionCount, int rounds) {
    if (guess.tookShortcut()) {
      shortGuessesLeft--;
      judgeShortcut(roundsWithShortGuess - rounds);
    } else if (guess.wasCutShort()) {
      roundsWithShortGuess = rounds;
      shortcutPause = Math.max(0, shortcutPause - 1);
      // A short guess huddles more transactions, so it must save a round to break even.
      creditRounds = Math.min(MOST_CREDIT_ROUNDS, creditRounds + roundsWithFullGuess - rounds - 1);
      shortGuessesLeft--;
      if (creditRounds < 0) {
        failed();
      }
    } else if (fullGuessesLeft > 0) {
      fullGuessesLeft--;
    } else if (transactionCount >= smallestTellingCount && guess.lastFindRound() != Guess.UNKNOWN) {
      lastFindRound = guess.lastFindRound();
      roundsWithFullGuess = rounds;
      shortcut = guess.foundShortcut();
      roundsWithShortGuess = 0;
      shortGuessesLeft = SHORT_GUESSES_IN_A_ROW;
    }
  }

  /** Only trying shows whether the objects were in hand. One that saves nothing loses a round. */
  private void judgeShortcut(int savedRounds) {
    shortcutCreditRounds += savedRounds > 0 ? savedRounds : savedRounds - 1;
    shortcutCreditRounds = Math.min(MOST_CREDIT_ROUNDS, shortcutCreditRounds);
    if (shortcutCreditRounds < 0) {
      shortcutCreditRounds = 0;
      lastShortcutPause = Math.min(LONGEST_SHORTCUT_PAUSE, 8 * lastShortcutPause + FEW_SUCCESSES);
      shortcutPause = lastShortcutPause;
    } else if (shortcutCreditRounds == MOST_CREDIT_ROUNDS) {
      lastShortcutPause = 0;
    }
  }

  /** Backs off if short guesses keep failing soon, since each failure is a slow batch. */
  void failed() {
    boolean isSoon = shortGuessesLeft > SHORT_GUESSES_IN_A_ROW - FEW_SUCCESSES;
    pauseCount = isSoon ? Math.min(LONGEST_PAUSE, 4 * pauseCount + 1) : 0;
    fullGuessesLeft = pauseCount;
    creditRounds = 0;
    shortGuessesLeft = 0;
  }
}
