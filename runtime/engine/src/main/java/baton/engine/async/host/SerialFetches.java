package baton.engine.async.host;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.AsyncOutbox;
import baton.engine.async.wire.Topology;

/**
 * A heuristic: hurries the asks that follow each other one by one while a queue waits, since their
 * round trips alone set its pace. Each costs two frames of its own, so a host hurries one at a
 * time. Its gain is in journal page 265.
 */
final class SerialFetches {
  private final Topology topology;
  private final int minFruitlessLooks;
  private final AsyncOutbox outbox;
  private final AsyncCounters counters;

  /** What was last hurried, or null. */
  private Residence last;

  SerialFetches(AsyncContext context, AsyncOutbox outbox, AsyncCounters counters) {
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
      counters.increment(AsyncCounter.HURRIED_ASKS);
      outbox.sendToOwner(slot.key, new AsyncMessage.Hurry());
      outbox.hurry(topology.ownerOf(slot.key));
    }
  }
}
