package baton.engine.schedule;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;

/**
 * A prefix's stays on this worker, and which of them are due to run.
 *
 * <p>A transaction is one chain of hops. If a visit runs again and sends a new message to the same
 * worker, that replaces the old one in place. If it sends it elsewhere, the rest of the chain is
 * retracted by a broadcast, which also voids whatever that chain sent in the same round. So a
 * transaction never has two visits with one hop number.
 */
final class Stays {
  private static final int NEVER = Integer.MAX_VALUE;

  final BitSet due = new BitSet();

  private final Worksite site;
  private final ByTransaction<Stay> byTransaction;
  private final BitSet cancelled = new BitSet();
  private final Int2IntMap abortHops = new Int2IntOpenHashMap();
  private final Int2IntMap retractedThisRound = new Int2IntOpenHashMap();

  /** The plan that this round brought, or null. */
  private HuddlePlan newPlan;

  Stays(Worksite site, int transactionCount) {
    this.site = site;
    byTransaction = new ByTransaction<>(transactionCount);
    retractedThisRound.defaultReturnValue(NEVER);
  }

  /** Null if the transaction has none here. */
  Stay of(int transaction) {
    return byTransaction.get(transaction);
  }

  /** Says whether the hop still stands. */
  boolean accept(Hop hop) {
    int transaction = hop.transaction();
    if (isVoid(transaction, hop.number())) {
      return false;
    }
    Stay stay = of(transaction);
    if (stay == null) {
      stay = new Stay(transaction, hop.route(), site.runner().newParking());
      byTransaction.put(transaction, stay);
    }
    stay.accept(hop.number(), hop.input());
    due.set(transaction);
    return true;
  }

  void abort(int transaction, int hop) {
    if (!isVoid(transaction, hop)) {
      abortHops.put(transaction, hop);
      due.set(transaction);
    }
  }

  void retract(int transaction, int hop) {
    retractedThisRound.put(transaction, Math.min(hop, retractedThisRound.get(transaction)));
    truncate(transaction, hop);
    if (of(transaction) != null) {
      due.set(transaction);
    }
  }

  /** Forgets what is known here of the chain from that hop on. */
  void truncate(int transaction, int hop) {
    if (abortHops.containsKey(transaction) && abortHops.get(transaction) >= hop) {
      abortHops.remove(transaction);
    }
    if (of(transaction) instanceof Stay stay) {
      stay.truncate(hop);
    }
  }

  void cancel(int transaction) {
    cancelled.set(transaction);
    retract(transaction, 0);
  }

  boolean isCancelled(int transaction) {
    return cancelled.get(transaction);
  }

  boolean isAborted(Stay stay) {
    return stay.endsInAbort() || abortHops.containsKey(stay.transaction);
  }

  /** Follows a round's messages, after which nothing that was withdrawn can still arrive. */
  void endArrivals() {
    retractedThisRound.clear();
    newPlan = null;
  }

  /** Forgets the huddles' transactions without undoing them: their objects roll back whole. */
  void dropHuddled(HuddlePlan plan) {
    byTransaction.forEach(
        transaction -> {
          if (plan.isHuddled(transaction)) {
            drop(transaction);
          }
        });
    newPlan = plan;
    abortHops.keySet().removeIf(plan::isHuddled);
  }

  void dropAll() {
    byTransaction.forEach(this::drop);
  }

  private void drop(int transaction) {
    Stay stay = of(transaction);
    byTransaction.remove(transaction);
    stay.restart(0);
    stay.parking.clear();
  }

  /** Whether a message was sent by a visit that has been withdrawn meanwhile. */
  private boolean isVoid(int transaction, int hop) {
    return (newPlan != null && newPlan.isHuddled(transaction))
        || hop > retractedThisRound.get(transaction);
  }
}
