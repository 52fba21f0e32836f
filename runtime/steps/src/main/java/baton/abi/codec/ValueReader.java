package baton.abi.codec;

import baton.Entity;
import baton.abi.journal.Aliases;
import baton.abi.journal.LostIdentities;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import baton.steps.release.CompilerRelease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Reads what a {@link ValueWriter} wrote. One reader serves many encodings in turn. */
public final class ValueReader {
  private static final int SEEN_CAPACITY = 256;

  private record Waiting(
      TypeCodec codec, Object value, long mark, boolean isInDroppedField, OldObjects.Node node) {}

  final CodecTable codecs;
  final EntityStubs stubs;
  ByteReader bytes;

  /** The strings and objects with an identity so far, by their numbers. */
  private Object[] seen = new Object[SEEN_CAPACITY];

  private int seenCount;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private boolean stored;
  private boolean migrated;
  private boolean hasDropped;
  private long newMark;
  private LongPredicate thaws = _ -> false;
  private boolean hasEarlierName;

  /**
   * What a migration gives a frozen object must be frozen too, under names that all the object's
   * copies agree on. This is the name of the object that is being filled, or zero if it has none.
   */
  private long frozenOwner;

  /** A hash of that name and of the layouts of the records that were read into it, or zero. */
  private long frozenPath;

  /**
   * A hash of the owner and the field, if this reads a frozen object's initial value. Else zero.
   */
  private long frozenField;

  private String lastString;
  private int depth;
  private long valueCount;
  private long heapBytes;

  /** The locks in the state that is being read, in order. Null if it has none. */
  private List<Object> locks;

  /** Null unless a deploy is searching the state. */
  private KindCensus census;

  /** Null unless the state is being read for its migrations. */
  private OldObjects old;

  private Runnable beforeGrowing = () -> {};
  private Runnable afterGrowing = () -> {};

  public ValueReader(CodecTable codecs, EntityStubs stubs) {
    this.codecs = codecs;
    this.stubs = stubs;
  }

  /** Makes this reader give an ordinary mark to the frozen objects that have such names. */
  public ValueReader thawing(LongPredicate names) {
    thaws = names;
    return this;
  }

  /**
   * Runs those checks, which may throw, around each copy of a new field's initial value. The copies
   * can make a state far larger than its stored form.
   */
  public void checkGrowthWith(Runnable before, Runnable after) {
    beforeGrowing = before;
    afterGrowing = after;
  }

  /** Has that census count what is read from now on. */
  public void countIn(KindCensus census) {
    this.census = census;
  }

  /** Reads the mark of a map's entry, which is zero unless it is frozen. */
  public long readMarkOfEntry() {
    long mark = readLong();
    return thaws.test(mark) ? 0 : mark;
  }

  /** Begins a message, whose objects get that mark unless they are frozen. */
  public ValueReader begin(ByteReader in, long newMark) {
    this.newMark = newMark;
    bytes = in;
    stored = false;
    lastString = null;
    depth = 0;
    frozenOwner = 0;
    frozenPath = 0;
    if (seenCount > SEEN_CAPACITY) {
      seen = new Object[SEEN_CAPACITY];
    }
    seenCount = 0;
    if (!waiting.isEmpty()) {
      waiting.clear();
    }
    return this;
  }

  /**
   * Gives a stub the state that is in the entity's stored form.
   *
   * @throws MigrationDue if only {@link #readOldState} can read it
   */
  public void readState(Entity stub, byte[] state) {
    old = null;
    readState(stub, state, MarkWord.IN_STATE);
  }

  /**
   * The same, but it leaves blank what awaits a migration. Objects get that mark unless they are
   * frozen.
   */
  public OldObjects readOldState(Entity stub, byte[] state, long mark) {
    old = new OldObjects();
    readState(stub, state, mark);
    if (codecs.compiler.isAtLeast(CompilerRelease.V0_4_1)) {
      old.nameFrozenObjects();
    }
    return old;
  }

  OldObjects oldObjects() {
    if (old == null) {
      throw new MigrationDue();
    }
    return old;
  }

  long frozenOwner() {
    return frozenOwner;
  }

  private void readState(Entity stub, byte[] state, long mark) {
    begin(new ByteReader(state), mark);
    stored = true;
    migrated = false;
    hasDropped = false;
    hasEarlierName = false;
    locks = null;
    valueCount = 0;
    heapBytes = 0;
    if (!(codecs.codecNumbered(readTag()) instanceof ClassCodec layout)
        || layout.type != stub.getClass()) {
      throw new MalformedBytes("this is not the state of " + stub);
    }
    readBody(layout, stub, newMark);
    CompiledEntity entity = (CompiledEntity) stub;
    entity.batonMark(mark);
    entity.batonSizeBound = bytes.readUnsigned();
    if (old != null) {
      old.sizeBytes = entity.batonSizeBound;
    }
    heapBytes += Sizes.onTheHeap(entity.batonSizeBound, valueCount);
    // Another version's fields may add up to more than the stored size says.
    if (migrated) {
      entity.batonSizeBound = CompiledEntity.UNKNOWN_SIZE;
    }
    entity.batonEarlierForm = migrated || hasEarlierName ? state : null;
  }

  /** Gives an ID to each lock that has none, in the state that was just read into that entity. */
  public void identifyLocks(Entity entity, byte[] state) {
    if (locks != null && LockIds.assignMissing(locks, entity, state)) {
      ((CompiledEntity) entity).batonEarlierForm = state;
    }
    locks = null;
  }

  void metLock(Object lock) {
    if (stored) {
      locks = locks == null ? new ArrayList<>() : locks;
      locks.add(lock);
    }
  }

  /** Roughly the heap that the state which was last read takes. */
  public long heapBytes() {
    return heapBytes;
  }

  /** The counterpart of {@link ValueWriter#countHeap}. */
  public void countHeap(int moreBytes) {
    heapBytes += moreBytes;
  }

  /** Reads a value that was written apart from the state that is being read. */
  Object readInitialValue(String field, byte[] storedForm) {
    ValueReader apart = new ValueReader(codecs, stubs).begin(new ByteReader(storedForm), newMark);
    apart.stored = true;
    apart.old = old;
    apart.frozenField = frozenOwner == 0 ? 0 : MarkWord.name(frozenOwner, Constants.nameOf(field));
    apart.census = census == null ? null : census.forPart();
    beforeGrowing.run();
    Object value = apart.readValue();
    afterGrowing.run();
    if (apart.locks != null) {
      apart.locks.forEach(this::metLock);
    }
    if (census != null) {
      census.include(apart.census, bytes.remaining() + field);
    }
    return value;
  }

  /** The same for a migration to fill, which freezes the value afterwards if it must. */
  Object readUnfrozenValue(String field, byte[] storedForm) {
    long owner = frozenOwner;
    frozenOwner = 0;
    Object value = readInitialValue(field, storedForm);
    frozenOwner = owner;
    return value;
  }

  /** Says that the value which is being read would now be written in another form. */
  void noteEarlierForm() {
    hasEarlierName = true;
  }

  /** Whether the state which was last read held the value of a field that is gone. */
  public boolean hasDropped() {
    return hasDropped;
  }

  /** Passes over the value of a field that is gone. */
  void drop(Runnable reading) {
    hasDropped = true;
    boolean wasInDroppedField = isInDroppedField();
    setInDroppedField(true);
    OldObjects.Node holder = currentNode();
    if (old != null) {
      old.enterDropped();
    }
    reading.run();
    setCurrentNode(holder);
    setInDroppedField(wasInDroppedField);
  }

  private OldObjects.Node currentNode() {
    return old == null ? null : old.current;
  }

  private void setCurrentNode(OldObjects.Node node) {
    if (old != null) {
      old.current = node;
    }
  }

  private boolean isInDroppedField() {
    return census != null && census.isInDroppedField;
  }

  private void setInDroppedField(boolean isInside) {
    if (census != null) {
      census.isInDroppedField = isInside;
    }
  }

  void noteMigration() {
    migrated = true;
  }

  public Object readValue() {
    int tag = readTag();
    valueCount += tag == Tags.NULL ? 0 : 1;
    if (tag >= Tags.FIRST_BUILT_IN && tag != Tags.LOST_IDENTITY) {
      TypeCodec codec = readCodec(tag);
      return codec instanceof ReferenceCodec reference
          ? reference.readHead(this)
          : readWhole(codec, markOfNext(codec));
    }
    return switch (tag) {
      case Tags.NULL -> null;
      case Tags.SAME_STRING -> lastString;
      case Tags.STRING -> readNewString();
      case Tags.AGAIN -> readAgain();
      case Tags.INTEGER -> readInt();
      case Tags.LONG -> readLong();
      case Tags.FROZEN -> readFrozen();
      case Tags.LOST_IDENTITY -> readWithLostIdentity();
      default -> throw new MalformedBytes("no value begins with the tag " + tag);
    };
  }

  /** The same as {@link #readValue} where a string must come, but small enough to be inlined. */
  String readString() {
    return bytes.skipIf(Tags.STRING) ? readNewString() : (String) readValue();
  }

  /** A stand-in's generic fields are only ever given what they wrote. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <T> T read() {
    return (T) readValue();
  }

  Object readWithBodyLater() {
    depth += ValueWriter.DEEPEST_BODY;
    Object value = readValue();
    depth -= ValueWriter.DEEPEST_BODY;
    return value;
  }

  public boolean readBoolean() {
    return bytes.readBoolean();
  }

  public int readByte() {
    return (byte) bytes.readByte();
  }

  public int readInt() {
    return (int) bytes.readSigned();
  }

  public long readLong() {
    return bytes.readSigned();
  }

  public float readFloat() {
    return Float.intBitsToFloat(bytes.readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(bytes.readLong());
  }

  public ByteReader uncounted() {
    return bytes;
  }

  public int build() {
    return codecs.build();
  }

  public CompilerRelease compiler() {
    return codecs.compiler;
  }

  Class<?> readClass() {
    Object value = readValue();
    if (value instanceof Class<?> numbered) {
      return numbered;
    }
    Class<?> named = codecs.classNamed((String) value);
    hasEarlierName |= !named.getName().equals(value);
    return named;
  }

  private int readTag() {
    return bytes.readBelow(Integer.MAX_VALUE);
  }

  private String readNewString() {
    lastString = bytes.readString();
    return remember(lastString);
  }

  private <T> T remember(T value) {
    if (seenCount == seen.length) {
      seen = Arrays.copyOf(seen, 4 * seenCount);
    }
    seen[seenCount++] = value;
    return value;
  }

  private Object readAgain() {
    int number = bytes.readBelow(seenCount);
    Object value = seen[number];
    if (value instanceof String text) {
      lastString = text;
    } else if (census != null) {
      census.metAgain(number);
    }
    if (old != null) {
      old.metAgain(value);
    }
    return value;
  }

  private Object readFrozen() {
    long name = bytes.readLong();
    if (!MarkWord.isFrozen(name)) {
      Object value = readFrozen();
      Aliases.set(value, ~name);
      return value;
    }
    return readWhole(readCodec(readTag()), thaws.test(name) ? newMark : name);
  }

  /** The mark of a value that was not written as a frozen one. */
  private long markOfNext(TypeCodec codec) {
    if (frozenField != 0) {
      return MarkWord.name(frozenField, bytes.remaining());
    } else if (frozenPath != 0 && codec.hasBody && !codec.hasIdentity) {
      frozenPath = MarkWord.name(frozenPath, codec.storedTag);
      return frozenPath;
    }
    return newMark;
  }

  private Object readWithLostIdentity() {
    Object value = readValue();
    if (codecs.mayLackIdentity(value.getClass())) {
      noteLostIdentity(value);
    } else {
      noteEarlierForm();
    }
    return value;
  }

  private void noteLostIdentity(Object value) {
    LostIdentities.add(value);
    countHeap(LostIdentities.HEAP_BYTES);
  }

  private Object readWhole(TypeCodec codec, long mark) {
    int number = seenCount;
    int place = bytes.remaining();
    boolean hasIdentity = codec.hasIdentity;
    if (hasIdentity) {
      remember(null);
      if (census != null) {
        census.numbered(number);
      }
    }
    OldObjects.Node holder = currentNode();
    if (old != null) {
      old.enter();
    }
    depth++;
    Object value = codec.readHead(this);
    depth--;
    if (hasIdentity) {
      seen[number] = value;
    } else if (codec.mayLackIdentity) {
      noteLostIdentity(value);
    }
    if (old != null) {
      old.made(value, hasIdentity, mark);
    }
    if (codec.isMarked) {
      MarkWord.set(value, mark);
    }
    if (census != null) {
      census.made(value, hasIdentity, place);
    }
    boolean hasBody = codec.hasBody;
    if (hasBody && depth >= ValueWriter.DEEPEST_BODY) {
      waiting.add(new Waiting(codec, value, mark, isInDroppedField(), currentNode()));
    } else if (hasBody) {
      readBody(codec, value, mark);
    } else if (depth == 0) {
      readWaiting();
    }
    setCurrentNode(holder);
    return value;
  }

  private void readBody(TypeCodec codec, Object value, long mark) {
    depth++;
    fill(codec, value, mark);
    if (--depth == 0) {
      readWaiting();
    }
  }

  private void fill(TypeCodec codec, Object value, long mark) {
    if (frozenOwner == 0 && !MarkWord.isFrozen(mark)) {
      codec.readBody(this, value);
      return;
    }
    long outerPath = frozenPath;
    long outerOwner = frozenOwner;
    boolean freezesParts =
        MarkWord.isFrozen(mark) && stored && codecs.compiler.isAtLeast(CompilerRelease.V0_3_1);
    frozenOwner = freezesParts ? mark : 0;
    frozenPath = freezesParts ? MarkWord.name(mark, ~codec.storedTag) : 0;
    codec.readBody(this, value);
    frozenOwner = outerOwner;
    frozenPath = outerPath;
  }

  private void readWaiting() {
    depth++;
    for (Waiting next = waiting.poll(); next != null; next = waiting.poll()) {
      setInDroppedField(next.isInDroppedField);
      setCurrentNode(next.node);
      fill(next.codec, next.value, next.mark);
    }
    depth--;
  }

  private TypeCodec readCodec(int tag) {
    if (!stored) {
      return codecs.codecTagged(tag);
    }
    TypeCodec codec = codecs.codecStoredAs(tag);
    hasEarlierName |= tag >= Tags.FIRST_OWN && codec.storedTag != tag;
    if (census != null) {
      census.met(tag);
    }
    return codec;
  }
}
