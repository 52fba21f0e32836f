package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.Need;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * The floor under a host's throughput. A strike is no help to a request whose keys change between
 * its tries, as those made from the time or a counter do. Made overdue, such requests would each
 * take round trips of their own. So they form a <em>cohort</em>: a batch with fixed members, which
 * keeps its positions while it fetches for all of them at once.
 *
 * <p>No later batch runs on the host meanwhile, so the keys hold still. In return a cohort takes
 * one lease, or a few if it has a crowd and round trips are slow, and the other batches then get
 * their turn. Its members run and are judged like any others, so it cannot change a result. See
 * journal page 340.
 */
final class Cohorts {
  private static final int DEPTH_GROWTH = 4;
  private static final int MIN_DEPTH = 16;

  /** Requests that are in the minority get one part of the time for so many of the others. */
  private static final int MAJORITY_SHARES = 8;

  /** A recall takes two round trips. One that takes longer waits for some request. */
  private static final int FETCHES_IN_A_RECALL = 3;

  // A cohort's first so many round trips renew its lease, up to this many leases in all.
  private static final int MAX_RENEWALS = 32;
  private static final int MAX_LEASES = 8;

  private final SchedulerTuning tuning;
  private final long leaseNanos;
  private final Residents residents;
  private final Fetcher fetcher;
  private final SerialFetches serialFetches;
  private final DryRun dryRun;
  private final PriorityQueue<Parcel> waiting =
      new PriorityQueue<>(Comparator.comparingLong(parcel -> parcel.usualRank));

  // Of the one cohort that is sealed and not closed. The first member is the next to run.
  private final ArrayDeque<Parcel> members = new ArrayDeque<>();
  private final LinkedHashSet<HostedSlot> awaited = new LinkedHashSet<>();
  private final List<HostedSlot> fetchedAbsent = new ArrayList<>();

  /** What did not come when it was asked for. It costs no further member a round trip. */
  private final Set<Need> givenUp = new HashSet<>();

  private boolean isOpen;
  private long beganNanos;
  private int renewalCount;
  private boolean hasMetDelay;

  // The member for which it last fetched, what that lacked first, and how many have run since.
  private Parcel lastMissed;
  private Need lastLacked;
  private int ranCount;

  // When that fetch began, and how long the slowest of this cohort has taken.
  private long askedNanos;
  private long fetchNanos;

  // Null, or what the next member lacks and another host has, and until when it waits for that.
  private HostedSlot recalled;
  private long recallEndNanos = ActorContext.NEVER;

  /** How many objects it asked for then. */
  private int askedCount;

  /** How many members a dry run covers. */
  private int depth = MIN_DEPTH;

  // When the last cohort closed, how long it took, and the requests that have finished since.
  private long closedNanos = Long.MIN_VALUE;
  private long tookNanos;
  private long finishedCount;

  Cohorts(
      SchedulerTuning tuning,
      Residents residents,
      Fetcher fetcher,
      SerialFetches serialFetches,
      DryRun dryRun) {
    this.tuning = tuning;
    this.residents = residents;
    this.fetcher = fetcher;
    this.serialFetches = serialFetches;
    this.dryRun = dryRun;
    leaseNanos = 1_000_000L * tuning.leaseMillis();
  }

  void add(Parcel parcel) {
    waiting.add(parcel);
  }

  boolean isEmpty() {
    return !isOpen && waiting.isEmpty();
  }

  int requestCount() {
    return members.size() + waiting.size();
  }

  /** A few requests are in nobody's way, and a strike of one costs the others little. */
  boolean isCrowded() {
    return requestCount() >= MIN_DEPTH;
  }

  /** Any request has finished on this host. */
  void noteFinished() {
    finishedCount++;
  }

  /** When the next cohort may be sealed. */
  long dueNanos() {
    if (isOpen || waiting.isEmpty()) {
      return ActorContext.NEVER;
    }
    boolean isMinority = waiting.size() < finishedCount;
    return closedNanos
        + (isMinority
            ? Math.max(tookNanos, Math.min(leaseNanos, MAJORITY_SHARES * tookNanos))
            : Math.min(leaseNanos, tookNanos));
  }

  /** Returns a batch for the oldest of those that wait. */
  HostBatch open() {
    require(!isOpen, "a host has one cohort at a time");
    isOpen = true;
    while (members.size() < tuning.maxBatchSize() && !waiting.isEmpty()) {
      members.add(waiting.remove());
    }
    return HostBatch.ofCohort(members.size());
  }

  /** Its turn has come. Returns when it must close. */
  long begin(long nowNanos) {
    beganNanos = nowNanos;
    renewalCount = 0;
    return nowNanos + leaseNanos;
  }

  /**
   * It has begun a round trip. Returns when it must now close. A crowd of chains takes one for each
   * link, and loses them all if it closes before the last, however slow the round trips are.
   */
  long renew(long endNanos, long nowNanos) {
    return isCrowded() && renewalCount++ < MAX_RENEWALS
        ? Math.min(nowNanos + leaseNanos, beganNanos + MAX_LEASES * leaseNanos)
        : endNanos;
  }

  /** Returns the member whose turn it is, or null. */
  Parcel next() {
    return members.peek();
  }

  /** That member has used its position. */
  void ran() {
    members.remove().hasRunInCohort = true;
    ranCount++;
  }

  /**
   * Asks for what that member's run has lacked, and for what those behind it will. Returns whether
   * that is worth waiting for, which it is not if an owner has refused or delayed the object.
   */
  boolean fetch(HostRun run, long nowNanos) {
    List<Need> lacked = run.lacked();
    // A member that misses again follows a chain, where whatever follows a placeholder is wrong.
    boolean mayGuess = lastMissed != members.element();
    if (lacked.isEmpty() || givenUp.contains(lacked.getFirst())) {
      return false;
    } else if (!mayGuess && lacked.getFirst().equals(lastLacked)) {
      return recall(run, nowNanos);
    }
    ask(lacked.getFirst());
    if (awaited.isEmpty()) {
      return recall(run, nowNanos);
    } else if (mayGuess) {
      lacked.subList(1, lacked.size()).forEach(this::ask);
    }
    adaptDepth();
    lastMissed = members.element();
    lastLacked = lacked.getFirst();
    ranCount = 0;
    askedNanos = nowNanos;
    if (members.size() > 1) {
      dryRun.findKeys(members, depth, run.facts(), mayGuess, this::ask);
    }
    askedCount = awaited.size();
    if (askedCount == 1) {
      serialFetches.hurry(awaited.getFirst());
    }
    return true;
  }

  /**
   * The strike of a member that has used its busy object may change the keys of all behind it. What
   * was fetched for them is then in other hosts' way, and causes further strikes there. So it waits
   * once for an object that another host has, and asks at the member's age.
   */
  private boolean recall(HostRun run, long nowNanos) {
    Need need = run.lacked().getFirst();
    if (!givenUp.add(need)
        || !isCrowded()
        || !(members.element().anchor instanceof HostedSlot anchor && run.hasUsed(anchor))
        || !(residents.findEvenIfMissing(need.type(), need.key()) instanceof HostedSlot slot)
        || !slot.residence.isDelayed) {
      return false;
    }
    fetcher.recall(slot, need.writes(), members.element().rank);
    recalled = slot;
    recallEndNanos = nowNanos + FETCHES_IN_A_RECALL * fetchNanos;
    return true;
  }

  /** When it stops waiting for a recall. */
  long recallEndNanos() {
    return recallEndNanos;
  }

  /** Whether an owner has yet to answer, or a recall may yet end in time. */
  boolean isFetching(long nowNanos) {
    if (recalled != null && recalled.residence.isDelayed && nowNanos < recallEndNanos) {
      return true;
    }
    recalled = null;
    recallEndNanos = ActorContext.NEVER;
    while (!awaited.isEmpty() && !awaited.getFirst().residence.awaitsAnswer()) {
      HostedSlot slot = awaited.removeFirst();
      hasMetDelay |= slot.residence.isDelayed;
      if (slot.storedOrNull() == ValueSlot.ABSENT) {
        fetchedAbsent.add(slot);
      }
      if (awaited.isEmpty()) {
        dryRun.learn();
        fetchNanos = nowNanos - askedNanos;
      }
    }
    return !awaited.isEmpty();
  }

  /** The members that have not run wait for the next cohort. New objects go home. */
  void close(long nowNanos) {
    for (HostedSlot slot : fetchedAbsent) {
      if (residents.find(slot.type, slot.key) == slot
          && slot.residence.pins.isEmpty()
          && slot.residence.useCount <= 1) {
        residents.giveBack(slot);
      }
    }
    fetchedAbsent.clear();
    awaited.clear();
    waiting.addAll(members);
    members.clear();
    adaptDepth();
    ranCount = 0;
    lastMissed = null;
    recalled = null;
    recallEndNanos = ActorContext.NEVER;
    givenUp.clear();
    isOpen = false;
    closedNanos = nowNanos;
    tookNanos = nowNanos - beganNanos;
    hasMetDelay = false;
    finishedCount = 0;
  }

  /** Whether a crowd has asked for an object that another holder had. */
  boolean mayAwaitLuggage() {
    return hasMetDelay && isCrowded();
  }

  /** Returns all that wait, and sends home what was fetched for them. No cohort may be open. */
  List<Parcel> disband() {
    for (int i = residents.count() - 1; i >= 0; i--) {
      HostedSlot slot = residents.get(i);
      Residence residence = slot.residence;
      if (residence.isForCohort
          && !residence.isBusy
          && residence.pins.isEmpty()
          && slot.allows(false)) {
        residents.giveBack(slot);
      }
    }
    List<Parcel> parcels = List.copyOf(waiting);
    waiting.clear();
    return parcels;
  }

  /** Dry runs go less and less far while they neither find keys nor let many members run. */
  private void adaptDepth() {
    if (lastMissed != null) {
      depth =
          Math.max(MIN_DEPTH, Math.max(depth / 2, DEPTH_GROWTH * Math.max(ranCount, askedCount)));
    }
  }

  private void ask(Need need) {
    if (fetcher.prefetch(need) instanceof HostedSlot slot) {
      awaited.add(slot);
    }
  }
}
