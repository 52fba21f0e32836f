package baton.engine.schedule;

/**
 * Learns in which round a prefix does its last work, so that it can offer its outcomes in that same
 * round. A wrong offer is thrown away, and costs only the writing.
 */
final class Finale {
  static final int UNKNOWN = -1;

  private int lastRound = UNKNOWN;
  private int expectedRound = UNKNOWN;

  int expectedRound() {
    return expectedRound;
  }

  void expect(int round) {
    expectedRound = round;
    lastRound = round;
  }

  /** One odd prefix does not change the expectation, but two in a row do. */
  void learn(int round) {
    if (round == lastRound) {
      expectedRound = round;
    } else if (round != expectedRound && lastRound != expectedRound) {
      expectedRound = UNKNOWN;
    }
    lastRound = round;
  }
}
