package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;

/**
 * A heuristic: notices that a host loses cold objects to other hosts faster than it finishes
 * requests. Each loss costs some request round trips, during which it keeps further objects from
 * those hosts, so none of them recovers. The requests of one host take nothing from each other. So
 * those that are held up go to the highest host, and none pulls a busy object down from there. Its
 * gain is in journal page 710.
 */
final class Disputes {
  /** Fewer losses may be chance. */
  private static final int MIN_LOSSES = 16;

  private final boolean isOnHighestHost;
  private final long periodNanos;

  // Both are halved after each period.
  private long lostCount;
  private long finishedCount;

  private long period;

  Disputes(ActorContext context, int self) {
    isOnHighestHost = self >= context.topology().highestHostInUse();
    periodNanos = 1_000_000L * context.tuning().leaseMillis();
  }

  void advance(long nowNanos) {
    int halvings = Math.clamp(Math.abs(nowNanos / periodNanos - period), 0, Long.SIZE - 1);
    period = nowNanos / periodNanos;
    lostCount >>= halvings;
    finishedCount >>= halvings;
  }

  /** Another host wants that resident, which may be null. */
  void noteRecall(HostedSlot slot) {
    lostCount += slot != null && !slot.residence.isBusy && !slot.isKnownAbsent() ? 1 : 0;
  }

  void noteFinished() {
    finishedCount++;
  }

  boolean isLosing() {
    return !isOnHighestHost && lostCount > Math.max(MIN_LOSSES, finishedCount);
  }

  /** Whether a request that lacks an object should go. One with a position cannot. */
  boolean sendsAway(Parcel parcel, long nowNanos) {
    return isLosing()
        && nowNanos - parcel.arrivedNanos >= periodNanos
        && !parcel.isOverdue
        && parcel.kept == null;
  }
}
