package baton.simulator.cluster;

import baton.engine.settings.Tuning;
import java.util.random.RandomGenerator;

/** Makes the scheduler's bounds so small that a short run meets them. */
public final class RandomTuning {
  private RandomTuning() {}

  public static Tuning tighten(Tuning tuning, RandomGenerator random) {
    tuning =
        tuning
            .with("maxHops", 1 + random.nextInt(12))
            .with("strikesBeforeOverdue", 1 + random.nextInt(18));
    if (random.nextInt(4) == 0) {
      tuning = tuning.with("budgetCalls", 1 + random.nextInt(12));
    }
    if (random.nextInt(6) == 0) {
      tuning = tuning.with("budgetTurns", 1L << random.nextInt(12));
    }
    return tuning;
  }
}
