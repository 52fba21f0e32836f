package baton.engine.schedule;

import baton.engine.batch.BatchPart;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.SlotRequests;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.ConflictReport;
import baton.engine.schedule.plan.Plan;
import baton.engine.schedule.plan.Rank;
import baton.engine.schedule.plan.Strike;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The owner's side of the huddles. It collects the transactions' claims on this worker's objects,
 * reports the contended ones to the planner, and then lends objects to the hosts that the plan has
 * chosen.
 *
 * <p>One rule here keeps the huddles serializable, whatever the plan is. In a batch each object has
 * one holder, which is the only worker that may write it, and only from some transaction on. Other
 * workers get a read-only copy, which only earlier transactions may read.
 */
final class Lender {
  /** In place of a host, for a transaction that had no conflict and so needs no huddle. */
  private static final int STANDING = -2;

  private final RoundOutbox outbox;
  private final BatchOrder order;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final Predicate<ObjectSlot> isReserved;
  private final Budget budget;
  private final SchedulerCounters counters;
  private final boolean hostsKeepCopies;

  /**
   * The claims being received. Each label is the transaction's number times two, plus one for a
   * write.
   */
  private final SlotRequests claims;

  /**
   * By worker, one more than the index of the last object that was logged for it, or sent to it.
   */
  private final int[] lastLogged;

  private final int[] lastSent;

  /** What has been lent to transactions that are exempt from the budget, and were not rehearsed. */
  private long exemptBytes;

  Lender(
      RoundOutbox outbox,
      BatchOrder order,
      StepExecutor executor,
      OwnedObjects owned,
      Predicate<ObjectSlot> isReserved,
      Budget budget,
      SchedulerCounters counters,
      boolean hostsKeepCopies) {
    this.outbox = outbox;
    this.order = order;
    this.executor = executor;
    this.owned = owned;
    this.isReserved = isReserved;
    this.budget = budget;
    this.counters = counters;
    this.hostsKeepCopies = hostsKeepCopies;
    claims = new SlotRequests(owned, (slot, label) -> slot.claim(label >> 1, (label & 1) != 0));
    lastLogged = new int[outbox.workerCount()];
    lastSent = new int[outbox.workerCount()];
  }

  static void sendClaim(RoundOutbox outbox, int tag, int typeNumber, String key, boolean writes) {
    ByteWriter out = outbox.to(outbox.ownerOf(key), MessageKind.CLAIM).writeUnsigned(tag);
    out.writeUnsigned(typeNumber).writeString(key).writeBoolean(writes);
  }

  void receiveClaim(ByteReader in) {
    int transaction = order.numberOf((int) in.readUnsigned());
    claims.add(executor.readType(in), in.readString(), transaction << 1 | in.readByte());
  }

  /** All the messages of a round have been received. */
  void finishReceiving() {
    claims.flush();
  }

  static void sendRelease(RoundOutbox outbox, ObjectSlot copy) {
    ByteWriter out =
        outbox.to(outbox.ownerOf(copy.key), MessageKind.RELEASE).writeUnsigned(outbox.self());
    out.writeUnsigned(copy.type.number()).writeString(copy.key);
  }

  /**
   * A host has dropped its cached copy. The copy may have been revoked meanwhile, and then this
   * does nothing.
   */
  void receiveRelease(ByteReader in) {
    int keeper = (int) in.readUnsigned();
    if (owned.findKept(executor.readType(in), in.readString()) instanceof ObjectSlot slot
        && slot.keeper() == keeper) {
      slot.setKeeper(ObjectSlot.NOBODY);
    }
  }

  void report(ConflictReport report) {
    for (ObjectSlot slot : owned.inBatch()) {
      slot.sortClaims();
      if (slot.isContended()) {
        report.contended(
            slot,
            countEarlyReaders(slot),
            slot.keeper() == ObjectSlot.NOBODY ? outbox.self() : slot.keeper());
      }
      if (isReserved.test(slot)) {
        for (int i = 0; i < slot.claimCount(); i++) {
          if (slot.isWriteClaim(i)) {
            report.struck(slot.claimant(i), Strike.BLOCKED);
          }
        }
      }
    }
  }

  /**
   * Sends each claimed object to the hosts that need it. The speculative writes of all transactions
   * that will run again must have been undone first.
   */
  void lend(Plan plan, BatchPart.Writer log) {
    List<ObjectSlot> all = owned.inBatch();
    List<ObjectSlot> wanted = new ArrayList<>(OwnedObjects.KEYS_IN_A_READ);
    for (int from = 0; from < all.size(); from += OwnedObjects.KEYS_IN_A_READ) {
      List<ObjectSlot> some =
          all.subList(from, Math.min(all.size(), from + OwnedObjects.KEYS_IN_A_READ));
      owned.prefetch(some);
      wanted.clear();
      for (ObjectSlot slot : some) {
        if (!slot.hasValue() && slot.claimCount() > 0 && slot.keeper() == ObjectSlot.NOBODY) {
          wanted.add(slot);
        }
      }
      if (budget.hasMemory()) {
        owned.loadAll(wanted);
        budget.hold(owned.takeLoadedBytes());
      }
      for (ObjectSlot slot : some) {
        lend(slot, plan, log);
      }
    }
  }

  /**
   * Counts the claims by reads and rehearsed requests that come before the object's first writer. A
   * read-only copy is enough for those, so they are left out of the conflict. Otherwise one request
   * that reads many hot objects would merge all their huddles.
   */
  private int countEarlyReaders(ObjectSlot slot) {
    int count = 0;
    while (!slot.isWriteClaim(count) && order.isAtLeast(slot.claimant(count), Rank.READ)) {
      count++;
    }
    return count;
  }

  private void lend(ObjectSlot slot, Plan plan, BatchPart.Writer log) {
    int holder = holderOf(slot, plan);
    if (holder == ObjectSlot.NOBODY) {
      return;
    }
    int writableFrom = isReserved.test(slot) ? ObjectSlot.NEVER : 0;
    boolean isWorthKeeping = slot.isWorthKeeping();
    for (int i = 0; i < slot.claimCount(); i++) {
      int transaction = slot.claimant(i);
      int place = placeOf(transaction, plan);
      if (place == STANDING && !order.isRead(transaction)) {
        logForReplay(slot, order.originOf(transaction), log);
      }
      if (place == outbox.self() && !order.isAtLeast(transaction, Rank.READ)) {
        logForReplay(slot, place, log);
        slot.noteLogged();
      }
      if (place != ObjectSlot.NOBODY && place != holder) {
        writableFrom = Math.max(writableFrom, transaction + 1);
      }
      // What one request has missed, others are likely to miss too.
      isWorthKeeping |=
          order.isAtLeast(transaction, Rank.DEFERRED) && !order.isAtLeast(transaction, Rank.READ);
    }
    if (holder == outbox.self()) {
      slot.allow(ObjectSlot.NEVER, writableFrom);
    } else {
      slot.allow(writableFrom, ObjectSlot.NEVER);
    }
    if (slot.keeper() == holder && writableFrom == 0) {
      slot.noteLent();
      return;
    } else if (slot.keeper() != ObjectSlot.NOBODY) {
      LoanCache.sendRevocation(outbox, slot);
      counters.increment(SchedulerCounter.LOAN_CACHE_REVOCATIONS);
    }
    for (int i = 0; i < slot.claimCount(); i++) {
      int host = placeOf(slot.claimant(i), plan);
      if (host >= 0 && host != outbox.self() && lastSent[host] != slot.ownerIndex() + 1) {
        lastSent[host] = slot.ownerIndex() + 1;
        send(slot, host, slot.claimant(i), host == holder, writableFrom, isWorthKeeping, log);
      }
    }
  }

  /**
   * The worker that may write the object in this batch: where its first writer runs, or else its
   * last reader. NOBODY if every transaction that claimed it was struck.
   */
  private int holderOf(ObjectSlot slot, Plan plan) {
    int holder = ObjectSlot.NOBODY;
    for (int i = 0; i < slot.claimCount(); i++) {
      int place = placeOf(slot.claimant(i), plan);
      if (place != ObjectSlot.NOBODY && slot.isWriteClaim(i)) {
        return place;
      } else if (place != ObjectSlot.NOBODY) {
        holder = place == STANDING ? outbox.self() : place;
      }
    }
    return holder;
  }

  /**
   * Where a transaction will use its objects: its host, STANDING, or NOBODY. The last is for one
   * that was struck, and for a read that has finished before all writers and so constrains none.
   */
  private int placeOf(int transaction, Plan plan) {
    return plan.isHuddled(transaction)
        ? plan.hostOf(transaction)
        : plan.stands(transaction) && !order.isLeadingRead(transaction)
            ? STANDING
            : ObjectSlot.NOBODY;
  }

  /**
   * Lends one object, unless the memory budget is spent. Then the transactions that need it are
   * struck in their huddle. Even the first transaction gets only a share, since it may have claimed
   * thousands of large objects by running ahead.
   */
  private void send(
      ObjectSlot slot,
      int host,
      int firstUser,
      boolean isHolder,
      int writableFrom,
      boolean isWorthKeeping,
      BatchPart.Writer log) {
    boolean isRehearsed = order.isAtLeast(firstUser, Rank.REHEARSED);
    boolean isExempt =
        order.isExemptFromBudgets(firstUser) && exemptBytes <= budget.requestShareBytes();
    if (!isRehearsed && !isExempt && !(budget.hasMemory() && budget.canSendTo(host))) {
      return;
    }
    byte[] stored = executor.encode(owned.loaded(slot));
    exemptBytes += isExempt && !isRehearsed ? stored.length : 0;
    boolean isKept =
        hostsKeepCopies
            && isWorthKeeping
            && isHolder
            && writableFrom == 0
            && stored != ValueSlot.ABSENT;
    if (isKept) {
      slot.setKeeper(host);
    }
    slot.noteLent();
    budget.send(host, stored.length);
    counters.increment(isHolder ? SchedulerCounter.LOANS : SchedulerCounter.COPIES);
    // Owners log what they can, since everybody waits for the busiest host. A read is not logged.
    boolean isLogged = !order.isAtLeast(firstUser, Rank.READ);
    if (isLogged) {
      logForReplay(slot, host, log);
    }
    boolean hasOneUser = slot.claimCount() == 1 && !isKept;
    Loans.send(
        outbox,
        host,
        firstUser,
        slot,
        stored,
        new Loans.Terms(isHolder, writableFrom, isKept, hasOneUser, isLogged));
  }

  /**
   * Logs that this group of transactions needs the object, so that a replay can fetch it in
   * advance. The group's number is the host's for a huddle, and otherwise the origin's.
   */
  private void logForReplay(ObjectSlot slot, int group, BatchPart.Writer log) {
    if (lastLogged[group] != slot.ownerIndex() + 1) {
      lastLogged[group] = slot.ownerIndex() + 1;
      log.addKey(group, slot.type.number(), slot.key);
    }
  }
}
