package baton.simulator.batch;

import baton.engine.settings.Tuning;
import java.util.random.RandomGenerator;

/** Makes the scheduler's bounds so small that a short run meets them. */
public final class RandomTuning {
  private RandomTuning() {}

  public static Tuning tighten(Tuning tuning, RandomGenerator random) {
    tuning =
        tuning
            .with("minHops", 1 + random.nextInt(4))
            .with("maxHops", 1 + random.nextInt(12))
            .with("hoppingPercent", 25 * random.nextInt(5))
            .with("missesBeforeRehearsal", 1 + random.nextInt(3))
            .with("strikesBeforeOverdue", 1 + random.nextInt(6))
            .with("firstSubBatchSize", 1 << random.nextInt(10));
    if (random.nextInt(4) == 0) {
      tuning =
          tuning
              .with("budgetCalls", 1 + random.nextInt(12))
              .with("maxRepeatedTurns", 1L << random.nextInt(16));
    }
    if (random.nextInt(6) == 0) {
      tuning = tuning.with("budgetTurns", 1L << random.nextInt(12));
    }
    if (random.nextInt(4) == 0) {
      tuning = tuning.with("loanCacheBytes", random.nextInt(4_000));
    }
    return tuning;
  }
}
