package baton.abi.run;

import baton.abi.codec.LockIds;
import baton.abi.jar.JarLoader;
import baton.abi.jar.Loading;
import baton.abi.journal.MarkWord;
import baton.abi.values.Context;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The locks that a transaction holds. A lock cannot count for itself, since it may be a constant,
 * or belong to an entity that is only being read. So it has an ID, which its copies share, and the
 * transaction keeps the counts.
 */
public final class LockHolds {
  public static final int EXCLUSIVE = 0;
  public static final int READ = 1;
  public static final int WRITE = 2;

  /** That of a lock which was made outside any request. See {@link LockIds} for stored ones. */
  private static final long NO_ID = 0;

  /** The holds go in every message. */
  private static final int MOST_HELD = 1_000;

  private record Hold(int kind, long key) {}

  /** The ID is that of the lock when it was first locked. A constant's is its name. */
  private record Count(long times, long id) {
    Count plus(long more) {
      return new Count(times + more, id);
    }
  }

  private final Map<Hold, Count> counts = new LinkedHashMap<>();
  private long madeCount;

  LockHolds() {}

  /** For a new lock. The two halves of a read-write lock share one. */
  public static long newId() {
    if (isInRequest()) {
      Execution execution = Execution.current();
      return MarkWord.name(execution.transactionName(), execution.transaction.locks.madeCount++);
    }
    return NO_ID;
  }

  /**
   * For a new read-write lock. The halves of a constant have no ID to tell that they are a pair.
   */
  public static void pair(Object readLock, Object writeLock) {
    if (Loading.isUnderWay() && writeLock.getClass().getClassLoader() instanceof JarLoader loader) {
      loader.pairLocks(readLock, writeLock);
    }
  }

  public static void lock(Object lock, int kind, long id) {
    Map<Hold, Count> counts = current();
    if (isLegacy(id)) {
      LegacyLocks.beforeLocking(lock);
    }
    Hold hold = holdOf(lock, kind, id);
    counts.merge(hold, new Count(1, isConstant(lock) ? hold.key : id), (old, _) -> old.plus(1));
    if (counts.size() > MOST_HELD) {
      throw Refusals.unsupported("holding over " + MOST_HELD + " locks at once");
    }
  }

  /** Only a write lock can be unavailable, while its own read lock is held. */
  public static boolean tryLock(Object lock, int kind, long id) {
    if (kind == WRITE && !current().containsKey(holdOf(lock, WRITE, id)) && isReadHeld(lock, id)) {
      // This answer depends on the request, so no shared object may cache it.
      Execution.current().localInputs += Context.runsLegacyJar() ? 0 : 1;
      return false;
    }
    lock(lock, kind, id);
    return true;
  }

  private static boolean isReadHeld(Object writeLock, long id) {
    if (writeLock.getClass().getClassLoader() instanceof JarLoader loader
        && loader.readLockOf(writeLock) instanceof Object readLock
        && isConstant(readLock)) {
      return current().containsKey(holdOf(readLock, READ, id));
    }
    boolean isInDoubt = false;
    for (Map.Entry<Hold, Count> held : current().entrySet()) {
      long heldId = held.getValue().id;
      if (held.getKey().kind != READ) {
        continue;
      } else if (id != NO_ID && heldId == id) {
        return true;
      }
      // Two halves that go by names may be those of one lock that was made twice.
      // So may two whose partners are unknown.
      isInDoubt |=
          id >= NO_ID ? heldId >= NO_ID : hasName(writeLock) && held.getKey().key != heldId;
    }
    if (isInDoubt) {
      throw Refusals.unsupported("trying a write lock while what may be its read lock is held");
    }
    return false;
  }

  /** It aborts where the JDK would throw, since an earlier request may have left the lock held. */
  public static void unlock(Object lock, int kind, long id) {
    Hold hold = holdOf(lock, kind, id);
    if (!current().containsKey(hold)) {
      throw Refusals.unsupported("unlocking a lock that this request does not hold");
    }
    current().compute(hold, (_, count) -> count.times == 1 ? null : count.plus(-1));
  }

  private static Map<Hold, Count> current() {
    return Execution.current().transaction.locks.counts;
  }

  /**
   * A lock that is frozen for good goes by its name: a constant has no ID, and one that such an
   * object {@linkplain FieldCaches makes on first use} has another at each use.
   */
  private static Hold holdOf(Object lock, int kind, long id) {
    if (hasName(lock)) {
      return new Hold(kind, MarkWord.of(lock));
    }
    return new Hold(kind, isLegacy(id) ? LegacyLocks.keyOf(lock) : id);
  }

  private static boolean isLegacy(long id) {
    return id == NO_ID && isInRequest() && Context.runsLegacyJar();
  }

  private static boolean isInRequest() {
    return Context.current() instanceof Execution execution
        && execution.transaction.requestId != null
        && !Loading.isUnderWay();
  }

  private static boolean hasName(Object lock) {
    long mark = MarkWord.of(lock);
    return MarkWord.isFrozen(mark) && !Execution.current().values.borrows.isBorrowed(mark);
  }

  private static boolean isConstant(Object lock) {
    return Execution.current().values.isConstant(lock);
  }

  boolean holdsAReadLock() {
    return !counts.isEmpty() && counts.keySet().stream().anyMatch(hold -> hold.kind == READ);
  }

  /** Does the work as if no lock were held, and forgets what it locks and makes. */
  void aside(Runnable work) {
    ByteWriter held = new ByteWriter();
    write(held);
    clear();
    work.run();
    clear();
    read(new ByteReader(held.toByteArray()));
  }

  void clear() {
    counts.clear();
    madeCount = 0;
  }

  boolean isEmpty() {
    return counts.isEmpty() && madeCount == 0;
  }

  void write(ByteWriter out) {
    out.writeUnsigned(madeCount).writeUnsigned(counts.size());
    counts.forEach(
        (hold, count) ->
            out.writeUnsigned(hold.kind)
                .writeLong(hold.key)
                .writeUnsigned(count.times)
                .writeLong(count.id));
  }

  void read(ByteReader in) {
    madeCount = in.readUnsigned();
    for (long left = in.readUnsigned(); left > 0; left--) {
      counts.put(
          new Hold((int) in.readUnsigned(), in.readLong()),
          new Count(in.readUnsigned(), in.readLong()));
    }
  }
}
