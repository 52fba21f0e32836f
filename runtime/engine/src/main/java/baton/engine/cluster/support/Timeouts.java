package baton.engine.cluster.support;

import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.settings.Settings;

/**
 * The heartbeat, failure and snapshot periods for a cluster of some size. The configured values are
 * multiplied by one more for every 200 workers, since their cost grows with the cluster.
 */
public record Timeouts(long heartbeatMillis, long relayMillis, long silenceMillis) {
  private static final int WORKERS_FOR_EACH_STRETCH = 200;

  public static Timeouts of(MembershipSettings settings, int workerCount) {
    long stretch = stretch(settings, workerCount);
    return new Timeouts(
        stretch * settings.heartbeatMillis(),
        stretch * settings.relayMillis(),
        stretch * settings.silenceMillis());
  }

  public static long snapshotPeriodMillis(Settings settings, int workerCount) {
    return stretch(settings.membership(), workerCount) * settings.snapshots().snapshotMillis();
  }

  public long healthUpdateMillis() {
    return 2 * heartbeatMillis;
  }

  /** Long enough for another worker to notice a silence and act on it. */
  public long timeoutMillis() {
    return 5 * silenceMillis / 2;
  }

  private static long stretch(MembershipSettings settings, int workerCount) {
    return 1 + Math.max(workerCount, settings.expectedWorkers()) / WORKERS_FOR_EACH_STRETCH;
  }
}
