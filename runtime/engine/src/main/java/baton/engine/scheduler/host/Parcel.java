package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.common.SlotList;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Demand;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.engine.waits.HostWait;
import baton.steps.RequestLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A request at a host, with its luggage. */
public final class Parcel {
  /** The rank of the request that has reserved a position, which is before every age. */
  static final long FIRST_RANK = 0;

  /** Where it is. */
  enum State {
    /** It is on its way to a run. */
    QUEUED,
    /** It waits for objects. */
    WAITING,
    /** It waits for an older, overdue request. */
    BARRED,
    /** It has ended, or gone to another host. */
    GONE
  }

  ActorMessage.Join join;

  /** Null until {@link #openLuggage}, which comes before its first run or pin. */
  SlotList<HostedSlot> luggage;

  /** Null for a read. */
  final Need firstKey;

  // Of the join's needs, so that admitting most requests touches nothing but this object.
  final Need firstNeed;
  final int needCount;

  /** See {@link Ranks}. */
  long usualRank;

  /** How often a slow host has ranked it. */
  int rankingCount;

  /** That, or else {@link #FIRST_RANK}. */
  long rank;

  /** How many objects it came with. */
  int broughtCount;

  long arrivedNanos;
  State state = State.QUEUED;

  /** The residents that it needs. Null until it first has to wait or is struck. */
  List<ObjectPin> pins;

  // The numbers of the first seals after it came, and after it last became ready to run.
  long arrivedAtSeal;
  long readyAtSeal;

  // Whether it has ever been in the run queue, and has ever waited outside it.
  boolean hasQueued;
  boolean hasWaited;

  /** Whether it asks for more objects only as others arrive. */
  boolean asksInSteps;

  /** The number of its last run. */
  long lastRun;

  /** The best host that owners have named for it since it was last looked at. */
  int betterHost = ActorMessage.Refused.NOWHERE;

  // The object that is there, which it then goes for first, and its weight.
  ObjectPin betterPin;
  int betterWeight;

  /** Whether it must have its position before it runs. Only on a slow host may it run before. */
  boolean needsPosition = true;

  /** The resident that it came here for. Null if there is none. */
  HostedSlot anchor;

  // Sets of classes: of the needs that were not here, and of what its scout did well to find.
  long awaitedClasses;
  long usefulClasses;

  /** How many of its pins its host has set room aside for. */
  int countedPinCount;

  /** Null unless it may read busy objects where they are. */
  RemoteReads.Plan remote;

  /** Null unless it seems to follow a chain. */
  Chases.Trail trail;

  int missingCount;
  int strikeCount;
  int leadCount;
  boolean isOverdue;

  /** How often it has been put off without a strike, behind others that lacked the same object. */
  int followCount;

  /** How many objects it has waited for that no run has used since. */
  int futileCount;

  // Null, or the last object for which it was put off, and the last run that had used that by then.
  private HostedSlot lastLacked;
  private long lastLackedRun;

  // See Cohorts.
  boolean needsCohort;
  boolean hasRunInCohort;

  // For Contention: its runs on this host, and the time of the first.
  int attemptCount;
  long firstAttemptNanos;

  // Also for Contention, and null if there is none: the last object and request that it waited for.
  HostedSlot awaitedObject;
  Submission awaitedRequest;

  /** The requests that wait for this one to end. Null if there are none. */
  List<Parcel> barred;

  /** The batch whose position it keeps while it fetches, or null. */
  HostBatch kept;

  long leaseEndNanos;
  int endedLeaseCount;

  // Set once it has finished. The reply is null if it cannot run on this cluster.
  SubmissionReply reply;
  RequestLog log = RequestLog.NONE;
  HostWait hostWait;
  boolean isLogged;
  boolean isImposed;

  Parcel(ActorMessage.Join join, Need firstKey) {
    this.join = join;
    this.firstKey = firstKey;
    needCount = join.needs().size();
    firstNeed = needCount == 0 ? null : join.needs().getFirst();
    usualRank = Ranks.ofAge(join.age());
    rank = usualRank;
  }

  /** Gives each object that it has brought a slot, unless that has been done. */
  void openLuggage() {
    if (luggage != null) {
      return;
    }
    luggage = new SlotList<>();
    join.luggage().forEach(this::open);
    broughtCount = luggage.inOrder().size();
  }

  private void open(Loan loan) {
    require(loan.handle() != Loan.PEEKED, "luggage has been lent", loan.key());
    // What a request makes mostly has its ID for a key. One string is hashed and fetched once.
    String key =
        firstKey != null && firstKey.key().equals(loan.key()) ? firstKey.key() : loan.key();
    luggage.add(new HostedSlot(loan.type(), key)).fill(loan, HostedSlot.Access.LUGGAGE);
  }

  /** The slot may be null. */
  void anchorAt(HostedSlot slot) {
    if (anchor != null) {
      anchor.residence.anchoredCount--;
    }
    anchor = slot;
    if (slot != null) {
      slot.residence.anchoredCount++;
    }
  }

  /** It is put off for want of that object, which may be null. */
  void noteLacked(HostedSlot slot) {
    if (lastLacked != null && lastLacked != slot && lastLacked.lastRun == lastLackedRun) {
      futileCount++;
    }
    lastLacked = slot;
    lastLackedRun = slot == null ? 0 : slot.lastRun;
  }

  boolean hasLostAnchor() {
    return anchor != null && !anchor.allows(false);
  }

  /** Whether what it asked for on arrival has not come by its turn. */
  boolean isTooEarly() {
    return lastRun == 0 && missingCount > 0 && !hasWaited;
  }

  /** Of its first pin that is not served. It looks from the end, where a long chain has that. */
  int firstMissingIndex() {
    int index = pins.size();
    for (int left = missingCount; left > 0; ) {
      left -= pins.get(--index).isServed() ? 0 : 1;
    }
    return index;
  }

  /** Until its first object is here, it may yet go elsewhere, so it asks for no other. */
  boolean awaitsFirstObject() {
    return remote == null && !pins.isEmpty() && !pins.getFirst().isServed();
  }

  boolean hasLostFirstObject() {
    return awaitsFirstObject() && pins.getFirst().slot.residence.hasLeft;
  }

  /** Returns it as a message for the owner of its anchor. It must have no pins. */
  ActorMessage.Join afterAnchor() {
    return new ActorMessage.Join(
        join.age(),
        join.submission(),
        join.fingerprint(),
        false,
        join.moves() + 1,
        join.luggage(),
        join.needs());
  }

  /** Call it for each piece of luggage at the end. Returns whether the log must name its key. */
  boolean noteUseOf(HostedSlot brought) {
    boolean wasUsed = brought.lastRun != 0;
    usefulClasses |= wasUsed ? KeyTypes.bitOf(brought.type) : 0;
    return wasUsed && isLogged;
  }

  /** Only the host's thread may touch what it has kept, so the encoder must not find that here. */
  void dropKeptSlots() {
    List<HostedSlot> brought = List.copyOf(luggage.inOrder());
    luggage.clear();
    for (HostedSlot slot : brought) {
      if (slot.access == HostedSlot.Access.LUGGAGE) {
        luggage.add(slot);
      }
    }
  }

  void forgetKeptLuggage() {
    List<HostedSlot> brought = luggage.inOrder();
    List<Loan> loans = new ArrayList<>(brought.size());
    for (int i = 0; i < brought.size(); i++) {
      if (brought.get(i).access == HostedSlot.Access.LUGGAGE) {
        loans.add(join.luggage().get(i));
      }
    }
    dropKeptSlots();
    join = onward(join.moves(), loans, join.needs());
  }

  /** The more often a request has moved, the stronger its {@link Demand}. */
  void raiseMovesTo(int moves) {
    join = onward(Math.max(moves, join.moves()), join.luggage(), join.needs());
  }

  /** The values must not stay with it, where nothing counts them. */
  void forgetLuggage() {
    join = onward(join.moves(), List.of(), join.needs());
  }

  /** Returns it as a message for another host, with up to that many of its known needs. */
  ActorMessage.Join onward(long maxNeedCount) {
    List<Need> needs =
        pins.stream()
            .sorted(Comparator.comparing(pin -> pin != betterPin))
            .limit(maxNeedCount)
            .map(pin -> new Need(pin.slot.type, pin.slot.key, pin.writes))
            .toList();
    return onward(join.moves() + 1, join.luggage(), needs);
  }

  private ActorMessage.Join onward(int moves, List<Loan> loans, List<Need> needs) {
    return new ActorMessage.Join(
        join.age(), join.submission(), join.fingerprint(), true, moves, loans, needs);
  }

  /** Returns an older, overdue request that keeps it from something that it has pinned, or null. */
  Parcel barrier() {
    for (ObjectPin pin : pins) {
      if (pin.slot.residence.barrierTo(this, pin.writes) instanceof Parcel other) {
        return other;
      }
    }
    return null;
  }

  /** That of the heaviest busy object which it has pinned and which is here, or else zero. */
  int weight() {
    if (awaitsFirstObject()) {
      return 0;
    }
    int weight = 0;
    for (ObjectPin pin : pins) {
      if (pin.slot.allows(true) && pin.slot.residence.isBusy) {
        weight = Math.max(weight, pin.slot.residence.weight());
      }
    }
    return weight;
  }

  void noteRefusal(ObjectPin pin, ActorMessage.Refused refused) {
    if (awaitsFirstObject() && pin != pins.getFirst()) {
      return;
    }
    boolean isBetter =
        betterHost == ActorMessage.Refused.NOWHERE
            || Demand.WEIGH.yieldsTo(betterHost, betterWeight, refused.host(), refused.weight());
    if (isBetter && refused.host() != ActorMessage.Refused.NOWHERE) {
      betterHost = refused.host();
      betterPin = pin;
      betterWeight = refused.weight();
    }
  }

  @Override
  public String toString() {
    return join.submission().name() + " of age " + join.age();
  }
}
