package baton.engine.schedule;

import baton.engine.grid.Tally;

/** Follows one prefix's tallies, and decides when its guess has gone far enough to huddle. */
final class Guess {
  static final int UNKNOWN = Integer.MAX_VALUE;

  /** A round with sprints takes a guess about as far as this many without. */
  private static final int SPRINT_ROUND_WEIGHT = 64;

  /** A hot object undoes nothing, so a visit that runs there again may never stop changing. */
  private static final int MOST_FRUITLESS_ROUNDS = 32;

  private final int transactionCount;
  private final int horizonRound;
  private final boolean hasLongTail;
  private final Shortcut shortcut;
  private Shortcut foundShortcut = Shortcut.NONE;
  private long earlierTypeBits;
  private boolean tookShortcut;
  private int roundsGuessing;
  private int fruitlessRounds;
  private long peakMessageCount;
  private int lastFindRound;
  private boolean hasSprinted;
  private boolean hasHuddled;
  private boolean wasCutShort;

  /**
   * @param horizonRound after which earlier guesses found nothing new
   * @param hasLongTail whether they went on for longer after that than a huddle takes
   */
  Guess(int transactionCount, int horizonRound, boolean hasLongTail, Shortcut shortcut) {
    this.shortcut = shortcut;
    this.hasLongTail = hasLongTail;
    this.transactionCount = transactionCount;
    this.horizonRound = horizonRound;
  }

  /** Takes the tally of the round before {@code round}. */
  void follow(Tally tally, int round) {
    if (!hasHuddled && Alarm.FOUND.isRaisedIn(tally)) {
      lastFindRound = hasSprinted ? UNKNOWN : round - 1;
      if (tally.foundTypeBits() != foundShortcut.typeBits()) {
        earlierTypeBits = foundShortcut.typeBits();
        foundShortcut = new Shortcut(round - 2, tally.foundTypeBits(), 0);
      }
    }
  }

  /** Sets out on the shortcut, if it begins in this round. */
  void considerShortcut(int round, Policy policy) {
    tookShortcut |= round == shortcut.firstRound() && !hasHuddled && policy == Policy.HUDDLE_EARLY;
  }

  /** The one that is under way, or {@link Shortcut#NONE}. */
  Shortcut presentShortcut() {
    return tookShortcut && !hasHuddled ? shortcut : Shortcut.NONE;
  }

  /** Whether this round's visits are the guess's last. */
  boolean endsWith(Tally tally, int round, Policy policy) {
    long messageCount = tally.messageCount() + (Alarm.UNFINISHED.isRaisedIn(tally) ? 1 : 0);
    peakMessageCount = Math.min(transactionCount, Math.max(peakMessageCount, messageCount));
    if (!Alarm.HOT.isRaisedIn(tally)) {
      return false;
    }
    if (presentShortcut() != Shortcut.NONE) {
      wasCutShort = round > shortcut.round();
      return wasCutShort;
    }
    fruitlessRounds = Alarm.FOUND.isRaisedIn(tally) ? 0 : fruitlessRounds + 1;
    if (policy.endsGuess(messageCount, peakMessageCount, ++roundsGuessing)
        || fruitlessRounds > MOST_FRUITLESS_ROUNDS) {
      return true;
    }
    boolean isAtHorizon = !hasHuddled && round == horizonRound && policy == Policy.HUDDLE_EARLY;
    wasCutShort |= isAtHorizon;
    return isAtHorizon;
  }

  void sprinted() {
    hasSprinted = true;
    roundsGuessing += roundsGuessing > 0 ? SPRINT_ROUND_WEIGHT : 0;
  }

  void huddled() {
    hasHuddled = true;
    roundsGuessing = 0;
    fruitlessRounds = 0;
    peakMessageCount = 0;
  }

  boolean hasHuddled() {
    return hasHuddled;
  }

  /** Whether the first huddle came at the horizon, with most transactions still on their way. */
  boolean wasCutShort() {
    return wasCutShort;
  }

  /** Whether this huddle's plan must treat every shared object as hot. */
  boolean isBeingCutShort() {
    return wasCutShort && !hasHuddled;
  }

  /** Whether even a transaction without conflicts is to start again with its objects at hand. */
  boolean huddlesEveryone() {
    return isBeingCutShort() && (hasLongTail || tookShortcut);
  }

  boolean tookShortcut() {
    return tookShortcut;
  }

  /** One that skips the last rounds of finds, which all found the same classes. */
  Shortcut foundShortcut() {
    return foundShortcut.round() + 1 < lastFindRound ? foundShortcut : Shortcut.NONE;
  }

  Shortcut foundFollowingShortcut() {
    return foundShortcut().round() > 2 ? foundShortcut.earlier(earlierTypeBits) : Shortcut.NONE;
  }

  Shortcut shortcut() {
    return shortcut;
  }

  /** The last round before the first huddle in which a transaction came to a new object. */
  int lastFindRound() {
    return hasHuddled ? lastFindRound : UNKNOWN;
  }
}
