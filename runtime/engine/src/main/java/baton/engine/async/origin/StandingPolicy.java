package baton.engine.async.origin;

import baton.engine.async.common.AsyncTuning;
import java.util.HashMap;
import java.util.Map;

/**
 * A heuristic: which workflows get a position before they travel. A position that is struck costs
 * the log a gap and holds up its batch, so a workflow that seldom stands goes without. Its
 * travellers still show whether they would have stood.
 */
final class StandingPolicy {
  /** How one workflow's latest travellers have fared. */
  static final class Score {
    private static final int MAX = 16;

    final JourneyLength length;
    final Gathering gathering;
    private int value = MAX / 2;

    private Score(AsyncTuning tuning) {
      length = new JourneyLength(tuning);
      gathering = new Gathering(tuning.gatheringMillis(), tuning.gatheringWindows());
    }

    boolean deservesPosition() {
      return value >= MAX / 2;
    }

    void note(boolean hasEnded) {
      value = Math.clamp(value + (hasEnded ? 1 : -1), 0, MAX);
    }
  }

  private final AsyncTuning tuning;
  private final Map<String, Score> scores = new HashMap<>();

  StandingPolicy(AsyncTuning tuning) {
    this.tuning = tuning;
  }

  Score scoreOf(String workflow) {
    return scores.computeIfAbsent(workflow, _ -> new Score(tuning));
  }
}
