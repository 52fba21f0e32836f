package baton.engine.cluster.support;

import baton.engine.cluster.port.LifecycleEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The time that a leader gives to batches. The log's time never goes back, so one clock that jumped
 * ahead would wake every timer early, and then hold the time still. So the leader believes its own
 * clock only while that is near the median of itself and the workers that report to it.
 *
 * <p>A leader that hears no other worker takes the earlier of its own clock and the log nodes'. If
 * theirs is behind or unknown, it goes on from the cluster's last known time. So this outlives
 * generations.
 */
public final class ClusterClock {
  /** Well above the delay of a report, so that clocks which are right are not corrected. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private final WorkerClock clock;
  private final Telemetry telemetry;

  // An offset is a time of day, less this worker's monotonic time.
  private final Map<Integer, Long> offsetsByWorker = new HashMap<>();
  private OptionalLong agreedOffset = OptionalLong.empty();
  private OptionalLong knownOffset = OptionalLong.empty();
  private long steadyOffset;

  private boolean isAlone;
  private boolean hasWarned;

  public ClusterClock(WorkerClock clock, Telemetry telemetry) {
    this.clock = clock;
    this.telemetry = telemetry;
  }

  public void generationBegan(int memberCount) {
    offsetsByWorker.clear();
    isAlone = memberCount == 1;
    hasWarned = false;
  }

  /**
   * @param loggedMillis the time of the last batch in the log, or zero if there is none
   */
  public void leadFrom(long loggedMillis) {
    knownOffset =
        later(
            agreedOffset,
            loggedMillis > 0
                ? OptionalLong.of(loggedMillis - clock.realMillis())
                : OptionalLong.empty());
  }

  /** A worker has reported its own clock. */
  public void heard(int worker, long wallMillis) {
    offsetsByWorker.put(worker, wallMillis - clock.realMillis());
  }

  /** The leader, which may be this worker, has announced the cluster's time. */
  public void announced(long millis) {
    if (!isAlone) {
      agreedOffset = OptionalLong.of(millis - clock.realMillis());
    }
  }

  /** Of two clocks that disagree it takes the earlier, since a late timer can still be woken. */
  public long millis() {
    long ownMillis = clock.wallMillis();
    long realMillis = clock.realMillis();
    if (offsetsByWorker.isEmpty()) {
      return withoutOtherWorkers(ownMillis, realMillis);
    }
    long[] clocks = new long[offsetsByWorker.size() + 1];
    int count = 0;
    for (long offset : offsetsByWorker.values()) {
      clocks[count++] = realMillis + offset;
    }
    clocks[count] = ownMillis;
    Arrays.sort(clocks);
    long median = clocks[count / 2];
    return Math.abs(ownMillis - median) <= TOLERANCE_MILLIS ? ownMillis : median;
  }

  /** Forgets this worker's earlier steady time, since other leaders may have gone by another. */
  public void startSteadyAt(long millis) {
    steadyOffset = millis - clock.realMillis();
  }

  /**
   * A time to measure ages by. It is the cluster's, unless that is earlier than where it started or
   * than it has been since. Then it runs on from there, where the log's time would stand still.
   */
  public long steadyMillis() {
    long realMillis = clock.realMillis();
    steadyOffset = Math.max(steadyOffset, millis() - realMillis);
    return realMillis + steadyOffset;
  }

  private long withoutOtherWorkers(long ownMillis, long realMillis) {
    OptionalLong logMillis = clock.logMillis();
    OptionalLong knownMillis =
        knownOffset.isPresent()
            ? OptionalLong.of(realMillis + knownOffset.getAsLong())
            : OptionalLong.empty();
    long confirmedMillis = later(logMillis, knownMillis).orElse(ownMillis);
    if (ownMillis - confirmedMillis <= TOLERANCE_MILLIS) {
      return ownMillis;
    }
    if (isAlone && !hasWarned) {
      hasWarned = true;
      telemetry.notice(
          LifecycleEvent.DOUBTED_OWN_CLOCK,
          "it is %d s ahead of %s, so this worker goes by that"
              .formatted(
                  (ownMillis - confirmedMillis) / 1_000,
                  logMillis.equals(OptionalLong.of(confirmedMillis))
                      ? "the log nodes' time"
                      : "the cluster's last known time, and no log node's clock confirms it"));
    }
    return confirmedMillis;
  }

  private static OptionalLong later(OptionalLong one, OptionalLong other) {
    return one.isEmpty() || (other.isPresent() && other.getAsLong() > one.getAsLong())
        ? other
        : one;
  }
}
