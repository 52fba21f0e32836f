package baton.engine.schedule.objects;

import baton.abi.EntityType;
import baton.engine.run.ValueSlot;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import java.util.Arrays;

/**
 * What one worker knows about one entity (a class and a key), whether or not that entity exists:
 * its value, which transactions of the running batch have claimed it, and which may read or write
 * it here.
 */
public final class ObjectSlot extends ValueSlot {
  public static final int NOBODY = -1;

  /** A transaction number above all others. */
  public static final int NEVER = Integer.MAX_VALUE;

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
    byte[] stored = storedOrNull();
    return key.length()
        + (storedKey == null ? 0 : storedKey.bytes().length)
        + (stored == null || stored.length == 0 ? 0 : stored[stored.length - 1]);
  }

  /** Whether the next batch is likely to want it, or it is costly to decode. */
  public boolean isWorthKeeping() {
    return visitorCount > 1 || sizeBytes() >= LARGE_BYTES;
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
    setChanged(false);
    whenReturned = Return.AFTER_THE_HUDDLE;
    ownerIndex = NOBODY;
  }
}
