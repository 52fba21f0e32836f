package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SlotList;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets a long or wide request read busy objects that stay with their hosts, so that nobody waits
 * for it. Its seal names them, and the sequencer tells each holder the request's position, in turn
 * with that holder's own batches. So the holder has just the right version then. It raises the
 * stamp, as for a peek, and sends the value.
 *
 * <p>The stamps alone decide whether the run counts. After a few that did not, the request fetches
 * its objects like any other. The gain is in journal page 264.
 */
final class RemoteReads {
  /** What one request reads elsewhere. */
  static final class Plan {
    /** The values that have come for its present position. */
    final SlotList<HostedSlot> values = new SlotList<>();

    private final Map<Integer, List<Need>> needsByHost = new TreeMap<>();
    private long bytesLeft;
    private long sealNumber;
    private int awaitedCount;

    private Plan(ActorContext context) {
      bytesLeft = context.roomBytes() / PLANS_IN_A_ROOM;
    }

    boolean hasRoom() {
      return bytesLeft >= 0;
    }
  }

  /** If there are more, it is cheaper that their objects meet on one host. */
  private static final int MAX_WIDE_AT_ONCE = 2;

  private static final int MAX_ATTEMPTS = 4;
  private static final int PLANS_IN_A_ROOM = 4;

  private final ActorContext context;
  private final StepExecutor executor;
  private final WorkLog work;
  private final Residents residents;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;

  /** The requests that have a plan. */
  private final List<Parcel> readers = new ArrayList<>();

  RemoteReads(
      ActorContext context,
      StepExecutor executor,
      WorkLog work,
      Residents residents,
      ActorOutbox outbox,
      SchedulerCounters counters) {
    this.context = context;
    this.executor = executor;
    this.work = work;
    this.residents = residents;
    this.outbox = outbox;
    this.counters = counters;
  }

  /** Gives a plan to a request that is heavy, or reads many busy objects. */
  void admit(Parcel parcel) {
    if (context.topology().isSlowHost(outbox.self())
        || (readers.size() < MAX_WIDE_AT_ONCE && isWide(parcel.join.needs()))) {
      parcel.remote = new Plan(context);
      readers.add(parcel);
    }
  }

  /**
   * An owner has said where an object is. Each plan that only reads it takes it in place of a pin.
   */
  void located(ActorMessage.Refused refused) {
    if (readers.isEmpty()
        || refused.host() == ActorMessage.Refused.NOWHERE
        || !(residents.findEvenIfMissing(refused.type(), refused.key())
            instanceof HostedSlot slot)) {
      return;
    }
    for (ObjectPin pin : List.copyOf(slot.residence.pins)) {
      if (pin.parcel.remote instanceof Plan plan
          && !pin.writes
          && !pin.isServed()
          && (plan.bytesLeft -= refused.bytes()) >= 0) {
        plan.needsByHost
            .computeIfAbsent(refused.host(), _ -> new ArrayList<>())
            .add(new Need(slot.type, slot.key, false));
        pin.remove();
        pin.parcel.pins.remove(pin);
        residents.wake(pin.parcel);
      }
    }
  }

  boolean hasAny(Parcel parcel) {
    return parcel.remote != null && !parcel.remote.needsByHost.isEmpty();
  }

  /** Returns what the seal of that number must name. The request is null unless it is alone. */
  List<ActorMessage.Seal.Reads> sealing(Parcel parcel, long sealNumber) {
    if (parcel == null || !hasAny(parcel)) {
      return List.of();
    }
    Plan plan = parcel.remote;
    require(
        plan.awaitedCount == 0 && plan.values.inOrder().isEmpty(),
        "a value is shown for one position",
        parcel);
    plan.sealNumber = sealNumber;
    plan.awaitedCount = plan.needsByHost.size();
    return plan.needsByHost.entrySet().stream()
        .map(each -> new ActorMessage.Seal.Reads(each.getKey(), each.getValue()))
        .toList();
  }

  /** Answers another host's request. What is not here any more is left out. */
  void show(ActorMessage.Show show) {
    List<Loan> values = new ArrayList<>();
    for (Need need : show.needs()) {
      if (residents.find(need.type(), need.key()) instanceof HostedSlot slot) {
        counters.increment(SchedulerCounter.REMOTE_READS);
        slot.stamp(show.position());
        byte[] stored = executor.encode(slot);
        work.shown(slot, stored);
        values.add(new Loan(slot.type, slot.key, Loan.PEEKED, slot.written, slot.used, stored));
      }
    }
    outbox.send(show.reader(), new ActorMessage.Shown(show.number(), values));
  }

  void shown(ActorMessage.Shown shown) {
    for (Parcel parcel : readers) {
      if (awaitsValues(parcel) && parcel.remote.sealNumber == shown.number()) {
        for (Loan value : shown.values()) {
          if (parcel.remote.values.find(value.type(), value.key()) == null) {
            parcel
                .remote
                .values
                .add(new HostedSlot(value.type(), value.key()))
                .fill(value, HostedSlot.Access.COPY);
          }
        }
        parcel.remote.awaitedCount--;
        residents.wake(parcel);
      }
    }
  }

  boolean awaitsValues(Parcel parcel) {
    return parcel.remote != null && parcel.remote.awaitedCount > 0;
  }

  /** Turns the plan back into pins, since the request has given up its position or moves on. */
  void undo(Parcel parcel) {
    if (parcel.remote instanceof Plan plan) {
      plan.needsByHost.values().stream()
          .flatMap(List::stream)
          .forEach(
              need -> {
                boolean writes =
                    plan.values.find(need.type(), need.key()) instanceof HostedSlot value
                        && value.isChanged()
                        && !parcel.join.submission().isRead();
                ObjectPin.of(parcel, residents.open(need.type(), need.key()), writes);
              });
      parcel.remote = new Plan(context);
      if (parcel.attemptCount + parcel.endedLeaseCount >= MAX_ATTEMPTS) {
        forget(parcel);
      }
    }
  }

  /** From now on the request reads nothing elsewhere. */
  void forget(Parcel parcel) {
    if (parcel.remote != null) {
      parcel.remote = null;
      readers.remove(parcel);
    }
  }

  private boolean isWide(List<Need> needs) {
    int minCount = context.tuning().minRemoteReads();
    return needs.size() >= minCount
        && needs.stream().filter(need -> !need.writes()).count() >= minCount;
  }
}
