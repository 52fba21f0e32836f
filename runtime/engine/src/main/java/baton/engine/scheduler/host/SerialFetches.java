package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Topology;

/**
 * A heuristic: hurries the asks that follow each other one by one while a queue waits, since their
 * round trips alone set its pace. Each costs two frames of its own, so a host hurries one at a
 * time. Its gain is in journal page 265.
 */
final class SerialFetches {
  private final Topology topology;
  private final int minFruitlessLooks;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;

  /** What was last hurried, or null. */
  private Residence last;

  SerialFetches(ActorContext context, ActorOutbox outbox, SchedulerCounters counters) {
    topology = context.topology();
    minFruitlessLooks = context.tuning().looksBeforeHurry();
    this.outbox = outbox;
    this.counters = counters;
  }

  /** Call it once the request has asked for what it lacks. */
  void asked(Parcel parcel, boolean isChased) {
    boolean holdsUpOthers =
        (isChased && parcel.isOverdue)
            || (parcel.anchor != null
                && parcel.anchor.residence.fruitlessLooks >= minFruitlessLooks);
    if (!holdsUpOthers || parcel.missingCount != 1 || isUnderWay()) {
      return;
    }
    for (ObjectPin pin : parcel.pins.reversed()) {
      if (!pin.isServed()) {
        hurry(pin.slot);
        return;
      }
    }
  }

  /** Whether an answer is due within one round trip. */
  boolean isUnderWay() {
    return last != null && last.awaitsAnswer();
  }

  void hurry(HostedSlot slot) {
    last = slot.residence;
    if (isUnderWay()) {
      counters.increment(SchedulerCounter.HURRIED_ASKS);
      outbox.sendToOwner(slot.key, new ActorMessage.Hurry());
      outbox.hurry(topology.ownerOf(slot.key));
    }
  }
}
