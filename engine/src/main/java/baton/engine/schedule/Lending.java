package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Brings a huddle its objects, as they were before the prefix, and sends them home afterwards. */
final class Lending {
  /** Above this for each visitor, calling an object is cheaper than copying it. */
  private static final int MOST_COPIED_BYTES_PER_VISITOR = 4096;

  private final Worksite site;
  private final Outbox outbox;
  private final boolean mayCopy;

  Lending(Worksite site, Outbox outbox, boolean mayCopy) {
    this.site = site;
    this.outbox = outbox;
    this.mayCopy = mayCopy;
  }

  void lend(HuddlePlan plan) {
    for (Timeline timeline : site.timelines().inPrefix()) {
      int host = commonHost(timeline, plan);
      if (host != HuddlePlan.NO_HOST && !timeline.isCopied) {
        boolean sparesHost = host == plan.overloadedHost() && isCreatedLast(timeline);
        move(timeline, sparesHost ? site.self() : host);
      } else if (mayCopy && !timeline.wasWritten && timeline.visitors.count() > 0) {
        copy(timeline, plan);
      }
    }
  }

  void borrow(EntityType type, String key, byte[] state, boolean isCopy) {
    site.timelines().borrow(type, key, state).isCopied = isCopy;
  }

  /** An object that was not written need not travel: its owner still has that state. */
  void sendHome() {
    for (Timeline timeline : site.timelines().inPrefix()) {
      if (timeline.isBorrowed && timeline.lastWrite != null && timeline.entity != null) {
        int owner = site.placement().ownerOf(timeline.key);
        outbox.homecoming(owner, timeline, site.timelines().encodeLive(timeline));
      }
    }
  }

  private void move(Timeline timeline, int host) {
    timeline.rollBack(site.runner().undo());
    if (host != site.self()) {
      site.counters().increment(Counter.LOANS);
      timeline.lentTo = host;
      outbox.loan(host, timeline, site.timelines().encode(timeline));
    }
  }

  /** Nobody wrote it, so each huddle that read it may have its own. */
  private void copy(Timeline timeline, HuddlePlan plan) {
    Int2IntOpenHashMap visitorsByHost = new Int2IntOpenHashMap(2);
    for (int i = 0; i < timeline.visitors.count(); i++) {
      int host = plan.hostOf(timeline.visitors.get(i));
      if (host != HuddlePlan.NO_HOST && host != site.self()) {
        visitorsByHost.addTo(host, 1);
      }
    }
    for (Int2IntMap.Entry visitors : visitorsByHost.int2IntEntrySet()) {
      if (timeline.encodedBytes / MOST_COPIED_BYTES_PER_VISITOR < visitors.getIntValue()) {
        site.counters().increment(Counter.COPIES);
        timeline.isCopied = true;
        outbox.loan(visitors.getIntKey(), timeline, site.timelines().encode(timeline));
      }
    }
  }

  /**
   * Creating an object, as the last thing that a transaction does, cannot send it back to the
   * huddle. So it may as well leave for that, and make its reply here.
   */
  private static boolean isCreatedLast(Timeline timeline) {
    return timeline.encoded == Timeline.ABSENT
        && timeline.visitors.count() == 1
        && timeline.lastWrite != null
        && timeline.lastWrite.stay.lastVisit instanceof Visit last
        && last.outcome instanceof Outcome.Committed
        && last.input instanceof Visit.Call call
        && call.key().equals(timeline.key);
  }

  private static int commonHost(Timeline timeline, HuddlePlan plan) {
    int count = timeline.visitors.count();
    int host = count == 0 ? HuddlePlan.NO_HOST : plan.hostOf(timeline.visitors.get(0));
    // The visitors of a written object are one group.
    for (int i = 1; i < count && !timeline.wasWritten; i++) {
      if (plan.hostOf(timeline.visitors.get(i)) != host) {
        return HuddlePlan.NO_HOST;
      }
    }
    return host;
  }
}
