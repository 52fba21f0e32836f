package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/** Brings a huddle its objects, as they were before the prefix, and sends them home afterwards. */
final class Lending {
  /** Above this for each visitor, calling an object is cheaper than copying it. */
  private static final int MOST_COPIED_BYTES_PER_VISITOR = 4096;

  private static final int NO_TICKET = -1;

  private final Worksite site;
  private final Outbox outbox;
  private final boolean mayCopy;

  Lending(Worksite site, Outbox outbox, boolean mayCopy) {
    this.site = site;
    this.outbox = outbox;
    this.mayCopy = mayCopy;
  }

  /** Only a prefix's first huddle lends {@link Belongings}. */
  void lend(HuddlePlan plan, boolean isFirst) {
    List<Timeline> timelines = site.timelines().inPrefix();
    for (int ticket = 0; ticket < timelines.size(); ticket++) {
      Timeline timeline = timelines.get(ticket);
      int host = commonHost(timeline, plan);
      if (host != HuddlePlan.NO_HOST && !timeline.isCopied) {
        if (host == site.self() || (host == plan.overloadedHost() && isCreatedLast(timeline))) {
          timeline.rollBack(site.runner().undo());
        } else {
          move(timeline, host, isFirst && isBelonging(timeline) ? ticket : NO_TICKET);
        }
      } else if (mayCopy && !timeline.wasWritten && timeline.visitors.count() > 0) {
        copy(timeline, plan);
      }
    }
  }

  void borrow(EntityType type, String key, byte[] state, boolean isCopy) {
    site.timelines().borrow(type, key, state).isCopied = isCopy;
  }

  void takeBack(int ticket, byte[] state) {
    Timeline timeline = site.timelines().inPrefix().get(ticket);
    if (!timeline.isRecalled) {
      timeline.givenBack = state;
    }
  }

  void recall(int ticket) {
    site.timelines().inPrefix().get(ticket).recall();
  }

  void welcomeHome(EntityType type, String key, byte[] state) {
    Timeline timeline = site.timelines().find(type, key);
    timeline.recall(); // The real recall may come later in the same round.
    timeline.givenBack = state;
  }

  /** An object that was not written need not travel: its owner still has that state. */
  void sendHome() {
    for (Timeline timeline : site.timelines().inPrefix()) {
      if (timeline.isBorrowed && timeline.isChanged()) {
        int owner = site.placement().ownerOf(timeline.key);
        outbox.homecoming(owner, timeline, site.timelines().encodeLive(timeline));
      }
    }
  }

  /** A large object has room for many, so a single visitor is more likely to be a wrong guess. */
  private boolean isBelonging(Timeline timeline) {
    return !timeline.visitors.isShared()
        && timeline.isSmall()
        && !site.wanderers().contains(timeline.type);
  }

  private void move(Timeline timeline, int host, int ticket) {
    int visitor = timeline.visitors.get(0);
    site.timelines().rollBackToLend(timeline);
    site.counters().increment(Counter.LOANS);
    timeline.lentTo = host;
    byte[] state = site.timelines().encode(timeline);
    if (ticket == NO_TICKET) {
      outbox.loan(host, timeline, state);
    } else {
      outbox.belonging(host, visitor, ticket, timeline, state);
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
