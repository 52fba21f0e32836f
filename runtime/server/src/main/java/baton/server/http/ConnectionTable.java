package baton.server.http;

import baton.server.http.exchange.ResponseRoom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the open connections, and the memory that they hold while they wait for their clients to
 * send or to read. At either bound it evicts whichever has made no progress for longest, since to
 * refuse the newcomer would let a client that does nothing lock out all others.
 *
 * <p>A response is made only once there is room for it. A large one waits for clients that are
 * still reading, and evicts only those that have had a tenth of their timeout.
 *
 * <p>A connection is anonymous until one of its requests is allowed on a route that is not public.
 * Anonymous ones have a small bound of their own on memory, and are the first to be closed.
 */
final class ConnectionTable implements ResponseRoom {
  /** Any thread may call these. */
  interface Member {
    /** When a request last finished arriving, or a response finished leaving. */
    long progressNanos();

    boolean awaitsWorker();

    /**
     * Frees the memory that it holds for its client, by closing if need be, and calls {@link
     * #noteShed}.
     */
    void shed();

    void close();
  }

  /** The largest response and the largest body, which one connection may hold on any heap. */
  private static final long MAX_LONE_BYTES = 96 << 20;

  /** An exact order of use would take the lock for every request. */
  private static final int EVICTION_SAMPLE = 16;

  /** Every connection starts as anonymous, so this part of the bound is kept for them. */
  private static final int ANONYMOUS_SHARE = 16;

  /** A response of this size evicts at once, so that no slow client can delay it. */
  private static final int SMALL_RESPONSE_BYTES = 64 << 10;

  private static final int PATIENCES_IN_A_TIMEOUT = 10;

  private record Holding(long bytes, long sinceNanos) {}

  /** What evicted members hold until their own threads get round to freeing it. */
  private final Map<Member, Long> unshed = new HashMap<>();

  private long unshedBytes;
  private long reservedBytes;
  private final long patienceNanos;
  private final int maxConnections;
  private final Group anonymous;
  private final Group authorized;
  private long evictionCount;

  ConnectionTable(HttpLimits limits) {
    patienceNanos = limits.timeout().toNanos() / PATIENCES_IN_A_TIMEOUT;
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

  @Override
  public synchronized boolean reserve(long bytes) {
    long maxBytes = authorized.maxHeldBytes;
    long pendingBytes = unshedBytes + reservedBytes;
    // One that exceeds the bound must get its turn too, though some client always holds a little.
    boolean fits =
        authorized.heldBytes + pendingBytes + Math.min(bytes, maxBytes / 4 * 3) <= maxBytes / 8 * 7;
    boolean mayEvict =
        bytes <= SMALL_RESPONSE_BYTES
            ? unshedBytes <= maxBytes / 8
            : pendingBytes <= maxBytes / 8 && authorized.hasStalledHolder();
    reservedBytes += fits || mayEvict ? bytes : 0;
    return fits || mayEvict;
  }

  @Override
  public synchronized void made(long bytes) {
    reservedBytes -= bytes;
  }

  synchronized void noteShed(Member member) {
    unshedBytes -= Objects.requireNonNullElse(unshed.remove(member), 0L);
  }

  synchronized void remove(Member member) {
    noteShed(member);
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

  private final class Group {
    private final long maxHeldBytes;
    private final SequencedSet<Member> members = new LinkedHashSet<>();

    /** The first has held memory for longest without progress. */
    private final SequencedMap<Member, Holding> holders = new LinkedHashMap<>();

    private long heldBytes;

    Group(long maxHeldBytes) {
      this.maxHeldBytes = maxHeldBytes;
    }

    void hold(Member member, long bytes, boolean hasProgressed) {
      Holding before = holders.get(member);
      heldBytes += bytes - (before == null ? 0 : before.bytes);
      if (bytes == 0) {
        holders.remove(member);
      } else if (hasProgressed || before == null) {
        holders.putLast(member, new Holding(bytes, System.nanoTime()));
      } else {
        holders.put(member, new Holding(bytes, before.sinceNanos));
      }
    }

    boolean hasStalledHolder() {
      return !holders.isEmpty()
          && System.nanoTime() - holders.firstEntry().getValue().sinceNanos >= patienceNanos;
    }

    boolean remove(Member member) {
      hold(member, 0, false);
      return members.remove(member);
    }

    List<Member> removeExcessHolders() {
      List<Member> victims = new ArrayList<>();
      while (heldBytes > maxHeldBytes && (holders.size() > 1 || heldBytes > MAX_LONE_BYTES)) {
        victims.add(holders.firstEntry().getKey());
        long bytes = holders.firstEntry().getValue().bytes;
        unshed.merge(victims.getLast(), bytes, Long::sum);
        unshedBytes += bytes;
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
