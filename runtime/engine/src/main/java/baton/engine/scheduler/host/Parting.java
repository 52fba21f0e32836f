package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * A heuristic: finds which busy objects were used together in a period. A host with more than its
 * share of the requests keeps its busiest group, and hands others to other hosts. Groups that have
 * once been tangled stay together otherwise. A host that is not in use has no share.
 *
 * <p>Positions count the whole cluster's requests, so a host knows its share without any report.
 */
final class Parting {
  /** A node of a union-find forest, for some residents in one period. */
  static final class Group {
    private Group parent = this;

    // Of the whole group, at its root.
    private long requestCount;
    private long crossingCount;
    private long bytes;
    private boolean isBarred;
    private int nextHost = STAYS;

    private Group root() {
      Group group = this;
      while (group.parent != group) {
        group.parent = group.parent.parent;
        group = group.parent;
      }
      return group;
    }
  }

  private static final int STAYS = -1;
  private static final int CROWDED_PERCENT = 125;
  private static final int MAX_MOVED_BYTES = 2 << 20;

  /**
   * An object that is used this much less than a request's first does not join their groups. It
   * could go to and fro.
   */
  private static final int MUCH_LIGHTER = 32;

  /** A group may leave only if that happens to at most one of its requests in this many. */
  private static final int REQUESTS_FOR_A_CROSSING = 8;

  private static final int CROSSINGS_FOR_A_STRAY = 4;

  private final int minRequestCount;
  private final int sharePercent;
  private final Residents residents;
  private final ActorOutbox outbox;
  private final SchedulerCounters counters;
  private final List<HostedSlot> members = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();

  // The request that last used a busy object, its group, and the uses of its first such object.
  private long lastPosition = -1;
  private Group lastGroup;
  private long firstUses;

  private Topology topology;
  private long firstPosition;
  private long requestCount;
  private int turn;

  Parting(
      ActorContext context, Residents residents, ActorOutbox outbox, SchedulerCounters counters) {
    topology = context.topology();
    minRequestCount = context.tuning().partingRequests();
    sharePercent = context.tuning().sharePercent();
    this.residents = residents;
    this.outbox = outbox;
    this.counters = counters;
  }

  void useHostsOf(Topology inUse) {
    topology = inUse;
  }

  /** The request at that position has used the busy resident. */
  void used(HostedSlot slot, long position) {
    if (slot.residence.group == null) {
      firstPosition = members.isEmpty() ? position : firstPosition;
      members.add(slot);
      if (position != lastPosition) {
        groups.add(new Group());
      }
      slot.residence.group = position == lastPosition ? lastGroup : groups.getLast();
    }
    Group group = slot.residence.group.root();
    if (group != slot.residence.group) {
      slot.residence.group = group;
    }
    if (position != lastPosition) {
      firstUses = slot.residence.recentUses();
      lastPosition = position;
      lastGroup = group;
      group.requestCount++;
      requestCount++;
    } else if (group != lastGroup && MUCH_LIGHTER * slot.residence.recentUses() < firstUses) {
      group.crossingCount++;
      lastGroup.crossingCount++;
    } else if (group != lastGroup) {
      Group larger = group.requestCount > lastGroup.requestCount ? group : lastGroup;
      larger.requestCount = group.requestCount + lastGroup.requestCount;
      larger.crossingCount = group.crossingCount + lastGroup.crossingCount;
      group.parent = larger;
      lastGroup.parent = larger;
      lastGroup = larger;
    }
  }

  /**
   * The request at that position speaks against its group's leaving, as one does that did not find
   * its own way here.
   */
  void holdBack(long position) {
    if (position == lastPosition) {
      lastGroup.crossingCount += CROSSINGS_FOR_A_STRAY;
    }
  }

  void endPeriod() {
    long shareCount =
        (lastPosition - firstPosition + 1) * sharePercent / 100 / topology.usableHostCount();
    if (!topology.isInUse(outbox.self())) {
      choose(requestCount);
    } else if (topology.usableHostCount() > 1
        && 100 * requestCount > CROWDED_PERCENT * shareCount) {
      choose(requestCount - shareCount);
    }
    for (HostedSlot slot : members) {
      int nextHost = slot.residence.group.root().nextHost;
      slot.residence.group = null;
      if (nextHost != STAYS && slot.allows(true)) {
        outbox.sendToOwner(slot.key, new ActorMessage.Reassigned(slot.handle, nextHost));
        residents.giveBack(slot);
      }
    }
    members.clear();
    groups.clear();
    requestCount = 0;
  }

  private void choose(long excessCount) {
    Group busiest = null;
    for (HostedSlot slot : members) {
      Group group = slot.residence.group.root();
      group.bytes += slot.sizeBytes();
      group.isBarred |= !slot.residence.bars.isEmpty();
      busiest = busiest == null || group.requestCount > busiest.requestCount ? group : busiest;
    }
    long countLeft = excessCount;
    long bytesLeft = MAX_MOVED_BYTES;
    for (Group group : groups) {
      boolean mayGo =
          group.parent == group
              && (group != busiest || !topology.isInUse(outbox.self()))
              && !group.isBarred
              && REQUESTS_FOR_A_CROSSING * group.crossingCount <= group.requestCount;
      if (mayGo
          && group.requestCount >= minRequestCount
          && 100 * group.requestCount <= CROWDED_PERCENT * countLeft
          && group.bytes <= bytesLeft) {
        counters.increment(SchedulerCounter.GROUPS_HANDED_OVER);
        countLeft -= group.requestCount;
        bytesLeft -= group.bytes;
        group.nextHost = nextOtherHost();
      }
    }
  }

  private int nextOtherHost() {
    turn = turn % (topology.hostCount() - 1) + 1;
    int host =
        topology.host(Math.floorMod(outbox.self() - topology.host(0) - turn, topology.hostCount()));
    return topology.isInUse(host) ? host : nextOtherHost();
  }
}
