package baton.engine.cluster.storage;

import baton.engine.cluster.support.WorkerClock;
import baton.engine.waits.StageTimes;
import baton.engine.waits.WaitStage;

/**
 * Says how long a fill rests after each step: as long as the step took, and longer while this
 * worker's calls take longer to commit than they did before the fill. Partitions have only one copy
 * meanwhile, so it never rests for over four times as long.
 */
final class FillPace {
  private static final long WINDOW_MILLIS = 250;
  private static final int WINDOWS_IN_THE_USUAL = 40;
  private static final double MAX_REST_FACTOR = 4;

  private final WorkerClock clock;
  private final StageTimes times;
  private long openedAt;
  private long countAtOpening;
  private long microsAtOpening;

  /** Zero until a call has been answered with no fill under way. */
  private double usualMicros;

  private double restFactor = 1;

  FillPace(WorkerClock clock, StageTimes times) {
    this.clock = clock;
    this.times = times;
  }

  /** {@code isCalm} while neither a fill nor a recovery is under way. */
  void tick(boolean isCalm) {
    if (clock.now() - openedAt < WINDOW_MILLIS) {
      return;
    }
    long count = times.countOf(WaitStage.POST) - countAtOpening;
    long micros = times.microsOf(WaitStage.POST) - microsAtOpening;
    openedAt = clock.now();
    countAtOpening += count;
    microsAtOpening += micros;
    double meanMicros = (double) micros / Math.max(1, count);
    if (isCalm && count > 0) {
      usualMicros += (meanMicros - usualMicros) / (usualMicros == 0 ? 1 : WINDOWS_IN_THE_USUAL);
    }
    double slowdown = usualMicros == 0 ? 1 : meanMicros / usualMicros;
    restFactor = Math.clamp(slowdown * slowdown, 1, MAX_REST_FACTOR);
  }

  long restMillisAfter(long stepMillis) {
    return (long) (restFactor * stepMillis);
  }
}
