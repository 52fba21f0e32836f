package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.Need;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The floor under a host's throughput. A strike is no help to a request whose keys change between
 * its tries, as those made from the time or a counter do. Made overdue, such requests would each
 * take round trips of their own. So they form a <em>cohort</em>: a batch with fixed members, which
 * keeps its positions while it fetches for all of them at once.
 *
 * <p>No later batch runs on the host meanwhile, so the keys hold still. In return a cohort takes no
 * longer than a lease, and the other batches then get at least as long. Its members run and are
 * judged like any others, so it cannot change a result. See journal page 340.
 */
final class Cohorts {
  private static final int DEPTH_GROWTH = 4;
  private static final int MIN_DEPTH = 16;

  /** Requests that are in the minority get one part of the time for so many of the others. */
  private static final int MAJORITY_SHARES = 8;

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
  private boolean isOpen;
  private long beganNanos;

  // The member for which it last fetched, what that lacked first, and how many have run since.
  private Parcel lastMissed;
  private Need lastLacked;
  private int ranCount;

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
    return closedNanos + Math.min(leaseNanos, (isMinority ? MAJORITY_SHARES : 1) * tookNanos);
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
    return nowNanos + leaseNanos;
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
  boolean fetch(HostRun run) {
    List<Need> lacked = run.lacked();
    // A member that misses again follows a chain, where whatever follows a placeholder is wrong.
    boolean mayGuess = lastMissed != members.element();
    if (lacked.isEmpty() || (!mayGuess && lacked.getFirst().equals(lastLacked))) {
      return false;
    }
    ask(lacked.getFirst());
    if (!isFetching()) {
      return false;
    } else if (mayGuess) {
      lacked.subList(1, lacked.size()).forEach(this::ask);
    }
    adaptDepth();
    lastMissed = members.element();
    lastLacked = lacked.getFirst();
    ranCount = 0;
    if (members.size() > 1) {
      dryRun.findKeys(members, depth, run.facts(), mayGuess, this::ask);
    }
    askedCount = awaited.size();
    if (askedCount == 1) {
      serialFetches.hurry(awaited.getFirst());
    }
    return true;
  }

  /** Whether an owner has yet to answer, which it does without waiting for any request. */
  boolean isFetching() {
    while (!awaited.isEmpty() && !awaited.getFirst().residence.awaitsAnswer()) {
      HostedSlot slot = awaited.removeFirst();
      if (slot.storedOrNull() == ValueSlot.ABSENT) {
        fetchedAbsent.add(slot);
      }
      if (awaited.isEmpty()) {
        dryRun.learn();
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
    isOpen = false;
    closedNanos = nowNanos;
    tookNanos = nowNanos - beganNanos;
    finishedCount = 0;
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
