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
  /** A node of a union-find forest, for one resident in one period. */
  static final class Member {
    private final HostedSlot slot;
    private Member parent = this;

    // Of the whole group, at its root.
    private long requestCount;
    private long bytes;
    private boolean isPinned;
    private int nextHost = STAYS;

    private Member(HostedSlot slot) {
      this.slot = slot;
    }

    private Member root() {
      Member member = this;
      while (member.parent != member) {
        member.parent = member.parent.parent;
        member = member.parent;
      }
      return member;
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
  private final List<Member> members = new ArrayList<>();

  // The request that last used a busy object, and its group.
  private long lastPosition = -1;
  private Member lastGroup;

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
    if (slot.residence.member == null) {
      firstPosition = members.isEmpty() ? position : firstPosition;
      slot.residence.member = new Member(slot);
      members.add(slot.residence.member);
    }
    Member group = slot.residence.member.root();
    if (position != lastPosition) {
      lastPosition = position;
      lastGroup = group;
      group.requestCount++;
      requestCount++;
    } else if (group != lastGroup) {
      group.parent = lastGroup;
      lastGroup.requestCount += group.requestCount;
    }
  }

  void endPeriod() {
    long shareCount =
        (lastPosition - firstPosition + 1) * sharePercent / 100 / topology.hostCount();
    if (topology.hostCount() > 1 && 100 * requestCount > CROWDED_PERCENT * shareCount) {
      choose(requestCount - shareCount);
    }
    for (Member member : members) {
      HostedSlot slot = member.slot;
      slot.residence.member = null;
      if (member.root().nextHost != STAYS && slot.allows(true)) {
        outbox.sendToOwner(
            slot.key, new AsyncMessage.Reassigned(slot.handle, member.root().nextHost));
        residents.giveBack(slot);
      }
    }
    members.clear();
    requestCount = 0;
  }

  private void choose(long excessCount) {
    Member busiest = null;
    for (Member member : members) {
      Member group = member.root();
      group.bytes += member.slot.sizeBytes();
      group.isPinned |= !member.slot.residence.pins.isEmpty();
      busiest = busiest == null || group.requestCount > busiest.requestCount ? group : busiest;
    }
    long countLeft = excessCount;
    long bytesLeft = MAX_MOVED_BYTES;
    for (Member group : members) {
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
    return topology.host(
        Math.floorMod(outbox.self() - topology.host(0) - turn, topology.hostCount()));
  }
}
