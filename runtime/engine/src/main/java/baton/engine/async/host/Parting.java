package baton.engine.async.host;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.AsyncOutbox;
import baton.engine.async.wire.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * A heuristic: finds which busy objects were used together in a period. A host with more than its
 * share of the requests keeps its busiest group, and hands others to other hosts. Objects that meet
 * only move upwards, so without this all would end on the highest host.
 *
 * <p>Positions count the whole cluster's requests, so a host knows its share without any report.
 */
final class Parting {
  /** A node of a union-find forest, for some residents in one period. */
  static final class Group {
    private Group parent = this;

    // Of the whole group, at its root.
    private long requestCount;
    private long bytes;
    private boolean isPinned;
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

  private final Topology topology;
  private final int minRequestCount;
  private final int sharePercent;
  private final Residents residents;
  private final AsyncOutbox outbox;
  private final AsyncCounters counters;
  private final List<HostedSlot> members = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();

  // The request that last used a busy object, and its group.
  private long lastPosition = -1;
  private Group lastGroup;

  private long firstPosition;
  private long requestCount;
  private int turn;

  Parting(AsyncContext context, Residents residents, AsyncOutbox outbox, AsyncCounters counters) {
    topology = context.topology();
    minRequestCount = context.tuning().partingRequests();
    sharePercent = context.tuning().sharePercent();
    this.residents = residents;
    this.outbox = outbox;
    this.counters = counters;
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
      lastPosition = position;
      lastGroup = group;
      group.requestCount++;
      requestCount++;
    } else if (group != lastGroup) {
      Group larger = group.requestCount > lastGroup.requestCount ? group : lastGroup;
      larger.requestCount = group.requestCount + lastGroup.requestCount;
      group.parent = larger;
      lastGroup.parent = larger;
      lastGroup = larger;
    }
  }

  void endPeriod() {
    long shareCount =
        (lastPosition - firstPosition + 1) * sharePercent / 100 / topology.hostCount();
    if (topology.hostCount() > 1 && 100 * requestCount > CROWDED_PERCENT * shareCount) {
      choose(requestCount - shareCount);
    }
    for (HostedSlot slot : members) {
      int nextHost = slot.residence.group.root().nextHost;
      slot.residence.group = null;
      if (nextHost != STAYS && slot.allows(true)) {
        outbox.sendToOwner(slot.key, new AsyncMessage.Reassigned(slot.handle, nextHost));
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
      group.isPinned |= !slot.residence.pins.isEmpty();
      busiest = busiest == null || group.requestCount > busiest.requestCount ? group : busiest;
    }
    long countLeft = excessCount;
    long bytesLeft = MAX_MOVED_BYTES;
    for (Group group : groups) {
      boolean mayGo = group.parent == group && group != busiest && !group.isPinned;
      if (mayGo
          && group.requestCount >= minRequestCount
          && group.requestCount / 2 <= countLeft
          && group.bytes <= bytesLeft) {
        counters.increment(AsyncCounter.GROUPS_HANDED_OVER);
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
    return host < topology.lowestHostInUse() ? nextOtherHost() : host;
  }
}
