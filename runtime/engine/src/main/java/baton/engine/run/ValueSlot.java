package baton.engine.run;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.engine.batch.WriteDigest;
import baton.engine.state.StateKey;
import baton.steps.Runner;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;

/**
 * The value of one entity (a class and a key), whether or not that entity exists. It is held as
 * stored bytes, as a decoded entity, or as both. Each actor extends it with what it must know.
 */
public class ValueSlot extends Cell {
  /** The stored form of an entity that does not exist. It is compared by identity. */
  public static final byte[] ABSENT = new byte[0];

  /** A value that was replaced, and may have to come back. */
  public record Value(byte[] stored, Entity entity, boolean isDecoded) {}

  private static final int OVERHEAD_BYTES = 200;

  // The value. While transactions may still be undone, the bytes are those from before them.
  private byte[] stored;
  private boolean isDecoded;
  private boolean isChanged;
  private int sizeBytes;

  /** What the decoded entity counts as, once that is known. */
  private int decodedBytes;

  /** The entity's {@link Runner#sizeBoundOf} when that was last looked at. */
  private int lastBoundBytes;

  /** At least what had been added by then, since it was last encoded or decoded. */
  private int grownBytes;

  /** The change that has begun and not ended, or null. */
  EntityChange change;

  /** That of the kept value, or null unless the last change has left it. */
  EntityChange.Hash hash;

  public ValueSlot(EntityType type, String key) {
    super(type, key);
  }

  public ValueSlot(EntityType type, String key, byte[] stored) {
    super(type, key);
    load(stored);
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

  public static boolean isSameValue(byte[] first, byte[] second) {
    return (first == ABSENT) == (second == ABSENT) && Arrays.equals(first, second);
  }

  public StateKey name() {
    return new StateKey(type.name(), key);
  }

  public boolean hasName(EntityType otherType, String otherKey) {
    return type.number() == otherType.number() && key.equals(otherKey);
  }

  public boolean hasValue() {
    return stored != null || isDecoded;
  }

  /** Replaces the value. */
  public final void load(byte[] bytes) {
    forgetContent();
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

  public void holdPlaceholder(Entity substitute) {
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
    hash = null;
    if (isDecoded) {
      stored = null;
    }
  }

  public void unload() {
    forgetContent();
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

  /** About what it really takes of the heap, as stored bytes and as objects. */
  public long heapBytes() {
    return OVERHEAD_BYTES + sizeBytes + (long) Runner.HEAP_BYTES_FOR_A_STORED_BYTE * decodedBytes;
  }

  /** The {@link #memoryBytes} of a value that has not been decoded. */
  public static int memoryBytesOf(byte[] stored) {
    return OVERHEAD_BYTES + stored.length;
  }

  /** Whether an {@link EntityChange} has begun and not ended. */
  public boolean hasOpenChange() {
    return change != null;
  }

  /** False after writes that were kept outside any change, until the entity is next encoded. */
  public boolean canBeginChange(WriteDigest kind) {
    return change == null && (stored != null || (hash != null && hash.kind() == kind));
  }

  private void forgetContent() {
    if (change != null) {
      throw new IllegalStateException(this + " loses its value before its change has ended");
    }
    hash = null;
  }

  /** Whether it has writes that its scheduler has yet to pass on. */
  public boolean isChanged() {
    return isChanged;
  }

  public void setChanged(boolean changed) {
    isChanged = changed;
  }

  /** Its size when it was last loaded or encoded. */
  public int sizeBytes() {
    return sizeBytes;
  }
}
