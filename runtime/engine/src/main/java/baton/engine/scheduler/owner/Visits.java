package baton.engine.scheduler.owner;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.EntityChange;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.ExecutorPool;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.Stamps;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Ticket;
import baton.engine.scheduler.wire.WrittenVersion;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * Runs the continuations that pass through one shard. A traveller never waits: it goes on to the
 * next owner, or back to its origin, which alone decides whether the run counts.
 *
 * <p>One with a position reads an object by raising its stamp (a peek), and takes only what it has
 * written. One without a position takes all that it enters, as luggage for its real run on a host.
 * Either stops at a busy object.
 *
 * <p>A cold object may be lent, or have stamps that are later than the position. The traveller then
 * <em>guesses</em>: it goes on with the owner's last value, only to find its other keys. It guesses
 * too once it has run on a {@linkplain baton.engine.scheduler.wire.Topology#isForeign foreign}
 * worker.
 */
public final class Visits {

  /** Owners never decode luggage, so its size stands for the number of its keys. */
  private static final int WIDE_LUGGAGE_BYTES = 64 * ActorContext.MAX_UNCOUNTED_KEYS;

  private static final int DEPOSITS_IN_THE_MOST_LUGGAGE = 256;

  private final ActorContext context;
  private final Limits budget;
  private final boolean isUnderBudget;
  private final ObjectOwner owner;
  private final BiPredicate<EntityType, String> isKnownBusy;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final ExecutorPool executors;
  private final Long2ObjectOpenHashMap<Stay> staysByAge = new Long2ObjectOpenHashMap<>();
  private final Scope scope = new Scope();

  // The visit in progress.
  private final ByteWriter luggage = new ByteWriter();
  private Ticket ticket;

  /** Null unless the traveller has been here before, or has run in this visit. */
  private Stay stay;

  /** The home that the message names, or null. */
  private Home target;

  private boolean isStopped;
  private boolean isGuessing;

  public Visits(
      ActorContext context,
      ObjectOwner owner,
      BiPredicate<EntityType, String> isKnownBusy,
      ActorOutbox outbox,
      CrashMarker marker,
      SchedulerCounters counters) {
    this.context = context;
    this.owner = owner;
    this.isKnownBusy = isKnownBusy;
    this.outbox = outbox;
    this.counters = counters;
    budget = context.budget();
    isUnderBudget = !budget.equals(context.first().limits());
    executors = new ExecutorPool(context, outbox.self(), marker);
  }

  /** Takes a message, and the {@link OwnerInbox.Mail} that it came in. */
  public void receive(ActorMessage.ToVisits message, OwnerInbox.Mail mail) {
    target = mail.named;
    switch (message) {
      case ActorMessage.Start start -> start(start);
      case ActorMessage.Visit visit -> resume(visit);
      case ActorMessage.Errand(Ticket stopped) -> {
        begin(stopped);
        isStopped = true;
        follow(null);
      }
      case ActorMessage.Keep keep -> keep(keep);
      case ActorMessage.Leave(long age) -> end(age).drop();
    }
  }

  public int stayCount() {
    return staysByAge.size();
  }

  /** Frees all parked frames. */
  public void discard() {
    staysByAge.values().forEach(Stay::drop);
    staysByAge.clear();
  }

  private void start(ActorMessage.Start start) {
    begin(start.ticket());
    boolean runs = start.mayRun();
    if (target != null) {
      runs &= target.storedOrNull() == ValueSlot.ABSENT;
      isStopped = !(runs ? claim(target) : admit(target));
    }
    isStopped |= runs && executors.isFull();
    Submission submission = start.submission();
    follow(
        runs && !isStopped
            ? executor().start(scope, stay().parking, facts(), (Submission.Call) submission)
            : null);
  }

  private void resume(ActorMessage.Visit visit) {
    begin(visit.ticket());
    counters.incrementIf(visit.key() == null, SchedulerCounter.RETURNS_RECEIVED);
    isStopped = executors.isFull();
    // A continuation cannot be turned away from its target once it has resumed.
    boolean runs =
        !isStopped
            && (visit.key() == null || scope.enter(visit.type(), visit.key(), false) != null);
    follow(runs ? executor().resume(scope, stay().parking, facts(), visit.continuation()) : null);
  }

  private void begin(Ticket arrived) {
    ticket = arrived;
    isStopped = false;
    isGuessing = ticket.isGuessing();
    ticket.luggage().appendTo(luggage.clear());
    stay = ticket.stays().length == 0 ? null : staysByAge.get(ticket.age());
  }

  private Stay stay() {
    if (stay == null) {
      stay = new Stay(ticket.position(), executors.acquire());
    }
    return stay;
  }

  /** Sends the traveller on or home. The outcome is null if nothing has run in this visit. */
  private void follow(Outcome outcome) {
    if (outcome != null) {
      counters.increment(SchedulerCounter.VISITS);
      stay.lease.countLastVisit();
      isGuessing |= context.topology().isForeign(outbox.self());
      isStopped |= executor().usage().exceededLimit() && scope.isUnderBudget();
      isStopped |= executor().needsOneStack(outcome) || outcome instanceof Outcome.Stranded;
    }
    Ticket next = ticket.afterHop(isGuessing, keepOrDropStay(), ByteSlice.of(luggage));
    boolean goesOn = outcome instanceof Outcome.Call || outcome instanceof Outcome.Return;
    isStopped |=
        luggageBytes() > context.tuning().maxLuggageBytes() || (goesOn && next.hopsLeft() <= 0);

    // The reply of a run that cannot stand is of no use.
    Outcome sent = isStopped || !(goesOn || next.mayStand()) ? null : outcome;
    isStopped |= sent != null && !owner.takesRoomForMessage(bytesOf(sent), ticket.position());
    if (isStopped || !goesOn) {
      outbox.sendToOrigin(
          ticket.age(), new ActorMessage.Arrived(next, !isStopped, isStopped ? null : sent));
    } else if (outcome instanceof Outcome.Call(EntityType type, String key, byte[] message)) {
      outbox.sendToOwner(key, new ActorMessage.Visit(lightened(next), type, key, message));
      countSent(message);
    } else if (outcome instanceof Outcome.Return(int shard, byte[] message)) {
      outbox.send(shard, new ActorMessage.Visit(lightened(next), null, null, message));
      countSent(message);
    }
    stay = null;
    ticket = null; // It is a view of its whole envelope.
  }

  private static int bytesOf(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> call.message().length;
      case Outcome.Return back -> back.message().length;
      default -> OutcomeDigest.bodyOf(outcome).length;
    };
  }

  /** Otherwise the bytes that a long journey sends would grow with the square of its length. */
  private Ticket lightened(Ticket next) {
    if (luggage.size() <= context.tuning().maxLuggageBytes() / DEPOSITS_IN_THE_MOST_LUGGAGE) {
      return next;
    }
    counters.increment(SchedulerCounter.DEPOSITS);
    outbox.sendToOrigin(
        next.age(),
        new ActorMessage.Deposit(next.age(), next.depositedBytes(), next.luggage().toArray()));
    return next.afterDeposit();
  }

  private int luggageBytes() {
    return ticket.depositedBytes() + luggage.size();
  }

  private boolean isWide() {
    return luggageBytes() > WIDE_LUGGAGE_BYTES;
  }

  private void countSent(byte[] continuation) {
    counters.increment(SchedulerCounter.CONTINUATIONS_SENT);
    counters.add(SchedulerCounter.CONTINUATION_BYTES_SENT, continuation.length);
  }

  /** Returns the shards on which the traveller has a stay. Each must be ended. */
  private int[] keepOrDropStay() {
    if (stay == null || stay.isKept) {
      return ticket.stays();
    } else if (stay.isEmpty()) {
      stay.drop();
      return ticket.stays();
    }
    staysByAge.put(ticket.age(), stay);
    stay.isKept = true;
    int[] stays = Arrays.copyOf(ticket.stays(), ticket.stays().length + 1);
    stays[stays.length - 1] = outbox.self();
    return stays;
  }

  private void keep(ActorMessage.Keep keep) {
    Stay kept = end(keep.age());
    require(kept.position != Ticket.NO_POSITION, "only a run at a position stands");
    long digest = 0;
    for (Stay.Copy copy : kept.copies.inOrder()) {
      if (copy.taken != null) {
        require(copy.taken.isLuggageOf(keep.age()), "a traveller holds what it wrote", copy);
        WrittenVersion version = null;
        if (keep.keepsWrites()) {
          digest += keepWrites(copy, kept.lease.executor());
          version =
              new WrittenVersion(kept.position, keep.epoch(), kept.lease.executor().encode(copy));
        }
        owner.takeBack(copy.taken, kept.position, version);
      }
    }
    if (keep.keepsWrites() && context.first().digestsWrites()) {
      outbox.sendToOrigin(keep.age(), new ActorMessage.Kept(kept.position, digest));
    }
    kept.drop();
  }

  /** Returns what the writes add to their batch's digest. */
  private long keepWrites(Stay.Copy copy, StepExecutor executor) {
    EntityChange change =
        context.first().digestsWrites()
            ? new EntityChange(copy, context.first().writeDigest())
            : null;
    copy.keepWrites();
    var _ = executor.endChangeAndEncode(copy);
    return change == null ? 0 : change.digest();
  }

  private Stay end(long age) {
    Stay ended = staysByAge.remove(age);
    require(ended != null, "each stay is ended once");
    return ended;
  }

  /** Lets the traveller read the object, and returns true, or else it must stop. */
  private boolean admit(Home home) {
    if (!ticket.hasPosition()) {
      return home.isLuggageOf(ticket.age()) || (owner.isPortable(home, isWide()) && take(home));
    } else if (isGuessing || isOut(home) || !owner.isPortable(home, isWide()) || !mayRead(home)) {
      return false;
    }
    counters.increment(SchedulerCounter.PEEKS);
    owner.countUses(home, 1, 0);
    stampPeek(home);
    ActorCodec.addLuggage(luggage, owner.showTo(home, ticket.position(), isWide()));
    return true;
  }

  /** Likewise for an object that it writes. */
  private boolean claim(Home home) {
    return (!ticket.hasPosition()
            || (mayRead(home) && mayWrite(home) && !context.isSuspect(home.type)))
        && take(home);
  }

  /**
   * Shows the traveller a value that may not be the real one, and returns true, or else it must
   * stop.
   */
  private boolean guess(Home home) {
    // Unless this is a rare conflict, a host that has one object mostly has the next ones too.
    boolean isBetterAtAHost = home.holder >= 0 && (isGuessing || !ticket.hasPosition());
    if (isBetterAtAHost || !owner.isPortable(home, isWide())) {
      return false;
    }
    counters.increment(SchedulerCounter.GUESSED_PEEKS);
    giveUpStanding();
    ActorCodec.addLuggage(luggage, owner.showTo(home, ticket.position(), isWide()));
    return true;
  }

  private void giveUpStanding() {
    isGuessing = true;
  }

  private boolean take(Home home) {
    if (!mayTake(home)) {
      return false;
    }
    owner.countUses(home, ticket.hasPosition() ? 0 : 1, ticket.hasPosition() ? 1 : 0);
    ActorCodec.addLuggage(luggage, owner.lendAsLuggage(home, ticket.age(), isWide()));
    return true;
  }

  private static boolean mayTake(Home home) {
    return home.isFree();
  }

  /** Its holder may have a later value. Copies do not matter to a reader. */
  private static boolean isOut(Home home) {
    return home.isLent();
  }

  private boolean mayRead(Home home) {
    return noteStamp(Stamps.allowRead(home.written, ticket.position()));
  }

  private boolean mayWrite(Home home) {
    return noteStamp(Stamps.allowWrite(home.used, ticket.position()));
  }

  private boolean noteStamp(boolean fits) {
    counters.incrementIf(!fits, SchedulerCounter.STOPS_AT_LATER_STAMPS);
    return fits;
  }

  /** No lower position can write it from now on, so the value stays right for this one. */
  private void stampPeek(Home home) {
    home.raiseUsed(ticket.position());
  }

  /** Returns null if the object is another shard's, or is on the disk. */
  private Home homeInReach(EntityType type, String key) {
    if (isTarget(type, key)) {
      return target;
    }
    return context.topology().ownerOf(key) == outbox.self() ? owner.homeInMemory(type, key) : null;
  }

  private boolean isTarget(EntityType type, String key) {
    return target != null && target.hasName(type, key);
  }

  private StepExecutor executor() {
    return stay().lease.executor();
  }

  private Facts facts() {
    Batch first = context.first();
    return ticket.hasPosition()
        ? new Facts(
            ticket.position(), ticket.timeMillis(), first.seedHigh(), first.seedLow(), budget)
        : context.provisionalFacts(ticket.age(), ticket.timeMillis(), budget);
  }

  private final class Scope implements StepExecutor.Scope<Stay.Copy> {
    /** An object that is on the disk counts as remote, so the traveller waits in a message. */
    @Override
    public Stay.Copy enter(EntityType type, String key, boolean creates) {
      if (stay().copies.find(type, key) instanceof Stay.Copy copy) {
        return copy;
      }
      Home home = isStopped ? null : homeInReach(type, key);
      if (home == null) {
        return null;
      }
      isStopped =
          luggageBytes() > context.tuning().maxLuggageBytes() || !(admit(home) || guess(home));
      return isStopped ? null : stay.copies.add(new Stay.Copy(home));
    }

    /** A read's writes are always dropped, so it takes nothing for them. */
    @Override
    public void wrote(Stay.Copy copy, int fromSavepoint, int toSavepoint) {
      stay.hasWritten = true;
      if (copy.isChanged() || ticket.isRead()) {
        return;
      }
      copy.setChanged(true);
      Home home = isTarget(copy.type, copy.key) ? target : owner.homeOf(copy.type, copy.key);
      if (!ticket.hasPosition()) {
        owner.countUses(home, 0, 1);
      } else if (!isStopped && !isGuessing && claim(home)) {
        copy.taken = home;
      } else {
        giveUpStanding();
      }
    }

    /** Otherwise every request for a hot object would come to its one owner, only to stop there. */
    @Override
    public boolean sendsCallTo(EntityType type, String key) {
      isStopped = isStopped || isKnownBusy.test(type, key);
      return !isStopped;
    }

    @Override
    public boolean ignoresGrowth() {
      return true;
    }

    @Override
    public boolean isUnderBudget() {
      return isUnderBudget;
    }

    @Override
    public long position(Facts facts) {
      return Math.max(0, facts.position());
    }
  }
}
