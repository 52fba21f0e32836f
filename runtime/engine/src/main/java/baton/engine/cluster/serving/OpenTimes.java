package baton.engine.cluster.serving;

import baton.engine.scheduler.Shard;
import java.util.Map;

/**
 * Adds up how long a shard's requests take to run, and then to commit, by counting the open ones.
 */
final class OpenTimes {
  private long countedMicros;
  private int runningCount;
  private int committingCount;
  private long runningMicros;
  private long committingMicros;

  void count(Shard shard, long nowNanos) {
    long micros = nowNanos / 1_000 - countedMicros;
    countedMicros += micros;
    runningMicros += micros * runningCount;
    committingMicros += micros * committingCount;
    committingCount = shard.heldCount();
    runningCount = shard.openCount() - committingCount;
  }

  void addTo(Map<String, Long> totals) {
    totals.put("running_micros", runningMicros);
    totals.put("committing_micros", committingMicros);
  }
}
