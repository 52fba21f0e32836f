package baton.engine.run;

import java.util.List;

/**
 * What a host has left as its generation ended. If all its batches are committed, the logs have
 * each version that those wrote and that anybody else has read or will read.
 *
 * @param seed tells its generation's batches from those of any other at the same positions
 * @param batches the first positions of all that it began to run from {@code batchesFrom} on
 */
public record KeptWork(long seed, List<Long> batches, long batchesFrom, List<VersionLog> logs) {
  /** It lacks nothing from this position on. */
  public long keptFrom() {
    return logs.stream().mapToLong(VersionLog::keptFrom).reduce(batchesFrom, Math::max);
  }
}
