package baton.engine.cluster.settings;

import baton.engine.settings.Agreed;
import baton.engine.settings.InvalidSetting;
import baton.engine.settings.RangeCheck;
import baton.steps.Help;
import baton.steps.Range;

/**
 * How workers join a cluster, and when they count one another as failed.
 *
 * @param expectedWorkers a cluster that starts from cold waits a little longer while it has fewer
 *     workers than this.
 * @param rampMillis a new process that joins a busy cluster has a small share for this long, while
 *     its code gets compiled. Zero gives it a full share at once, and saves a pause.
 * @param busyPerSecond a cluster is busy from this many submissions a second.
 * @param relayMillis once a ping has waited this long, a way through a third worker is tried.
 * @param maxUnconfirmedBytes a worker keeps its messages until they are acknowledged, so that it
 *     can send them again, but no more than this.
 */
public record MembershipSettings(
    @Range(min = 1, max = 4_096) int expectedWorkers,
    @Range(min = 0) int rampMillis,
    @Range(min = 0) int busyPerSecond,
    @Help("The time between pings.") @Agreed @Range(min = Settings.TICK_MILLIS, max = 60_000)
        int heartbeatMillis,
    @Range(min = 1) int relayMillis,
    @Range(min = 0, max = Range.HEAP) long maxUnconfirmedBytes,
    @Help("A worker whose process answers no ping for this long is replaced.")
        @Agreed
        @Range(min = 200)
        int silenceMillis,
    @Help(
            "A silent worker is replaced up to this much sooner, but by half at most, while the "
                + "cluster has been busy for ten seconds and no worker has lately paused for long.")
        @Agreed
        @Range(min = 0)
        int silenceMarginMillis,
    @Help(
            "A worker far slower than its peers sheds its work after this long, or sooner for "
                + "its thread.")
        @Agreed
        @Range(min = 1_000)
        int slownessMillis,
    @Help(
            "A worker whose process lives, but which takes in no message for this long, is "
                + "replaced.")
        @Range(min = 1_000)
        int stuckMillis,
    @Help("A worker that cannot use the log for this long leaves its generation.")
        @Range(min = 1_000)
        int logTimeoutMillis,
    @Help(
            "After an outage of all workers, those on empty disks wait up to this long for one "
                + "that kept its disk, which would show if the log had lost requests.")
        @Range(min = 0)
        int coldStartMillis) {
  /** More than any one pause counts. Pauses for a thirteenth of the time add up to this. */
  private static final long MIN_PAUSES_LIMIT_MILLIS = 150;

  public static final MembershipSettings DEFAULT =
      new MembershipSettings(
          /* expectedWorkers= */ 1,
          /* rampMillis= */ 6_000,
          /* busyPerSecond= */ 5_000,
          /* heartbeatMillis= */ 100,
          /* relayMillis= */ 20,
          /* maxUnconfirmedBytes= */ 64 << 20,
          /* silenceMillis= */ 800,
          /* silenceMarginMillis= */ 300,
          /* slownessMillis= */ 10_000,
          /* stuckMillis= */ 60_000,
          /* logTimeoutMillis= */ 6_000,
          /* coldStartMillis= */ 30_000);

  public MembershipSettings {
    RangeCheck.require(
        MembershipSettings.class,
        expectedWorkers,
        rampMillis,
        busyPerSecond,
        heartbeatMillis,
        relayMillis,
        maxUnconfirmedBytes,
        silenceMillis,
        silenceMarginMillis,
        slownessMillis,
        stuckMillis,
        logTimeoutMillis,
        coldStartMillis);
    if (silenceMillis < 2L * heartbeatMillis) {
      throw new InvalidSetting("silenceMillis must be at least twice heartbeatMillis.");
    }
  }

  /**
   * A worker is slow once its recent pauses add up to this. It grows with {@code slownessMillis},
   * so that one setting makes a cluster more patient.
   */
  public long pausesLimitMillis() {
    return Math.max(
        MIN_PAUSES_LIMIT_MILLIS, MIN_PAUSES_LIMIT_MILLIS * slownessMillis / DEFAULT.slownessMillis);
  }
}
