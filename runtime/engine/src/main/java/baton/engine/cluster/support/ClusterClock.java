package baton.engine.cluster.support;

import baton.engine.cluster.port.LifecycleEvent;
import baton.steps.bytes.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The time that a leader gives to batches. The log's time never goes back, so clocks that jumped
 * ahead would wake every timer early, and then hold the time still. Two rules prevent that.
 *
 * <p>The time is the median of three: the workers' median, the log nodes' median, and the last
 * known time carried on by the monotonic clock. The workers have only one vote together, since any
 * number of them may share a host.
 *
 * <p>That host may have the log nodes too. So once a process has seen the time confirmed, it lets
 * the time gain only slowly on its monotonic clock. Both rules need this to outlive generations.
 */
public final class ClusterClock {
  /** Well above the delay of a report, so that clocks which are right are not corrected. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** A confirmed time gains at most a millisecond in this many. */
  private static final long MILLIS_FOR_ONE_GAINED = 10;

  /** Longer times between two readings earn no more, or a pause would add up to a jump. */
  private static final long MAX_GAIN_MILLIS = 200;

  /** A worker's clock, as of the moment at which this is sent. */
  public record Reading(@Tag(1) int worker, @Tag(2) long wallMillis) {}

  private final WorkerClock clock;
  private final Telemetry telemetry;

  // An offset is a time of day, less this worker's monotonic time.
  private final Map<Integer, Long> offsetsByWorker = new TreeMap<>();
  private OptionalLong knownOffset = OptionalLong.empty();

  /** The highest so far, less the machine's sleep. Empty until the time has been confirmed. */
  private OptionalLong ceilingOffset = OptionalLong.empty();

  /** Null if a worker has reported since they were sorted. */
  private long[] sortedOffsets;

  private long gainedAtMillis;
  private long steadyOffset;
  private boolean isAlone;
  private boolean wasAnnounced;
  private boolean hasWarned;

  public ClusterClock(WorkerClock clock, Telemetry telemetry) {
    this.clock = clock;
    this.telemetry = telemetry;
    gainedAtMillis = clock.realMillis();
  }

  public void generationBegan(int memberCount) {
    offsetsByWorker.clear();
    sortedOffsets = null;
    isAlone = memberCount == 1;
    hasWarned = false;
    wasAnnounced = false;
  }

  /**
   * @param loggedMillis the time of the last batch in the log, or zero if there is none
   */
  public void leadFrom(long loggedMillis) {
    long loggedOffset = loggedMillis - clock.realMillis();
    if (loggedMillis > 0 && loggedOffset > knownOffset.orElse(Long.MIN_VALUE)) {
      learn(loggedOffset, /* isConfirmed= */ false);
    }
  }

  /** Another worker's clock has been reported. */
  public void heard(Reading reading) {
    offsetsByWorker.put(reading.worker(), reading.wallMillis() - clock.realMillis());
    sortedOffsets = null;
  }

  /** The clocks of the workers below this one in the tree, to be passed on to the leader. */
  public List<Reading> readings() {
    long realMillis = clock.realMillis();
    return offsetsByWorker.entrySet().stream()
        .map(each -> new Reading(each.getKey(), realMillis + each.getValue()))
        .toList();
  }

  /** The leader, which is another worker, has announced the cluster's time. */
  public void announced(long millis) {
    learn(millis - clock.realMillis(), agree(millis, clock.wallMillis()));
    wasAnnounced = true;
  }

  /** The time by this generation's last announcement, or zero if there has been none. */
  public long announcedMillis() {
    return wasAnnounced ? clock.realMillis() + knownOffset.orElseThrow() : 0;
  }

  /** Only for the leader. It uses its own clock while that is near the time by the two rules. */
  public long millis() {
    long realMillis = clock.realMillis();
    long ownOffset = clock.wallMillis() - realMillis;
    long workersOffset = medianOfWorkers(ownOffset);
    // While two of the three agree, the log nodes are not asked.
    long offset =
        ceilingOffset.isPresent() && agree(workersOffset, knownOffset.orElseThrow())
            ? knownOffset.orElseThrow()
            : vote(workersOffset, realMillis);
    if (agree(ownOffset, offset)) {
      return realMillis + ownOffset;
    }
    if (!agree(workersOffset, offset)) {
      warnOnce(workersOffset - offset);
    }
    return realMillis + offset;
  }

  /** Only for a leader that serves. The time gains only as it is read, and must also while idle. */
  public void tick() {
    if (ceilingOffset.isPresent()) {
      var _ = millis();
    }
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

  /** Of two in the middle it takes the earlier, since a late timer can still be woken. */
  private long medianOfWorkers(long ownOffset) {
    if (sortedOffsets == null) {
      sortedOffsets = offsetsByWorker.values().stream().mapToLong(Long::longValue).toArray();
      Arrays.sort(sortedOffsets);
    }
    int middle = sortedOffsets.length / 2;
    return Math.clamp(
        ownOffset,
        middle > 0 ? sortedOffsets[middle - 1] : Long.MIN_VALUE,
        middle < sortedOffsets.length ? sortedOffsets[middle] : Long.MAX_VALUE);
  }

  /**
   * If the log nodes cannot be read, several workers take their vote too, but a lone one does not.
   * A new cluster has no known time, and takes the earlier of the other two.
   */
  private long vote(long workersOffset, long realMillis) {
    OptionalLong logMillis = clock.logMillis();
    if (logMillis.isEmpty() && offsetsByWorker.isEmpty()) {
      // The known time does not follow a lone clock back, since nothing could raise it again.
      knownOffset = OptionalLong.of(knownOffset.orElse(workersOffset));
      return Math.min(workersOffset, knownOffset.getAsLong());
    }
    long logOffset = logMillis.isPresent() ? logMillis.getAsLong() - realMillis : workersOffset;
    long median =
        Math.clamp(
            knownOffset.orElse(Long.MIN_VALUE),
            Math.min(workersOffset, logOffset),
            Math.max(workersOffset, logOffset));
    learn(Math.min(median, reachableOffset(realMillis)), agree(workersOffset, logOffset));
    return knownOffset.orElseThrow();
  }

  /** Uses up the gain that has been earned since the last call. */
  private long reachableOffset(long realMillis) {
    if (ceilingOffset.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long gainMillis = (realMillis - gainedAtMillis) / MILLIS_FOR_ONE_GAINED;
    gainedAtMillis += gainMillis * MILLIS_FOR_ONE_GAINED;
    return ceilingOffset.getAsLong() + clock.sleptMillis() + Math.min(gainMillis, MAX_GAIN_MILLIS);
  }

  /** The ceiling never falls, so clocks that were set back by mistake may return at once. */
  private void learn(long offset, boolean isConfirmed) {
    knownOffset = OptionalLong.of(offset);
    if (isConfirmed || ceilingOffset.isPresent()) {
      ceilingOffset =
          OptionalLong.of(
              Math.max(offset - clock.sleptMillis(), ceilingOffset.orElse(Long.MIN_VALUE)));
    }
  }

  private void warnOnce(long aheadMillis) {
    if (!hasWarned && (isAlone || !offsetsByWorker.isEmpty())) {
      hasWarned = true;
      telemetry.notice(
          LifecycleEvent.DOUBTED_OWN_CLOCK,
          ("the workers' clocks are %d s %s the cluster's time, which does not jump with them. If"
                  + " they are right, check the log nodes' clocks, and restart each worker in turn")
              .formatted(Math.abs(aheadMillis) / 1_000, aheadMillis > 0 ? "ahead of" : "behind"));
    }
  }

  private static boolean agree(long oneMillis, long otherMillis) {
    return Math.abs(oneMillis - otherMillis) <= TOLERANCE_MILLIS;
  }
}
