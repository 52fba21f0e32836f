package baton.server.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the open connections, and the memory that they hold while they wait for their clients to
 * send or to read. At either bound it evicts whichever has made no progress for longest, since to
 * refuse the newcomer would let a client that does nothing lock out all others.
 *
 * <p>A connection is anonymous until one of its requests is allowed on a route that is not public.
 * Anonymous ones have a small bound of their own on memory, and are the first to be closed.
 */
final class ConnectionTable {
  /** Any thread may call these. */
  interface Member {
    /** When a request last finished arriving, or a response finished leaving. */
    long progressNanos();

    boolean awaitsWorker();

    /** Frees the memory that it holds for its client, by closing if need be. */
    void shed();

    void close();
  }

  /** The largest response and the largest body, which one connection may hold on any heap. */
  private static final long MAX_LONE_BYTES = 96 << 20;

  /** An exact order of use would take the lock for every request. */
  private static final int EVICTION_SAMPLE = 16;

  /** Every connection starts as anonymous, so this part of the bound is kept for them. */
  private static final int ANONYMOUS_SHARE = 16;

  private final int maxConnections;
  private final Group anonymous;
  private final Group authorized;
  private long evictionCount;

  ConnectionTable(HttpLimits limits) {
    maxConnections = limits.connections();
    anonymous = new Group(limits.memoryBytes() / 8);
    // Bodies that are arriving are also charged to the budget for requests, and must not fill it.
    authorized = new Group(limits.memoryBytes() / 4 * 3);
  }

  /** False if the table is full, and no connection was found that can be closed. */
  boolean add(Member newcomer) {
    Member victim = null;
    synchronized (this) {
      if (size() >= maxConnections) {
        boolean hasManyAnonymous = anonymous.members.size() > maxConnections / ANONYMOUS_SHARE;
        victim = hasManyAnonymous ? null : authorized.removeIdlest();
        victim = victim == null ? anonymous.removeIdlest() : victim;
        if (victim == null) {
          return false;
        }
        evictionCount++;
      }
      anonymous.members.add(newcomer);
    }
    if (victim != null) {
      victim.close();
    }
    return true;
  }

  /** The member must then say again what it holds. */
  synchronized void authorize(Member member) {
    if (anonymous.remove(member)) {
      authorized.members.add(member);
    }
  }

  /** Records all that the member holds now. It may shed any member, this one included. */
  void hold(Member member, long bytes, boolean hasProgressed) {
    List<Member> victims;
    synchronized (this) {
      Group group = authorized.members.contains(member) ? authorized : anonymous;
      if (!group.members.contains(member)) {
        return;
      }
      group.hold(member, bytes, hasProgressed);
      victims = group.removeExcessHolders();
      evictionCount += victims.size();
    }
    victims.forEach(Member::shed);
  }

  synchronized void remove(Member member) {
    anonymous.remove(member);
    authorized.remove(member);
  }

  synchronized int size() {
    return anonymous.members.size() + authorized.members.size();
  }

  synchronized long heldBytes() {
    return anonymous.heldBytes + authorized.heldBytes;
  }

  synchronized long evictionCount() {
    return evictionCount;
  }

  private static final class Group {
    private final long maxHeldBytes;
    private final SequencedSet<Member> members = new LinkedHashSet<>();

    /** The first has held memory for longest without progress. */
    private final SequencedMap<Member, Long> holders = new LinkedHashMap<>();

    private long heldBytes;

    Group(long maxHeldBytes) {
      this.maxHeldBytes = maxHeldBytes;
    }

    void hold(Member member, long bytes, boolean hasProgressed) {
      heldBytes += bytes - holders.getOrDefault(member, 0L);
      if (bytes == 0) {
        holders.remove(member);
      } else if (hasProgressed) {
        holders.putLast(member, bytes);
      } else {
        holders.put(member, bytes);
      }
    }

    boolean remove(Member member) {
      hold(member, 0, false);
      return members.remove(member);
    }

    List<Member> removeExcessHolders() {
      List<Member> victims = new ArrayList<>();
      while (heldBytes > maxHeldBytes && (holders.size() > 1 || heldBytes > MAX_LONE_BYTES)) {
        victims.add(holders.firstEntry().getKey());
        hold(victims.getLast(), 0, false);
      }
      return victims;
    }

    /** Null if all of the sample wait for the worker. */
    Member removeIdlest() {
      Member idlest = null;
      for (int left = Math.min(EVICTION_SAMPLE, members.size()); left > 0; left--) {
        Member next = members.removeFirst();
        members.addLast(next);
        if (!next.awaitsWorker()
            && (idlest == null || next.progressNanos() - idlest.progressNanos() < 0)) {
          idlest = next;
        }
      }
      if (idlest != null) {
        remove(idlest);
      }
      return idlest;
    }
  }
}
