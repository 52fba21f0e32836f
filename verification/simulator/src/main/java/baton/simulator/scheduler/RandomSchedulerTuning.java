package baton.simulator.scheduler;

import baton.engine.scheduler.common.SchedulerTuning;
import java.util.random.RandomGenerator;

/** Makes the async scheduler's constants so extreme that a short run meets every path. */
public final class RandomSchedulerTuning {
  private RandomSchedulerTuning() {}

  public static SchedulerTuning next(RandomGenerator random) {
    SchedulerTuning tuning =
        SchedulerTuning.DEFAULT
            .with("heatSlotBits", random.nextInt(9))
            .with("hotUses", random.nextBoolean() ? 1 << 20 : 2 << random.nextInt(5))
            .with("minRoomBytes", 0)
            .with("convoyMillis", 1 << random.nextInt(7))
            .with("sharePercent", 0)
            .with("partingRequests", 1)
            .with("gatheringMillis", 2)
            .with("uselessGuesses", 1 << random.nextInt(8))
            .with("convoyLength", 1 + random.nextInt(4))
            .with("maxMoves", random.nextInt(5))
            .with("idleMillis", 1 << random.nextInt(9))
            .with("strikesBeforeOverdue", 1 + random.nextInt(4))
            .with("strikesBeforeReserving", random.nextInt(4));
    tuning = random.nextBoolean() ? tuning : tuning.with("saveStepBytes", 0);
    tuning =
        random.nextInt(3) == 0 ? tuning : tuning.with("sharedUses", 0).with("usesForAWrite", 1);
    tuning = sometimes(tuning, "sealMicros", random.nextInt(3_000), random);
    tuning = sometimes(tuning, "maxBatchSize", 1 + random.nextInt(8), random);
    tuning = sometimes(tuning, "deadlineMicros", 500 + random.nextInt(6_000), random);
    tuning = sometimes(tuning, "maxHops", 1 + random.nextInt(6), random);
    tuning = sometimes(tuning, "maxLuggageBytes", random.nextInt(1_000), random);
    tuning = sometimes(tuning, "maxTrials", random.nextInt(3), random);
    tuning = sometimes(tuning, "largeBytes", 20 + random.nextInt(300), random);
    tuning = sometimes(tuning, "hintMillis", random.nextInt(20), random);
    tuning = random.nextBoolean() ? tuning.with("firstLead", 1 << random.nextInt(3)) : tuning;
    tuning = tuning.with("strikesBeforeChasing", 1 + tuning.maxMoves() / 3);
    tuning = tuning.with("looksBeforeHurry", tuning.strikesBeforeReserving() % 3);
    tuning = tuning.with("shareMillis", tuning.convoyMillis());
    tuning = tuning.with("minRemoteReads", tuning.convoyLength());
    tuning = tuning.with("gatheringWindows", tuning.heatSlotBits() % 4);
    tuning = tuning.with("patternSamples", 1 + tuning.heatSlotBits() % 3);
    tuning = tuning.maxMoves() == 1 ? tuning.with("digestBytesInAMicro", 0) : tuning;
    tuning = tuning.with("futileFetches", 1 + tuning.heatSlotBits() / 3);
    tuning = tuning.with("maxFollows", 1 << tuning.maxMoves());
    return sometimes(tuning, "leaseMillis", 1 + random.nextInt(5), random);
  }

  private static SchedulerTuning sometimes(
      SchedulerTuning tuning, String name, int value, RandomGenerator random) {
    return random.nextInt(4) == 0 ? tuning.with(name, value) : tuning;
  }
}
