package baton.engine.scheduler.owner;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.pending.PendingIndex;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Demand;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.engine.scheduler.wire.Topology;
import baton.engine.scheduler.wire.WrittenVersion;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Stores one shard's objects, and lends each to one holder at a time, or a copy of it to many. A
 * cold, free object goes to whichever request asks, as luggage. Hosts wait in one queue, by the
 * ages of their requests, and the oldest has whatever is in its way recalled. Objects change hosts
 * only through here.
 */
public final class ObjectOwner {
  /** This shard's part of the snapshot that ends the epochs before that one. */
  public record Part(int epoch, List<Change> changes) {}

  /** A larger value costs more to send and decode than it usually tells a scout. */
  private static final int MAX_STALE_BYTES = 8 << 10;

  private static final int STALE_VALUES_IN_A_ROOM = 16;

  /** An object moves down this often in about a second, at most. */
  private static final int MAX_MOVES_DOWN = 5;

  private static final long HOT_USES_TO_PULL_DOWN = 16;

  private static final int UNKNOWN = -1;

  private final Topology topology;
  private final SchedulerTuning tuning;
  private final KeyTypes types;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final Homes homes;
  private final Heat heat;
  private final OwnerInbox inbox;
  private final LentBytes lentBytes;
  private final long maxNeededStaleBytes;
  private final long maxInheritedBytes;
  private final ByteWriter scratch = new ByteWriter();

  // The barriers of the snapshot under way, and those that slow hosts have sent for the next.
  private int dueBarrierCount = UNKNOWN;
  private int barrierCount;
  private int nextBarrierCount;

  private Part part;

  public ObjectOwner(
      ActorContext context,
      Overlay overlay,
      PendingIndex pending,
      ActorOutbox outbox,
      SchedulerCounters counters) {
    topology = context.topology();
    tuning = context.tuning();
    types = context.types();
    this.outbox = outbox;
    this.counters = counters;
    homes =
        new Homes(
            overlay, pending, topology.homeHostOf(outbox.self()), tuning.largeBytes(), counters);
    lentBytes = new LentBytes(context);
    maxNeededStaleBytes = context.roomBytes() / STALE_VALUES_IN_A_ROOM;
    maxInheritedBytes = context.roomBytes() / topology.shardCount();
    heat = new Heat(tuning.heatSlotBits(), types.count());
    inbox = new OwnerInbox(context, outbox.self(), homes, heat, this::answerColdAsks);
  }

  /** For the owner of this worker's next generation. */
  public List<HostedObject> hostedObjects() {
    return homes.withHosts().stream()
        .filter(home -> !topology.isSlowHost(home.holder) && isHot(home) && !isLarge(home))
        .map(
            home ->
                new HostedObject(
                    home.type.name(),
                    home.key,
                    home.holder - topology.host(0),
                    heat.usesOf(home),
                    heat.writesOf(home),
                    home.weight))
        .toList();
  }

  /**
   * Lends those that it still owns, as if their hosts had asked. No host has set room aside, so all
   * owners together give each at most one room.
   *
   * @param successorOf the present number of each earlier worker, or of one that takes its place
   */
  public void inherit(List<HostedObject> objects, IntUnaryOperator successorOf, long nowNanos) {
    heat.advance(nowNanos);
    long[] bytesByHost = new long[topology.hostCount()];
    for (HostedObject object : objects) {
      int host = topology.homeHostOf(successorOf.applyAsInt(object.worker()));
      if (topology.ownerOf(object.key()) == outbox.self()
          && bytesByHost[host - topology.host(0)] < maxInheritedBytes
          && types.entityNamed(object.typeName()).orElse(null) instanceof EntityType type) {
        Home home = homeOf(type, object.key());
        heat.count(home, object.uses(), object.writes());
        home.weight = object.weight();
        if (isLarge(home)) {
          homes.mayForget(home);
        } else {
          bytesByHost[host - topology.host(0)] += home.sizeBytes() + ActorContext.BYTES_FOR_A_KEY;
          grant(
              home,
              new Home.Waiter(host, /* writes= */ true, Long.MAX_VALUE, /* insists= */ false));
        }
      }
    }
  }

  /** Objects that turn busy go to a host that is in use there. */
  public void useHostsOf(Topology inUse) {
    homes.setHomeHost(inUse.homeHostOf(outbox.self()));
  }

  /** Every message for the owner or its visits passes through this. */
  public OwnerInbox inbox() {
    return inbox;
  }

  /** Takes a message, and the {@link OwnerInbox.Mail} that it came in. */
  public void receive(ActorMessage.ToOwner message, OwnerInbox.Mail mail) {
    int from = mail.sender;
    Home named = mail.named;
    switch (message) {
      case ActorMessage.Returned returned -> returned(from, returned);
      case ActorMessage.Take take -> take(take, named);
      case ActorMessage.Forward forward -> forward(forward, named);
      case ActorMessage.Renew renew -> renew(renew, named);
      case ActorMessage.Ask ask -> ask(from, ask, named);
      case ActorMessage.Hurry() -> outbox.hurry(from);
      case ActorMessage.Moved(int handle) -> moved(from, homes.withHandle(handle));
      case ActorMessage.Saved(int handle, WrittenVersion version) -> {
        Home home = homes.withHandle(handle);
        require(home.holder == from, "only its holder saves an object", home);
        homes.store(home, version);
      }
      case ActorMessage.Barrier(int epoch, int count) -> barrier(epoch, count);
      case ActorMessage.BarriersDue(int epoch, int count) -> {
        require(epoch == homes.epoch() + 1, "one snapshot is under way at a time");
        dueBarrierCount = count;
        cutIfComplete();
      }
      case ActorMessage.Used used -> used(homes.withHandle(used.handle()), used);
      case ActorMessage.Reassigned(int handle, int host) ->
          homes.withHandle(handle).preferredHost = host;
      case ActorMessage.Join join -> reroute(join);
    }
  }

  /** Ends a run of messages. Returns null unless a snapshot has been cut since the last call. */
  public Part advance(long settledPosition) {
    homes.forgetSettled(settledPosition);
    homes.dropValues();
    lentBytes.settled(settledPosition);
    Part taken = part;
    part = null;
    return taken;
  }

  /** The stored size of the objects that requests and hosts have. It visits each. */
  public long lentBytes() {
    return homes.lentBytes();
  }

  /** How many keys are lent, or have stamps that are not settled. */
  public int homeCount() {
    return homes.size();
  }

  /** The size of the versions that wait outside the overlay until a snapshot has been cut. */
  public long heldBackBytes() {
    return homes.heldBackBytes();
  }

  Home homeOf(EntityType type, String key) {
    require(topology.ownerOf(key) == outbox.self(), "a key is asked of its owner", key);
    return answerColdAsks(homes.get(type, key));
  }

  /** Like {@link #homeOf}, but returns null rather than wait for the disk. */
  Home homeInMemory(EntityType type, String key) {
    Home home = homes.open(homes.newHome(type, key));
    return homes.isOnDisk(home) ? null : answerColdAsks(homes.withValueUnlessLarge(home));
  }

  /** Whether it is hot or large, and so belongs with a host. */
  boolean isBusy(Home home) {
    return isLarge(home) || isHot(home);
  }

  /** Whether a request may carry its value about. */
  boolean isPortable(Home home, boolean isWide) {
    return !isBusy(home) && lentBytes.hasRoomFor(home, isWide);
  }

  /** Whether a traveller may leave with a reply or a continuation of that size. */
  boolean takesRoomForMessage(int bytes, long position) {
    return bytes < ActorContext.MIN_COUNTED_MESSAGE_BYTES
        || lentBytes.takesRoomForMessage(bytes, position);
  }

  Loan showTo(Home home, long position, boolean isWide) {
    lentBytes.peeked(home, position, isWide);
    return home.loan(Loan.PEEKED);
  }

  /** Few IDs are used twice, so their records would only crowd the counts. */
  void countUses(Home home, int uses, int writes) {
    if (!types.isRecord(home.type)) {
      heat.count(home, uses, writes);
    }
  }

  Loan lendAsLuggage(Home home, long age, boolean isWide) {
    require(home.isFree(), "an object has one holder at a time", home);
    require(home.coldAsks == null, "no loan overtakes an ask", home);
    counters.increment(SchedulerCounter.LUGGAGE_LOANS);
    home.holder = Home.LUGGAGE;
    home.borrowerAge = age;
    lentBytes.lent(home, isWide);
    return home.loan();
  }

  /** The version is null if the object is unchanged. */
  void takeBack(Home home, long used, WrittenVersion version) {
    require(home.isLent(), "only a lent object comes back", home);
    if (home.holder == Home.LUGGAGE) {
      lentBytes.ended(home);
    }
    if (version != null) {
      homes.store(home, version);
    }
    home.raiseUsed(used);
    home.holder = Home.NOBODY;
    serve(home);
  }

  private void used(Home home, ActorMessage.Used used) {
    countUses(home, used.uses(), used.writes());
    home.weight = used.weight();
  }

  /** A scout counts its own keys. */
  private void take(ActorMessage.Take take, Home home) {
    countUses(home, take.uses(), take.writes());
    ActorMessage answer =
        mayBeLuggage(home, take.writes() > 0)
            ? new ActorMessage.Lent(take.age(), lendAsLuggage(home, take.age(), false))
            : busy(home, take.age(), take.needsStale());
    outbox.sendToOrigin(take.age(), answer);
  }

  /** The origin is told only what it may remember, since it no longer decides where to go. */
  private void forward(ActorMessage.Forward forward, Home home) {
    long age = forward.age();
    countUses(home, 1, forward.writes() ? 1 : 0);
    if (mayBeLuggage(home, forward.writes())) {
      ActorCodec.addLuggage(scratch.clear(), lendAsLuggage(home, age, false));
      outbox.send(forward.host(), new ActorMessage.Forwarded(age, ByteSlice.of(scratch)));
      return;
    }
    counters.increment(SchedulerCounter.WITHHELD_LUGGAGE);
    Need need = new Need(home.type, home.key, forward.writes());
    outbox.send(forward.host(), new ActorMessage.Withheld(age, need));
    if (isBusy(home)) {
      outbox.sendToOrigin(age, busy(home, ActorMessage.Busy.UNASKED, false));
    }
  }

  private boolean mayBeLuggage(Home home, boolean writes) {
    return home.isFree()
        && isPortable(home, false)
        && (writes || heat.usesOf(home) <= 1 || !isReferenceData(home));
  }

  private void renew(ActorMessage.Renew renew, Home home) {
    countUses(home, renew.uses(), renew.writes());
    outbox.send(renew.origin(), busy(home, ActorMessage.Busy.UNASKED, renew.needsStale()));
  }

  private ActorMessage.Busy busy(Home home, long age, boolean needsStale) {
    long maxStaleBytes = needsStale ? maxNeededStaleBytes : MAX_STALE_BYTES;
    counters.increment(SchedulerCounter.BUSY_ANSWERS);
    boolean fits = home.sizeBytes() <= maxStaleBytes && lentBytes.takesRoomForStale(home);
    return new ActorMessage.Busy(
        age,
        home.type,
        home.key,
        hostOf(home),
        isWithAHost(home),
        isShared(home),
        isBusy(home),
        fits ? homes.withValue(home).storedOrNull() : null);
  }

  private boolean isHot(Home home) {
    return !types.isRecord(home.type) && heat.usesOf(home) >= tuning.hotUses();
  }

  /** Any other object goes to its readers whole, since a copy would be in the next writer's way. */
  private boolean isShared(Home home) {
    return isReferenceData(home)
        || ((heat.isWorthCopying(home, tuning.sharedUses()) || home.hasCopies())
            && heat.isSeldomWritten(home, tuning.usesForAWrite()));
  }

  /**
   * As luggage it would tie together requests that only read it. The gain is in journal page 247.
   */
  private boolean isReferenceData(Home home) {
    return heat.isReferenceData(home, tuning.usesForAWrite())
        && !isBusy(home)
        && home.storedOrNull() != ValueSlot.ABSENT;
  }

  private static boolean isWithAHost(Home home) {
    return home.holder >= 0 || home.hasWaiters();
  }

  /** Where its requests should go: the highest host that has it or waits to write it. */
  private int hostOf(Home home) {
    int host = home.preferredHost;
    for (int i = 0; home.hasWaiters() && i < home.waiters.size(); i++) {
      Home.Waiter waiter = home.waiters.get(i);
      if (waiter.writes() && !topology.isSlowHost(waiter.host())) {
        host = Math.max(host, waiter.host());
      }
    }
    return host;
  }

  private boolean isLarge(Home home) {
    return home.sizeBytes() >= tuning.largeBytes();
  }

  private void reroute(ActorMessage.Join join) {
    require(!join.isRouted(), "a request is rerouted once at most");
    counters.increment(SchedulerCounter.REROUTED_JOINS);
    Home home = homeOf(join.needs().getFirst().type(), join.needs().getFirst().key());
    outbox.send(hostOf(home), join.routed());
    outbox.sendToOrigin(join.age(), busy(home, ActorMessage.Busy.UNASKED, false));
  }

  /** Its value must have been read. */
  private Home answerColdAsks(Home home) {
    if (home.coldAsks != null) {
      List<OwnerInbox.Mail> asks = home.coldAsks;
      home.coldAsks = null;
      homes.mayForget(home);
      for (OwnerInbox.Mail mail : asks) {
        counters.increment(SchedulerCounter.COLD_ASKS);
        ask(mail.sender, (ActorMessage.Ask) mail.message(), home);
      }
    }
    return home;
  }

  private void ask(int host, ActorMessage.Ask ask, Home home) {
    if (isOnItsWayTo(host, home, ask.writes())) {
      return;
    } else if (ask.demand() == Demand.LOCATE
        && home.holder >= 0
        && !topology.isSlowHost(home.holder)
        && isBusy(home)) {
      refuse(host, home, home.holder);
      return;
    }
    boolean writes = ask.writes() || !(topology.isSlowHost(host) || isShared(home));

    int elsewhere = writes ? betterHostFor(host, ask, home) : ActorMessage.Refused.NOWHERE;
    if (elsewhere != ActorMessage.Refused.NOWHERE || home.sizeBytes() > ask.maxBytes()) {
      refuse(host, home, elsewhere);
      return;
    }
    countUses(home, 1, ask.writes() ? 1 : 0);
    if (home.waiters == null) {
      home.waiters = new ArrayList<>(2);
    }
    boolean isHeavier =
        writes && ask.demand() == Demand.WEIGH && isBusy(home) && ask.weight() > home.weight;
    if (writes && !isWithAHost(home) && !topology.isSlowHost(host)) {
      home.preferredHost = host;
    } else if (isHeavier && host < hostOf(home)) {
      counters.increment(SchedulerCounter.PULLED_DOWN);
      home.preferredHost = host;
      sendOtherWaitersTo(host, home);
    }
    home.waiters.removeIf(
        other -> other.host() == host && other.writes() == writes && other.age() >= ask.age());
    home.waiters.add(
        new Home.Waiter(host, writes, ask.age(), isHeavier || ask.demand() == Demand.INSIST));
    serve(home);
    if (!isOnItsWayTo(host, home, writes)) {
      outbox.send(host, new ActorMessage.Delayed(home.type, home.key));
    }
  }

  private void refuse(int host, Home home, int elsewhere) {
    counters.increment(SchedulerCounter.REFUSED_ASKS);
    outbox.send(
        host,
        new ActorMessage.Refused(
            home.type, home.key, elsewhere, home.sizeBytes(), weightFor(host, home)));
  }

  /**
   * A new object's weight is not known yet, so only a heavy one draws it down. One that keeps going
   * to and fro belongs to both hosts' groups, so the lower one must come up.
   */
  private int weightFor(int host, Home home) {
    if (host >= hostOf(home)) {
      return home.weight;
    }
    return home.movesDownIn(heat.period()) >= MAX_MOVES_DOWN
        ? Integer.MAX_VALUE
        : Math.clamp(HOT_USES_TO_PULL_DOWN * tuning.hotUses(), home.weight, Integer.MAX_VALUE);
  }

  /**
   * A busy object that no host has yet attracts only requests that have no other, or much lighter
   * ones.
   */
  private int betterHostFor(int host, ActorMessage.Ask ask, Home home) {
    boolean attracts =
        isBusy(home)
            && (isWithAHost(home)
                || ask.demand() == Demand.FOLLOW
                || Demand.outweighs(home.weight, ask.weight()));
    return attracts
            && ask.demand().yieldsTo(host, ask.weight(), hostOf(home), weightFor(host, home))
        ? hostOf(home)
        : ActorMessage.Refused.NOWHERE;
  }

  /** Otherwise a busy object would visit each of them, while its queue waits at that host. */
  private void sendOtherWaitersTo(int host, Home home) {
    for (int i = home.hasWaiters() ? home.waiters.size() - 1 : -1; i >= 0; i--) {
      Home.Waiter waiter = home.waiters.get(i);
      if (waiter.writes() && !waiter.insists() && waiter.host() != host) {
        refuse(home.waiters.remove(i).host(), home, host);
      }
    }
  }

  /**
   * A host that had given it back would have said so before this ask. A second copy would outlive
   * the return of the first, unknown to its owner.
   */
  private static boolean isOnItsWayTo(int host, Home home, boolean writes) {
    return home.holder == host || (!writes && home.hasCopyAt(host));
  }

  /** Luggage cannot be recalled, so whoever waits for it has had to wait for this. */
  private void moved(int host, Home home) {
    require(home.holder == Home.LUGGAGE, "only luggage moves without its owner", home);
    lentBytes.ended(home);
    handTo(host, home);
    serve(home);
  }

  private void returned(int from, ActorMessage.Returned returned) {
    Home home = homes.withHandle(returned.handle());
    if (returned.isCopy()) {
      require(returned.version() == null, "a copy is never written", home);
      require(home.hasCopyAt(from), "a copy comes back from the host that got it", home);
      home.copies.rem(from);
      raiseStampToThatOfCopy(home, returned.used());
      serve(home);
    } else {
      require(
          home.holder == from || home.holder == Home.LUGGAGE, "its holder returns an object", home);
      takeBack(home, returned.used(), returned.version());
    }
  }

  /**
   * Otherwise a writer that already has a lower position could change what the copy's readers saw.
   */
  private static void raiseStampToThatOfCopy(Home home, long used) {
    home.raiseUsed(used);
  }

  /** Serves the oldest waiter, be it a reader or a writer, or recalls what is in its way. */
  private void serve(Home home) {
    if (home.hasWaiters() && isBusy(home)) {
      sendOtherWaitersTo(hostOf(home), home);
    }
    while (home.hasWaiters()) {
      Home.Waiter oldest = home.waiters.getFirst();
      for (Home.Waiter waiter : home.waiters) {
        oldest = goesBefore(waiter, oldest) ? waiter : oldest;
      }
      if (home.isLent() || mustWaitForCopies(oldest, home)) {
        recall(home, oldest.age());
        return;
      }
      grant(home, oldest);
    }
    if (home.isFree()) {
      homes.mayForget(home);
    }
  }

  private static boolean goesBefore(Home.Waiter waiter, Home.Waiter other) {
    return waiter.age() < other.age();
  }

  private static boolean mustWaitForCopies(Home.Waiter waiter, Home home) {
    return waiter.writes() && home.hasCopies();
  }

  private void grant(Home home, Home.Waiter waiter) {
    int host = waiter.host();
    if (waiter.writes()) {
      require(home.isFree(), "a writer is the only holder", home);
      counters.increment(SchedulerCounter.GRANTS);
      handTo(host, home);
    } else {
      require(!home.hasCopyAt(host), "a host has one copy at most", home);
      counters.increment(SchedulerCounter.READ_COPIES);
      home.copies = home.copies == null ? new IntArrayList(2) : home.copies;
      home.copies.add(host);
      home.waiters.removeIf(other -> other.host() == host && !other.writes());
      home.recalledAge = Long.MAX_VALUE;
    }
    outbox.send(
        host,
        new ActorMessage.Granted(
            homes.withValue(home).loan(),
            !waiter.writes(),
            isBusy(home),
            isBusy(home) ? home.weight : 0));
    homes.dropIfLarge(home);
  }

  private void handTo(int host, Home home) {
    home.noteMoveTo(host, heat.period());
    home.holder = host;

    home.preferredHost = topology.isSlowHost(host) ? home.preferredHost : host;
    home.recalledAge = Long.MAX_VALUE;
    if (home.hasWaiters()) {
      home.waiters.removeIf(other -> other.host() == host);
    }
  }

  private void recall(Home home, long age) {
    if (home.holder == Home.LUGGAGE || age >= home.recalledAge) {
      return;
    }
    home.recalledAge = age;
    ActorMessage.Recall recall = new ActorMessage.Recall(age, home.type, home.key);
    if (home.isLent()) {
      counters.increment(SchedulerCounter.RECALLS);
      outbox.send(home.holder, recall);
    } else {
      counters.increment(SchedulerCounter.COPY_RECALLS);
      home.copies.forEach((int host) -> outbox.send(host, recall));
    }
  }

  /**
   * Each barrier follows its sender's versions on one link, so the last one completes the snapshot.
   */
  private void barrier(int epoch, int count) {
    int ahead = epoch - homes.epoch();
    require(ahead == 1 || ahead == 2, "barriers are for the snapshot under way, or the next");
    barrierCount += ahead == 1 ? count : 0;
    nextBarrierCount += ahead == 1 ? 0 : count;
    cutIfComplete();
  }

  private void cutIfComplete() {
    if (hasAllBarriers()) {
      require(part == null, "a part is taken before the next is cut");
      counters.increment(SchedulerCounter.SNAPSHOT_CUTS);
      barrierCount = nextBarrierCount;
      nextBarrierCount = 0;
      dueBarrierCount = UNKNOWN;
      part = new Part(homes.epoch() + 1, homes.endEpoch());
    }
  }

  private boolean hasAllBarriers() {
    return barrierCount == dueBarrierCount;
  }
}
