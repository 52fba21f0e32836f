package baton.engine.scheduler.origin;

import java.util.HashMap;
import java.util.Map;

/**
 * A heuristic: whether a scout tries a request again once it has the objects that placeholders had
 * replaced. Most keys do not depend on those values, so another trial usually finds nothing. It is
 * skipped while that holds for requests of the same workflow that have come equally far. A wrong
 * guess costs one strike on the host. Its gain is in journal page 133.
 */
final class RetrialPolicy {
  /**
   * A trial that a placeholder has sent down another branch mostly finds another number of keys.
   */
  private record Situation(String workflow, int trialCount, int keyCount) {}

  /** How the latest trials from one situation have fared. */
  static final class Streak {
    private static final int FRUITLESS_BEFORE_SKIPPING = 64;

    /** One in this many is still tried, so that a change in the traffic is noticed. */
    private static final int SAMPLE_PERIOD = 32;

    private int fruitlessCount;
    private int turn;

    boolean skipsNext() {
      return fruitlessCount == FRUITLESS_BEFORE_SKIPPING && ++turn % SAMPLE_PERIOD != 0;
    }

    void note(boolean hasFoundMore) {
      fruitlessCount = hasFoundMore ? 0 : Math.min(FRUITLESS_BEFORE_SKIPPING, fruitlessCount + 1);
    }
  }

  /** Larger counts share one situation, which bounds the map. */
  private static final int MAX_KEY_COUNT = 64;

  private final Map<Situation, Streak> streaks = new HashMap<>();

  /** For the trial that would follow that many, which have found that many keys. */
  Streak after(String workflow, int trialCount, int keyCount) {
    return streaks.computeIfAbsent(
        new Situation(workflow, trialCount, Math.min(MAX_KEY_COUNT, keyCount)), _ -> new Streak());
  }
}
