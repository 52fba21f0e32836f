package baton.engine.cluster.serving;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.support.Telemetry;
import baton.engine.waits.WaitStage;
import java.util.HashMap;
import java.util.Map;

/**
 * Times each batch at the leader, and reports those that were slow to run or to commit. Batches
 * overlap, so one stall delays many. Each report counts only the time since the last of its kind,
 * which gives a stall one line, and keeps the sum of delays within the time that has passed.
 */
final class BatchDelays {
  private final Telemetry telemetry;
  private final Roster roster;

  /** By first position, when each uncommitted batch was placed, and later when it was closed. */
  private final Map<Long, Long> sinceNanos = new HashMap<>();

  private long runReportedNanos;
  private long commitReportedNanos;

  BatchDelays(Telemetry telemetry, Roster roster, long nowNanos) {
    this.telemetry = telemetry;
    this.roster = roster;
    runReportedNanos = nowNanos;
    commitReportedNanos = nowNanos;
  }

  void placed(long firstPosition, long nowNanos) {
    sinceNanos.put(firstPosition, nowNanos);
  }

  void closed(long firstPosition, int worker, long nowNanos) {
    long placedNanos = sinceNanos.put(firstPosition, nowNanos);
    long millis = (nowNanos - Math.max(placedNanos, runReportedNanos)) / 1_000_000;
    if (telemetry.isLong(millis)) {
      runReportedNanos = nowNanos;
      telemetry.took(
          DelayKind.RUN,
          millis,
          () -> "the batch at " + firstPosition + ", on " + roster.member(worker).name());
    }
  }

  /** The manifest may also list void positions, which were never timed. */
  void committed(Manifest manifest, long nowNanos) {
    for (Manifest.Listed batch : manifest.batches()) {
      if (sinceNanos.remove(batch.firstPosition()) instanceof Long closedNanos) {
        telemetry
            .times()
            .add(
                WaitStage.MANIFEST,
                nowNanos - closedNanos,
                batch.endPosition() - batch.firstPosition());
        long millis = (nowNanos - Math.max(closedNanos, commitReportedNanos)) / 1_000_000;
        if (telemetry.isLong(millis)) {
          commitReportedNanos = nowNanos;
          telemetry.took(
              DelayKind.DURABILITY, millis, () -> "the batch at " + batch.firstPosition());
        }
      }
    }
  }
}
