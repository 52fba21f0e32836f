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
 * <p>A leader that hears no other clock goes on from the cluster's last known time, if its own is
 * far ahead of that. So this outlives generations.
 */
public final class ClusterClock {
  /** Well above the delay of a report, so that clocks which are right are not corrected. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** A leader's last word may have been read late, by a worker that was about to lose it. */
  private static final long MAX_AHEAD_OF_LAST_LEADER_MILLIS = 10_000;

  /** Nothing tells a longer outage from a wrong clock, except a second clock. */
  private static final long MAX_AHEAD_OF_LOG_MILLIS = 600_000;

  private final WorkerClock clock;
  private final Telemetry telemetry;

  // An offset is a time of day, less this worker's monotonic time.
  private final Map<Integer, Long> offsetsByWorker = new HashMap<>();
  private OptionalLong agreedOffset = OptionalLong.empty();
  private long knownOffset;
  private long steadyOffset;

  private long maxAheadOfKnownMillis = Long.MAX_VALUE;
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
   * @param expectsOthers false if this may be the cluster's only clock for good
   */
  public void leadFrom(long loggedMillis, boolean expectsOthers) {
    knownOffset = loggedMillis - clock.realMillis();
    if (agreedOffset.isPresent()) {
      knownOffset = Math.max(knownOffset, agreedOffset.getAsLong());
      maxAheadOfKnownMillis = MAX_AHEAD_OF_LAST_LEADER_MILLIS;
    } else {
      maxAheadOfKnownMillis =
          expectsOthers && loggedMillis > 0 ? MAX_AHEAD_OF_LOG_MILLIS : Long.MAX_VALUE;
    }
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
      return unconfirmed(ownMillis, realMillis + knownOffset);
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

  private long unconfirmed(long ownMillis, long knownMillis) {
    if (ownMillis - knownMillis <= maxAheadOfKnownMillis) {
      return ownMillis;
    }
    if (isAlone && !hasWarned) {
      hasWarned = true;
      telemetry.notice(
          LifecycleEvent.DOUBTED_OWN_CLOCK,
          "it is %d s ahead of the cluster's last known time, which goes on until a second worker joins."
                  .formatted((ownMillis - knownMillis) / 1_000)
              + " If the clock is right and none will, start this worker with --expect-workers 1");
    }
    return knownMillis;
  }
}
