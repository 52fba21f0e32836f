package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.ImposedAborts;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.ExecutorPool;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SlotList;
import baton.engine.scheduler.wire.KeyTypes;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import java.util.ArrayList;
import java.util.List;

/**
 * A heuristic: fetches a chain of objects, where each key is found in the object before it.
 * Placeholders cannot guess such keys, so each link would cost a position, and a run from the
 * start. A <em>chase</em> runs the request on private copies instead, and its continuation waits
 * for each missing object. It only leaves pins, so it cannot change a result. Its gain is in
 * journal page 262.
 *
 * <p>The copies share half a room. Beyond that a chase ends, and its request goes on by strikes, or
 * to a slow host if its chain is long. There the oldest chase may use whatever its request may, and
 * the others wait for it.
 */
final class Chases {
  /** What is known of a request that seems to follow a chain. */
  static final class Trail {
    /** The strikes in a row that took it only one link further. */
    private int strikeCount;

    private int maxLinkCount = FIRST_LINK_COUNT;

    /** Those fetched since its last run. */
    private int linkCount;

    /** Whether it has exceeded the limits of a chase. */
    private boolean isTooHeavy;

    /** Whether a chase has ended, or could not begin, for lack of room. */
    private boolean hasLackedRoom;

    /** Null unless one is under way. */
    private Chase chase;
  }

  // A chain may lead to a loop over computed keys. So a run may guess again after this many links,
  // and then after more and more.
  private static final int FIRST_LINK_COUNT = 64;
  private static final int GROWTH = 16;

  /** Wrong guesses are right by chance now and then. */
  private static final int GUESSES_FOR_A_LUCKY_ONE = 4;

  /** Strikes cost the square of a chain's length, so they find only this many of its links. */
  private static final int MAX_UNCHASED_LINKS = 1 << 10;

  /** A chase checks about this many of its objects for each link, so that its cost is linear. */
  private static final int CHECKS_FOR_A_LINK = 64;

  private static final class Copy extends ValueSlot {
    final HostedSlot source;
    final long written;

    Copy(HostedSlot source, byte[] stored) {
      super(source.type, source.key, stored);
      this.source = source;
      written = source.written;
    }
  }

  private final ActorContext context;
  private final StepExecutor hostExecutor;
  private final ExecutorPool executors;
  private final Residents residents;
  private final ResidentPolicy policy;
  private final SchedulerCounters counters;
  private final boolean isSlow;

  /** On a slow host, the requests whose chases are under way. */
  private final List<Parcel> chased = new ArrayList<>();

  Chases(
      ActorContext context,
      int self,
      CrashMarker marker,
      StepExecutor hostExecutor,
      Residents residents,
      ResidentPolicy policy,
      SchedulerCounters counters) {
    this.context = context;
    this.hostExecutor = hostExecutor;
    this.residents = residents;
    this.policy = policy;
    this.counters = counters;
    isSlow = context.topology().isSlowHost(self);
    executors = new ExecutorPool(context, self, marker);
  }

  /** Returns how many links were fetched before the request's last run, which was struck. */
  int takeLinkCount(Parcel parcel) {
    if (parcel.trail == null) {
      return 0;
    }
    int count = parcel.trail.linkCount;
    parcel.trail.linkCount = 0;
    return count;
  }

  /**
   * Begins a chase if the run, which has missed an object, shows a chain. Call it before its
   * findings are pinned.
   */
  void consider(Parcel parcel, HostRun run) {
    if (!isOneLinkFurther(parcel, run)) {
      return;
    }
    Trail trail = parcel.trail == null ? new Trail() : parcel.trail;
    parcel.trail = trail;
    trail.hasLackedRoom |= executors.isFull();
    // Copying a large object costs more than a strike does.
    long dueCount =
        context.tuning().strikesBeforeChasing()
            + run.largestBytes()
                / Math.max(ActorContext.MAX_UNCOUNTED_BYTES, context.tuning().largeBytes());
    if (++trail.strikeCount >= dueCount && !trail.isTooHeavy && (isSlow || !executors.isFull())) {
      require(trail.chase == null, "a request does not run while it is chased", parcel);
      run.forgetGuesses();
      // What its traveller found may lie further along the chain, so that is given a chance first.
      policy.unpinIf(
          parcel, pin -> (pin.lackedInRun > 0 || parcel.isOverdue) && !run.hasUsed(pin.slot));
      trail.chase = new Chase(parcel, run.facts(), isSlow && run.allowsHeavy());
      if (isSlow) {
        chased.add(parcel);
      }
    }
  }

  /** Whether the run has missed a link of a long chain that only a slow host could chase. */
  boolean needsSlowHost(Parcel parcel, HostRun run) {
    return !isSlow
        && parcel.trail != null
        && parcel.trail.hasLackedRoom
        && !run.lacked().isEmpty()
        && run.findingCount() - run.lacked().size() > MAX_UNCHASED_LINKS;
  }

  boolean isChasing(Parcel parcel) {
    return parcel.trail != null && parcel.trail.chase != null;
  }

  /** Whether an older, overdue request is in its way. A long chase may notice that late. */
  boolean isBarred(Parcel parcel) {
    return parcel.trail.chase.isCheckDue() && parcel.barrier() != null;
  }

  /** If so, it is woken when another chase ends. */
  boolean waitsForRoom(Parcel parcel) {
    return executors.isFull()
        && chased.stream().anyMatch(other -> other.usualRank < parcel.usualRank);
  }

  /** Goes on until it has pinned the next missing object, or the chase has ended. */
  void advance(Parcel parcel) {
    Trail trail = parcel.trail;
    if (trail.linkCount >= trail.maxLinkCount) {
      trail.maxLinkCount = Math.min(GROWTH * trail.maxLinkCount, context.first().limits().calls());
      end(parcel);
    } else if (trail.chase.hasRoom() && !trail.chase.isStale() && trail.chase.step()) {
      counters.increment(SchedulerCounter.CHASED_LINKS);
      trail.linkCount++;
    } else {
      trail.hasLackedRoom |= executors.isFull();
      end(parcel);
    }
  }

  /** The older request may change the whole way, so the rest of that is not kept from others. */
  void barred(Parcel parcel) {
    if (parcel.trail != null) {
      end(parcel);
      policy.unpinIf(parcel, pin -> pin.slot.residence.barrierTo(parcel, pin.writes) == null);
    }
  }

  void end(Parcel parcel) {
    if (isChasing(parcel)) {
      parcel.trail.chase.parking.clear();
      parcel.trail.chase.lease.release();
      parcel.trail.chase = null;
      chased.remove(parcel);
      chased.forEach(residents::wake);
    }
  }

  /**
   * Whether the run got past what the one before it surely lacked, with no help from its guesses.
   */
  private static boolean isOneLinkFurther(Parcel parcel, HostRun run) {
    boolean isFurther = false;
    int guessCount = 0;
    int rightCount = 0;
    for (ObjectPin pin : parcel.pins) {
      if (pin.lackedInRun == parcel.lastRun) {
        boolean isSure = pin.sureInRun == parcel.lastRun;
        isFurther |= isSure && run.hasUsed(pin.slot);
        guessCount += isSure ? 0 : 1;
        rightCount += !isSure && run.hasUsed(pin.slot) ? 1 : 0;
      }
    }
    if (rightCount * GUESSES_FOR_A_LUCKY_ONE > guessCount) {
      parcel.trail = null;
      return false;
    }
    return isFurther;
  }

  private final class Chase implements StepExecutor.Scope<Copy> {
    private final Parcel parcel;
    private final Facts facts;
    private final boolean allowsHeavy;
    private final ExecutorPool.Lease lease =
        isSlow ? executors.acquireUnshared() : executors.acquire();
    private final Runner.Parking parking = lease.executor().newParking();
    private final SlotList<Copy> copies = new SlotList<>();

    /** Null before the first step. */
    private Outcome.Call awaited;

    /** What its steps have allocated or parked. Each has its own copy of the arguments. */
    private long madeBytes;

    private long turnCount;
    private long writtenClasses;
    private int uncheckedLinkCount;

    // Of the copies before the last. A size is known once its object is decoded.
    private long copiedBytes;
    private long largestBytes;

    Chase(Parcel parcel, Facts facts, boolean allowsHeavy) {
      this.parcel = parcel;
      this.facts = facts;
      this.allowsHeavy = allowsHeavy;
    }

    boolean hasRoom() {
      return !executors.isFull()
          || (isSlow
              && !waitsForRoom(parcel)
              && madeBytes
                  <= ImposedAborts.maxGrownBytes(facts, context.budgets().budgetBytes()) / 2
              && copiedBytes - largestBytes <= context.budgets().budgetBytes());
    }

    boolean isCheckDue() {
      return uncheckedLinkCount >= parcel.pins.size() / CHECKS_FOR_A_LINK;
    }

    /** Whether another request has written one of its objects, so that it may have lost the way. */
    boolean isStale() {
      if (!isCheckDue()) {
        return false;
      }
      uncheckedLinkCount = 0;
      for (Copy copy : copies.inOrder()) {
        if (copy.source.written > copy.written) {
          return true;
        }
      }
      return false;
    }

    /** Returns whether it waits for a further object. */
    boolean step() {
      StepExecutor executor = lease.executor();
      if (awaited != null && enter(awaited.type(), awaited.key(), false) == null) {
        return false;
      }
      Outcome outcome =
          awaited == null
              ? executor.start(
                  this, parking, nextFacts(), (Submission.Call) parcel.join.submission())
              : executor.resume(this, parking, nextFacts(), awaited.message());
      lease.countLastVisit();
      madeBytes += executor.usage().allocatedBytes();
      turnCount = executor.usage().turns();
      // Its frames may keep all that a step has allocated, while other requests run.
      parcel.trail.isTooHeavy =
          executor.usage().exceededLimit()
              || (isSlow && executor.usage().allocatedBytes() > context.budgets().budgetBytes());
      if (parcel.trail.isTooHeavy || !(outcome instanceof Outcome.Call call)) {
        return false;
      }
      awaited = call;
      uncheckedLinkCount++;
      if (parcel.luggage.find(call.type(), call.key()) == null) {
        HostedSlot slot = residents.open(call.type(), call.key());
        if (!slot.allows(false) && slot.residence.pins.isEmpty()) {
          policy.missed(slot);
        }
        pin(slot, (writtenClasses & KeyTypes.bitOf(call.type())) != 0).lackedInRun = parcel.lastRun;
      }
      return true;
    }

    /** Each step keeps to the budget's turns, so that none holds up a batch for long. */
    private Facts nextFacts() {
      if (isSlow) {
        return facts;
      }
      Limits limits = facts.limits();
      long turns = Math.min(limits.loopTurns(), turnCount + context.budget().loopTurns());
      return new Facts(
          facts.position(),
          facts.timeMillis(),
          facts.seedHigh(),
          facts.seedLow(),
          limits.withLoopTurns(turns));
    }

    private ObjectPin pin(HostedSlot slot, boolean writes) {
      ObjectPin pin = ObjectPin.of(parcel, slot, writes && !parcel.join.submission().isRead());
      pin.sureInRun = parcel.lastRun;
      return pin;
    }

    @Override
    public Copy enter(EntityType type, String key, boolean creates) {
      if (copies.find(type, key) instanceof Copy copy) {
        return copy;
      }
      HostedSlot slot = parcel.luggage.find(type, key);
      slot = slot != null ? slot : residents.find(type, key);
      if (slot == null || !hasRoom()) {
        return null;
      }
      if (slot.residence != null) {
        var _ = pin(slot, false);
      }
      if (!copies.inOrder().isEmpty()) {
        int bytes = copies.inOrder().getLast().memoryBytes();
        copiedBytes += bytes;
        largestBytes = Math.max(largestBytes, bytes);
      }
      lease.count(ActorContext.BYTES_FOR_A_KEY + slot.memoryBytes());
      return copies.add(new Copy(slot, hostExecutor.encode(slot)));
    }

    @Override
    public void wrote(Copy copy, int fromSavepoint, int toSavepoint) {
      writtenClasses |= KeyTypes.bitOf(copy.type);
      if (residents.find(copy.type, copy.key) instanceof HostedSlot slot) {
        var _ = pin(slot, true);
      }
    }

    @Override
    public boolean isUnderBudget() {
      return true;
    }

    @Override
    public boolean allowsHeavy() {
      return allowsHeavy;
    }

    @Override
    public long position(Facts given) {
      return Math.max(0, given.position());
    }
  }
}
