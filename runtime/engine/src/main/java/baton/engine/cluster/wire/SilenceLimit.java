package baton.engine.cluster.wire;

import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Timeouts;

/**
 * How long a peer may be silent before it is suspected. It outlives generations, and affects only
 * availability.
 *
 * <p>{@code silenceMillis} has a margin for pauses of unknown length. Pauses come with load, so the
 * margin is dropped only once the cluster has been busy for a while, and only down to twice the
 * longest silence that a peer has lately come back from. Journal page 268 has the figures.
 */
public final class SilenceLimit {
  private static final long BUSY_BEFORE_TRUST_MILLIS = 10_000;
  private static final long LOAD_WINDOW_MILLIS = 1_000;

  /** A silence is remembered for between this and twice this. */
  private static final long MEMORY_MILLIS = 30_000;

  private long measuredAt;
  private long measuredPosition;

  /** It rises while the cluster is busy, and falls while it is not. */
  private long busyMillis;

  private long period;
  private long longestMillis;
  private long longestOfLastPeriodMillis;

  /** Call it on each tick, with the settled position, or zero while that is not known. */
  public void tick(MembershipSettings settings, long now, long position) {
    long millis = now - measuredAt;
    if (millis >= LOAD_WINDOW_MILLIS) {
      boolean isBusy = position - measuredPosition > settings.busyPerSecond() * millis / 1_000;
      busyMillis =
          Math.clamp(busyMillis + (isBusy ? millis : -millis), 0, 2 * BUSY_BEFORE_TRUST_MILLIS);
      measuredAt = now;
      measuredPosition = Math.max(measuredPosition, position);
    }
    if (now / MEMORY_MILLIS != period) {
      period = now / MEMORY_MILLIS;
      longestOfLastPeriodMillis = longestMillis;
      longestMillis = 0;
    }
  }

  private boolean hasBeenBusyFor(long millis) {
    return busyMillis >= millis;
  }

  /** It stays so for up to twenty quiet seconds. */
  public boolean hasLatelyBeenBusy() {
    return busyMillis > 0;
  }

  void answeredAfter(long silentMillis) {
    longestMillis = Math.max(longestMillis, silentMillis);
  }

  long millis(MembershipSettings settings, Timeouts timeouts) {
    long fullMillis = timeouts.silenceMillis();
    return !hasBeenBusyFor(BUSY_BEFORE_TRUST_MILLIS)
        ? fullMillis
        : Math.clamp(
            2 * Math.max(longestMillis, longestOfLastPeriodMillis),
            fullMillis - Math.min(settings.silenceMarginMillis(), fullMillis / 2),
            fullMillis);
  }
}
