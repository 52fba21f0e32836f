package baton.engine.cluster.pending;

import java.util.ArrayDeque;

/**
 * Counts one member's permits for one class of effect, and decides when each is spent.
 *
 * <p>Only a response proves that a call has arrived, so a permit is held until then, for up to a
 * second. That would cost a slow receiver much of its rate, so the spending is dated back by nearly
 * as long as its quickest response has taken.
 */
final class PermitAccount {
  private static final long LONGEST_HOLD_MILLIS = 1_000;
  private static final long MARGIN_MILLIS = 50;

  /** The first responses are slow because this process is cold, and say little of the receiver. */
  private static final long WARM_UP_MILLIS = 5_000;

  static final class Permit {
    private final long usedMillis;
    private boolean isSpent;

    private Permit(long usedMillis) {
      this.usedMillis = usedMillis;
    }
  }

  private final ArrayDeque<Permit> held = new ArrayDeque<>();
  private long receivedTotal;
  private long unspentCount;
  private long firstResponseMillis = Long.MAX_VALUE;
  private long quickestMillis = LONGEST_HOLD_MILLIS;
  private int backdatingMillis;

  void received(int count) {
    receivedTotal += count;
  }

  Permit use(long nowMillis) {
    unspentCount++;
    held.add(new Permit(nowMillis));
    return held.getLast();
  }

  void responded(Permit permit, long nowMillis) {
    spend(permit);
    firstResponseMillis = Math.min(firstResponseMillis, nowMillis);
    quickestMillis = Math.min(quickestMillis, nowMillis - permit.usedMillis);
    if (nowMillis - firstResponseMillis >= WARM_UP_MILLIS) {
      backdatingMillis = (int) Math.max(0, quickestMillis - MARGIN_MILLIS);
    }
  }

  void tick(long nowMillis) {
    while (held.peek() instanceof Permit first
        && (first.isSpent || nowMillis - first.usedMillis >= LONGEST_HOLD_MILLIS)) {

      spend(held.remove());
    }
  }

  long receivedTotal() {
    return receivedTotal;
  }

  /** A permit that was not used on arrival is spent. */
  long spentTotal() {
    return receivedTotal - unspentCount;
  }

  int backdatingMillis() {
    return backdatingMillis;
  }

  private void spend(Permit permit) {
    if (!permit.isSpent) {
      permit.isSpent = true;
      unspentCount--;
    }
  }
}
