package baton.engine.schedule.objects;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.Runner;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

/**
 * What one worker knows about one entity (a class and a key), whether or not that entity exists:
 * its value, which transactions of the running batch have claimed it, and which may read or write
 * it here. The value is held as stored bytes, as a decoded entity, or as both.
 */
public final class ObjectSlot extends Cell {
  /** The stored form of an entity that does not exist. It is compared by identity. */
  public static final byte[] ABSENT = new byte[0];

  public static final int NOBODY = -1;

  /** A transaction number above all others. */
  public static final int NEVER = Integer.MAX_VALUE;

  /** A value that was replaced, and may have to come back. */
  public record Value(byte[] stored, Entity entity, boolean isDecoded) {}

  /** When a host sends the changes to a borrowed object back to its owner. */
  public enum Return {
    AFTER_THE_HUDDLE,
    /**
     * As soon as the one transaction that claimed it has ended, while it is still in the
     * processor's cache.
     */
    AT_FIRST_WRITE,
    /** It has gone back once, so any further change must replace what was sent. */
    AGAIN
  }

  /** Decoding an object of this size costs more than keeping it for the next batch. */
  private static final int LARGE_BYTES = 1024;

  private static final int OVERHEAD_BYTES = 200;

  // The value. While transactions may still be undone, the bytes are those from before them.
  private byte[] stored;
  private boolean isDecoded;
  private int sizeBytes;

  /** What the decoded entity counts as, once that is known. */
  private int decodedBytes;

  /** The entity's {@link Runner#sizeBoundOf} when that was last looked at. */
  private int lastBoundBytes;

  /** At least what had been added by then, since it was last encoded or decoded. */
  private int grownBytes;

  /** Its encoded and hashed key, once its owner has read it. */
  private HashedKey storedKey;

  private boolean isCached;
  private byte cutsSinceUse;
  private boolean isDirty;

  /** What it counts as in its owner's cache. */
  private int cachedBytes;

  // The owner's record of who touched it. A claim is a transaction's number times two, plus one for
  // a write.
  private int claimCount;
  private int firstClaim;
  private int[] claims;
  private int lastVisitor = NOBODY;
  private int visitorCount;
  private boolean hasWriteClaim;
  private boolean wasWritten;
  private boolean hasHeldFiber;
  private boolean isLent;
  private int keeper = NOBODY;

  // What the huddle on this worker may do, and has done.
  private boolean isBorrowed;
  private boolean hasAccessRule;
  private int readableBelow;
  private int writableFrom;
  private int lastUser = NOBODY;
  private boolean isNeededInReplay;
  private boolean isLogged;
  private boolean isChanged;
  private Return whenReturned = Return.AFTER_THE_HUDDLE;

  /** For a cached copy, the last batch that used it. */
  private int lastBatch;

  /** Its place in its owner's list for this batch, which is shorter to send than its key. */
  private int ownerIndex = NOBODY;

  public ObjectSlot(EntityType type, String key) {
    super(type, key);
  }

  public static ObjectSlot of(EntityType type, String key, byte[] stored) {
    ObjectSlot slot = new ObjectSlot(type, key);
    slot.load(stored);
    return slot;
  }

  /** A copy of an object that another worker owns. */
  public static ObjectSlot borrowed(EntityType type, String key, byte[] stored) {
    ObjectSlot slot = of(type, key, stored);
    slot.isBorrowed = true;
    return slot;
  }

  public static void writeStored(ByteWriter out, byte[] stored) {
    out.writeUnsigned(stored == ABSENT ? 0 : stored.length + 1L).writeRaw(stored, 0, stored.length);
  }

  public static byte[] readStored(ByteReader in) {
    long length = in.readUnsigned() - 1;
    if (length < 0) {
      return ABSENT;
    }
    int start = in.skip(length);
    return Arrays.copyOfRange(in.array(), start, in.position());
  }

  public static void skipStored(ByteReader in) {
    in.skip(Math.max(0, in.readUnsigned() - 1));
  }

  public static boolean isSameValue(byte[] first, byte[] second) {
    return (first == ABSENT) == (second == ABSENT) && Arrays.equals(first, second);
  }

  public StateKey name() {
    return new StateKey(type.name(), key);
  }

  public boolean hasName(EntityType otherType, String otherKey) {
    return type.number() == otherType.number() && key.equals(otherKey);
  }

  HashedKey storedKey(Overlay overlay) {
    if (storedKey == null) {
      storedKey = overlay.hash(name());
    }
    return storedKey;
  }

  /** Whether its owner keeps it between batches. */
  boolean isCached() {
    return isCached;
  }

  void noteCachedUse() {
    isCached = true;
    cutsSinceUse = 0;
  }

  /** How many snapshots have been cut since a batch touched it. */
  int cutsSinceUse() {
    return cutsSinceUse;
  }

  void noteCut() {
    cutsSinceUse = (byte) Math.min(cutsSinceUse + 1, Byte.MAX_VALUE);
  }

  /** Brings what it counts as in its owner's cache up to date, and returns the difference. */
  int recount() {
    int before = cachedBytes;
    cachedBytes = hasValue() ? memoryBytes() : 0;
    return cachedBytes - before;
  }

  /** Whether it is cached, and the overlay lacks its latest value. */
  boolean isDirty() {
    return isDirty;
  }

  void setDirty(boolean dirty) {
    isDirty = dirty;
  }

  /** Brings its name and its bytes into the processor's cache. The result is of no other use. */
  int prefetch() {
    return key.length()
        + (storedKey == null ? 0 : storedKey.bytes().length)
        + (stored == null || stored.length == 0 ? 0 : stored[stored.length - 1]);
  }

  public boolean hasValue() {
    return stored != null || isDecoded;
  }

  /** Replaces the value. */
  public void load(byte[] bytes) {
    stored = bytes;
    sizeBytes = bytes.length;
    decodedBytes = 0;
    lastBoundBytes = 0;
    grownBytes = 0;
    entity = null;
    isDecoded = false;
  }

  /** Like {@link #load}, but {@link #restore} can take it back. */
  public Value replace(byte[] bytes) {
    Value before = new Value(stored, entity, isDecoded);
    load(bytes);
    return before;
  }

  public void restore(Value before) {
    stored = before.stored;
    entity = before.entity;
    isDecoded = before.isDecoded;
  }

  /** Returns what that adds to {@link #memoryBytes}. */
  int decode(Runner runner) {
    if (isDecoded) {
      return 0;
    }
    int before = memoryBytes();
    entity = stored == ABSENT ? null : runner.decode(type, key, stored);
    isDecoded = true;
    measure(runner);
    return memoryBytes() - before;
  }

  private void measure(Runner runner) {
    long heapBytes = entity == null ? 0 : runner.lastHeapBytes();
    decodedBytes =
        Math.clamp(heapBytes / Runner.HEAP_BYTES_FOR_A_STORED_BYTE, 0, Integer.MAX_VALUE / 2);
    lastBoundBytes = boundBytes(runner);
    grownBytes = 0;
  }

  /** Counts what has been added since it was last encoded, which is far cheaper than encoding. */
  void measureGrowth(Runner runner) {
    int bound = boundBytes(runner);
    // A bound that has fallen does not say how much of the state is new.
    grownBytes =
        bound < lastBoundBytes ? bound : Math.min(bound, grownBytes + bound - lastBoundBytes);
    lastBoundBytes = bound;
  }

  private int boundBytes(Runner runner) {
    return entity == null ? 0 : Math.clamp(runner.sizeBoundOf(entity), 0, Integer.MAX_VALUE / 4);
  }

  void standIn(Entity substitute) {
    entity = substitute;
    isDecoded = true;
  }

  /**
   * Whether the entity did not exist before the writes that have not been kept. It needs a value.
   */
  public boolean isKnownAbsent() {
    return stored == null ? entity == null && !hasDeletion() : stored == ABSENT;
  }

  /** Null if only the decoded entity has the value. */
  public byte[] storedOrNull() {
    return stored;
  }

  /**
   * Its stored form. The decoded entity must have no writes but those for which {@link #keepWrites}
   * was called.
   */
  byte[] encode(Runner runner) {
    if (stored == null) {
      stored = entity == null ? ABSENT : runner.encode(entity);
      sizeBytes = stored.length;
      measure(runner);
    }
    return stored;
  }

  /**
   * Drops the stored bytes as stale, because writes to the decoded entity are now final or have
   * been undone.
   */
  public void keepWrites() {
    if (isDecoded) {
      stored = null;
    }
  }

  void unload() {
    stored = null;
    entity = null;
    isDecoded = false;
  }

  /**
   * What it counts as in every budget and cache, as of the last time that it was encoded or
   * decoded: its stored size, or more if it takes far more than that as objects. A cache adds
   * {@linkplain #measureGrowth its growth}.
   */
  public int memoryBytes() {
    return OVERHEAD_BYTES + Math.max(sizeBytes, decodedBytes) + grownBytes;
  }

  /** The same for a value that has not been decoded. */
  public static int memoryBytesOf(byte[] stored) {
    return OVERHEAD_BYTES + stored.length;
  }

  /** Whether the next batch is likely to want it, or it is costly to decode. */
  public boolean isWorthKeeping() {
    return visitorCount > 1 || sizeBytes >= LARGE_BYTES;
  }

  /**
   * Notes that a transaction is about to come here, so that an earlier one can see the conflict.
   */
  public void expect(int transaction) {
    if (transaction != lastVisitor) {
      lastVisitor = transaction;
      visitorCount++;
    }
  }

  public void claim(int transaction, boolean writes) {
    expect(transaction);
    hasWriteClaim |= writes;
    int claim = transaction << 1 | (writes ? 1 : 0);
    if (claimCount == 0) {
      firstClaim = claim;
      claimCount = 1;
    } else if (claims == null && claimant(0) == transaction) {
      firstClaim |= claim;
    } else if (claims == null) {
      claims = new int[] {firstClaim, claim, 0, 0};
      claimCount = 2;
    } else if (claimant(claimCount - 1) == transaction) {
      claims[claimCount - 1] |= claim;
    } else {
      if (claimCount == claims.length) {
        claims = Arrays.copyOf(claims, 2 * claimCount);
      }
      claims[claimCount++] = claim;
    }
  }

  /** Leaves one claim for each transaction, the earliest first. */
  public void sortClaims() {
    if (claims != null) {
      Arrays.sort(claims, 0, claimCount);
      int distinct = 0;
      for (int i = 0; i < claimCount; i++) {
        // A write sorts after a read by the same transaction, and replaces it.
        boolean isRepeat = distinct > 0 && claimant(distinct - 1) == claimant(i);
        claims[isRepeat ? distinct - 1 : distinct++] = claims[i];
      }
      claimCount = distinct;
    }
    visitorCount = claimCount;
  }

  public boolean isClaimedBy(int transaction) {
    for (int i = 0; i < claimCount; i++) {
      if (claimant(i) == transaction) {
        return true;
      }
    }
    return false;
  }

  public int claimCount() {
    return claimCount;
  }

  public int claimant(int index) {
    return (claims == null ? firstClaim : claims[index]) >> 1;
  }

  public boolean isWriteClaim(int index) {
    return ((claims == null ? firstClaim : claims[index]) & 1) != 0;
  }

  /** Whether several transactions touch it, and one of them writes. */
  public boolean isContended() {
    return hasWriteClaim && visitorCount > 1;
  }

  int visitorCount() {
    return visitorCount;
  }

  public void noteWritten() {
    wasWritten = true;
  }

  /** Whether a continuation of this batch has changed it, and not only claimed it. */
  public boolean wasWritten() {
    return wasWritten;
  }

  /** A continuation that has been in this object has parked a fiber on this worker. */
  public void noteFiber() {
    hasHeldFiber = true;
  }

  /**
   * Whether no continuation of this batch may go on in it, since one may have stopped inside a
   * collection's method, and would either show another half a change or miss the other's change.
   */
  public boolean isClosed() {
    return hasHeldFiber && wasWritten && visitorCount > 1;
  }

  public void noteLent() {
    isLent = true;
  }

  /** Whether any huddle of this batch has, or has used, this object. */
  public boolean isInAHuddle() {
    return isLent || lastUser != NOBODY;
  }

  /** The other worker that holds a copy from batch to batch and may change it, or nobody. */
  public int keeper() {
    return keeper;
  }

  public void setKeeper(int worker) {
    keeper = worker;
  }

  /** Says which transactions of this worker's huddle may read it, and which may write it. */
  public void allow(int readersBelow, int writersFrom) {
    hasAccessRule = true;
    readableBelow = readersBelow;
    writableFrom = writersFrom;
  }

  public void forgetAccessRule() {
    hasAccessRule = false;
    readableBelow = 0;
  }

  public boolean hasAccessRule() {
    return hasAccessRule;
  }

  public boolean isReadableBy(int transaction) {
    return transaction < readableBelow;
  }

  public boolean isWritableBy(int transaction) {
    return transaction >= writableFrom;
  }

  /** The last transaction that was run whole on this worker and entered it, or nobody. */
  public int lastUser() {
    return lastUser;
  }

  /** Whether this worker's huddle has used it for anything but a read. */
  public boolean isNeededInReplay() {
    return isNeededInReplay;
  }

  public void noteNeededInReplay() {
    isNeededInReplay = true;
  }

  /** Whether its key was logged for this worker's huddle before that ran. */
  public boolean isLogged() {
    return isLogged;
  }

  public void noteLogged() {
    isLogged = true;
  }

  public void use(int transaction) {
    lastUser = transaction;
    visitorCount += claimCount == 0 ? 1 : 0;
  }

  /** Whether it is to be written back, or committed, at the end of this batch. */
  public boolean isChanged() {
    return isChanged;
  }

  public void setChanged(boolean changed) {
    isChanged = changed;
  }

  public Return whenReturned() {
    return whenReturned;
  }

  public void setReturn(Return when) {
    whenReturned = when;
  }

  public boolean isBorrowed() {
    return isBorrowed;
  }

  public int lastBatch() {
    return lastBatch;
  }

  public void setLastBatch(int number) {
    lastBatch = number;
  }

  public int ownerIndex() {
    return ownerIndex;
  }

  public void setOwnerIndex(int index) {
    ownerIndex = index;
  }

  /** Forgets all but the value and the keeper. */
  public void endBatch() {
    claimCount = 0;
    claims = null;
    lastVisitor = NOBODY;
    visitorCount = 0;
    hasWriteClaim = false;
    wasWritten = false;
    hasHeldFiber = false;
    forgetDeletion();
    isLent = false;
    forgetAccessRule();
    lastUser = NOBODY;
    isNeededInReplay = false;
    isLogged = false;
    isChanged = false;
    whenReturned = Return.AFTER_THE_HUDDLE;
    ownerIndex = NOBODY;
  }
}
