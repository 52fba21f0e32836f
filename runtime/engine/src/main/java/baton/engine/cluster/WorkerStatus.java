package baton.engine.cluster;

import baton.engine.batch.HotKey;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import java.util.List;
import java.util.Map;

/**
 * An immutable copy of a worker's state and counters, which other threads may read.
 *
 * @param room how many more submissions it would take, so callers can skip parsing the rest
 * @param generation -1 outside any
 * @param members the leader first
 * @param partitionCounts how many partitions each member owns
 * @param codeHash empty until the code is known
 * @param counters totals since the process began, by names fit for metrics. Labels may follow a
 *     name, as in {@code name,label=value}
 * @param gauges present levels, likewise
 * @param deferralsByWorkflow how often this worker's requests have been struck from a batch
 * @param quarantined complete only while it serves
 */
public record WorkerStatus(
    Phase phase,
    int room,
    long generation,
    List<ClusterMember> members,
    List<Integer> partitionCounts,
    String codeHash,
    Map<String, Long> counters,
    Map<String, Long> gauges,
    List<HotKey> hottestKeys,
    List<EffectBacklog> effectBacklogs,
    Map<String, Long> deferralsByWorkflow,
    List<Crash.Suspect> quarantined) {
  /** The gauge of the latest batch's time. */
  public static final String LOG_TIME = "log_time_millis";

  static final String RESTING = "resting";

  /** A healthy standby may be a snapshot or two behind under load. A new one lacks them all. */
  public static final int MAX_STANDBY_LAG = 5;

  public enum Phase {
    /** Looking for the leader, or warming up until the leader takes it in. */
    JOINING,
    /** Restoring, replaying, or waiting for the next generation. */
    RECOVERING,
    SERVING,
    LEFT
  }

  public boolean ready() {
    return phase == Phase.SERVING;
  }

  /** Whether it has shed its work because it is slow. In a busy cluster it then has no room. */
  public boolean isResting() {
    return gauges.getOrDefault(RESTING, 0L) > 0;
  }

  /** Whether it serves, and its standby partitions could take over. */
  public boolean hasCaughtUp() {
    return ready() && gauges.get("standby_snapshots_behind") <= MAX_STANDBY_LAG;
  }
}
