package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Learns after how many rounds a guess finds nothing new.
 *
 * <p>A guess is only for finding each transaction's objects, and most transactions meet all of
 * theirs early, and then go back and forth between them. So now and then a guess runs to its end,
 * and the next ones stop at the round of its last find.
 */
final class Horizon {
  private static final int SHORT_GUESSES_IN_A_ROW = 128;

  /** A shortcut that keeps working shows that little has changed, and a full guess is slow. */
  private static final int SHORTCUTS_PER_SHORT_GUESS = 16;

  private static final int FEW_SUCCESSES = 16;
  private static final int LONGEST_PAUSE = 1024;

  /** Rounds saved long ago do not excuse losses now. */
  private static final int MOST_CREDIT_ROUNDS = 16;

  /** From the report to the settlement, if nothing goes wrong. */
  private static final int HUDDLE_ROUNDS = 6;

  private final int smallestTellingCount;
  private final ShortcutTrials plainTrials = new ShortcutTrials();
  private final ShortcutTrials followingTrials = new ShortcutTrials();

  private int lastFindRound;
  private int roundsWithFullGuess;
  private int shortGuessesLeft;
  private int fullGuessesLeft;
  private int pauseCount;
  private int creditRounds;

  private Shortcut shortcut = Shortcut.NONE;
  private Shortcut followingShortcut = Shortcut.NONE;
  private int roundsWithShortGuess;
  private long shortcutCount;

  /** A prefix smaller than {@code smallestTellingCount} may lack the rarer transactions. */
  Horizon(int smallestTellingCount) {
    this.smallestTellingCount = smallestTellingCount;
  }

  Guess newGuess(int transactionCount) {
    return new Guess(
        transactionCount,
        shortGuessesLeft > 0 ? lastFindRound : Guess.UNKNOWN,
        roundsWithFullGuess - lastFindRound > 2 * HUDDLE_ROUNDS,
        nextShortcut(transactionCount));
  }

  /** For the next generation, whose first batch is a backlog and no time for a full guess. */
  void writeTo(ByteWriter out) {
    out.writeBoolean(shortGuessesLeft > 0 || (fullGuessesLeft == 0 && roundsWithShortGuess > 0));
    out.writeInt(lastFindRound).writeInt(roundsWithFullGuess).writeInt(roundsWithShortGuess);
    (plainTrials.isPaused() ? Shortcut.NONE : shortcut).writeTo(out);
    boolean follows = !plainTrials.isPaused() && !followingTrials.isPaused();
    (follows ? followingShortcut : Shortcut.NONE).writeTo(out);
  }

  void readFrom(ByteReader in) {
    shortGuessesLeft = in.readBoolean() ? SHORT_GUESSES_IN_A_ROW : 0;
    lastFindRound = in.readInt();
    roundsWithFullGuess = in.readInt();
    roundsWithShortGuess = in.readInt();
    shortcut = Shortcut.readFrom(in);
    followingShortcut = Shortcut.readFrom(in);
  }

  /** A shortcut is judged against a short guess without one, so that comes first. */
  private Shortcut nextShortcut(int transactionCount) {
    if (shortGuessesLeft == 0
        || roundsWithShortGuess == 0
        || !plainTrials.isDue(transactionCount)) {
      return Shortcut.NONE;
    }
    return followingTrials.isDue(transactionCount) && followingShortcut != Shortcut.NONE
        ? followingShortcut
        : shortcut;
  }

  /** {@code rounds} is what the whole prefix took. */
  void learn(Guess guess, int transactionCount, int rounds) {
    if (guess.tookShortcut()) {
      shortGuessesLeft -= ++shortcutCount % SHORTCUTS_PER_SHORT_GUESS == 0 ? 1 : 0;
      judge(guess.shortcut(), transactionCount, roundsWithShortGuess - rounds);
    } else if (guess.wasCutShort()) {
      roundsWithShortGuess = rounds;
      plainTrials.skipped();
      // A short guess huddles more transactions, so it must save a round to break even.
      creditRounds = Math.min(MOST_CREDIT_ROUNDS, creditRounds + roundsWithFullGuess - rounds - 1);
      shortGuessesLeft--;
      if (creditRounds < 0) {
        failed();
      }
    } else if (fullGuessesLeft > 0) {
      fullGuessesLeft--;
    } else if (transactionCount >= smallestTellingCount && guess.lastFindRound() != Guess.UNKNOWN) {
      // One rare transaction can hide a shortcut, and the trials will drop one that is outdated.
      if (guess.foundShortcut() != Shortcut.NONE || guess.lastFindRound() < lastFindRound) {
        shortcut = guess.foundShortcut();
        followingShortcut = guess.foundFollowingShortcut();
      }
      lastFindRound = guess.lastFindRound();
      roundsWithFullGuess = rounds;
      roundsWithShortGuess = 0;
      shortGuessesLeft = SHORT_GUESSES_IN_A_ROW;
    }
  }

  private void judge(Shortcut taken, int transactionCount, int savedRounds) {
    if (taken.followedBits() == 0) {
      plainTrials.learn(transactionCount, savedRounds);
      followingTrials.skipped();
    } else {
      followingTrials.learn(transactionCount, savedRounds);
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
