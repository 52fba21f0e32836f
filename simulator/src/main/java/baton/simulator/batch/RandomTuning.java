package baton.simulator.batch;

import baton.engine.schedule.Tuning;
import java.util.random.RandomGenerator;

/** Makes the scheduler's bounds so small that a short run meets them. */
public final class RandomTuning {
  private RandomTuning() {}

  public static void tighten(Tuning tuning, RandomGenerator random) {
    tuning.leastHops = 1 + random.nextInt(4);
    tuning.mostHops = 1 + random.nextInt(12);
    tuning.hoppingPercent = 25 * random.nextInt(5);
    tuning.missesBeforeRehearsal = 1 + random.nextInt(3);
    tuning.strikesBeforeOverdue = 1 + random.nextInt(6);
    tuning.firstPieceSize = 1 << random.nextInt(10);
    if (random.nextInt(4) == 0) {
      tuning.budgetCalls = 1 + random.nextInt(12);
      tuning.mostRepeatedTurns = 1L << random.nextInt(16);
    }
    if (random.nextInt(6) == 0) {
      tuning.budgetTurns = 1L << random.nextInt(12);
    }
    if (random.nextInt(4) == 0) {
      tuning.keptBytes = random.nextInt(4_000);
    }
  }
}
