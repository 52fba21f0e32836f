package baton.engine.cluster.pending;

import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.cluster.wire.Message.PermitUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedMap;

/**
 * The leader's rate limiter for one class of effect. A permit counts from its grant until a whole
 * period after it is reported spent, so no delay on the way can crowd too many calls into one
 * period. A small token bucket spreads the grants over the period.
 */
final class PermitLedger {
  private static final int BURST_MILLIS = 100;

  record Grant(int worker, int count) {}

  private record Spending(long millis, long count) {}

  private record Holder(int worker, PermitUse use, long grantedTotal) {
    long onTheWay() {
      return grantedTotal - use.receivedTotal();
    }

    long wanted() {
      return use.wanted() - onTheWay();
    }
  }

  /** The one that has waited longest for a grant comes first. */
  private final SequencedMap<Integer, Holder> holders = new LinkedHashMap<>();

  private final PriorityQueue<Spending> window =
      new PriorityQueue<>(Comparator.comparingLong(Spending::millis));
  private long spentInWindow;
  private double tokens;

  /** Workers differ while a rolling restart changes the rate, and then the lowest holds. */
  private Allowance rate = Allowance.UNLIMITED;

  void reported(int worker, PermitUse use, long nowMillis) {
    Holder before = holders.get(worker);
    long spent = use.spentTotal() - (before == null ? 0 : before.use.spentTotal());
    holders.put(worker, new Holder(worker, use, before == null ? 0 : before.grantedTotal));
    if (use.allowance().callsPerMilli() < rate.callsPerMilli()) {
      rate = use.allowance();
      tokens = 0;
    }
    if (spent > 0) {
      window.add(new Spending(nowMillis - use.spentAgoMillis(), spent));
      spentInWindow += spent;
    }
  }

  void refill(long elapsedMillis) {
    double most = 1 + rate.callsPerMilli() * BURST_MILLIS;
    tokens = Math.min(most, tokens + rate.callsPerMilli() * elapsedMillis);
  }

  /** Shares what is free equally among those who want it. */
  List<Grant> grant(long nowMillis) {
    long free = freeCount(nowMillis);
    List<Holder> served =
        holders.values().stream()
            .filter(holder -> holder.wanted() > 0)
            .limit(free)
            .sorted(Comparator.comparingLong(Holder::wanted))
            .toList();
    List<Grant> grants = new ArrayList<>();
    for (Holder holder : served) {
      int count = (int) Math.min(holder.wanted(), free / (served.size() - grants.size()));
      free -= count;
      tokens -= count;
      holders.putLast(
          holder.worker, new Holder(holder.worker, holder.use, holder.grantedTotal + count));
      grants.add(new Grant(holder.worker, count));
    }
    return grants;
  }

  private long freeCount(long nowMillis) {
    while (!window.isEmpty() && nowMillis - window.element().millis > rate.periodMillis()) {
      spentInWindow -= window.remove().count;
    }
    long freeInPeriod = rate.maxCalls() - spentInWindow;
    long maxInFlight = Allowance.ANY;
    long inFlight = 0;
    for (Holder holder : holders.values()) {
      freeInPeriod -= holder.grantedTotal - holder.use.spentTotal();
      inFlight += holder.onTheWay() + holder.use.inFlight();
      maxInFlight = Math.min(maxInFlight, holder.use.allowance().maxInFlight());
    }
    return Math.clamp(Math.min(freeInPeriod, maxInFlight - inFlight), 0, (long) tokens);
  }
}
