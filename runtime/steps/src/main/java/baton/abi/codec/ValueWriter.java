package baton.abi.codec;

import baton.Deletable;
import baton.Entity;
import baton.abi.journal.Aliases;
import baton.abi.journal.LostIdentities;
import baton.abi.journal.MarkWord;
import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Writes values, keeping the sharing among them, and measures them by {@link Sizes} as it goes.
 * Equal values give equal bytes wherever they have been. One writer serves many encodings in turn.
 */
public final class ValueWriter {
  /**
   * An object that is nested deeper than this has its body written later, from a queue, so that a
   * long linked structure cannot overflow the stack.
   */
  static final int DEEPEST_BODY = 32;

  /**
   * The JDK's immutable containers can only be made from their finished elements, so their nesting
   * needs recursion, and is limited to this depth. Only those that hold each other directly are
   * counted, so whether a value is within the limit does not depend on what holds it. A value that
   * was checked when it was stored can therefore be written wherever it is moved to.
   */
  private static final int DEEPEST_HEAD = 1_000;

  /**
   * For speed, the first bytes of a stored form look for repeated strings only in {@link
   * RecentStrings}, which may miss one. These two bound how much the repeats can add. The size is
   * then counted too high, which is safe, since a stored size is only an upper bound.
   */
  private static final int LOOSELY_SHARED_BYTES = 32 << 10;

  private static final int LONGEST_SHORT_STRING = 64;

  private record Waiting(TypeCodec codec, Object value) {}

  final CodecTable codecs;
  ByteWriter bytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  int prefetched;

  private final BackReferences seen = new BackReferences();
  private final RecentStrings recentStrings = new RecentStrings();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private boolean stored;
  private boolean entersConstants;
  private boolean omitsNames;
  private boolean isForStorage;
  private boolean isCanonical;

  /** Whether something has been written that a canonical form may have otherwise. */
  private boolean mayDifferFromCanonical;

  private ObjectVisitor walk;

  /** Strings and objects with an identity are numbered in the order that they are first written. */
  private int nextNumber;

  private int lastStringNumber;
  private int depth;
  private int headDepth;
  private long sizeBytes;
  private long valueCount;
  private long moreHeapBytes;
  private long limitBytes;
  private long parsedCharacters;

  public ValueWriter(CodecTable codecs) {
    this.codecs = codecs;
  }

  /** Begins a message. */
  public ValueWriter begin(ByteWriter out, ObjectVisitor walk, long limitBytes) {
    this.walk = walk;
    this.limitBytes = limitBytes;
    bytes = out;
    stored = false;
    entersConstants = false;
    omitsNames = false;
    isForStorage = false;
    isCanonical = false;
    mayDifferFromCanonical = false;
    nextNumber = 0;
    lastStringNumber = BackReferences.NEW;
    depth = 0;
    headDepth = 0;
    sizeBytes = 0;
    valueCount = 0;
    moreHeapBytes = 0;
    parsedCharacters = 0;
    seen.clear();

    if (!waiting.isEmpty()) {
      waiting.clear();
    }
    return this;
  }

  /**
   * Says that the bytes are no longer needed. A worker has dozens of writers, and each would
   * otherwise keep room for the largest value that it has seen, and the last value itself.
   */
  public void end() {
    if (bytes.releaseIfLarge()) {
      seen.clear();
    }
  }

  /** Until the next {@link #begin}, constants are walked like other values, and not just named. */
  ValueWriter enteringConstants() {
    entersConstants = true;
    return this;
  }

  /** Until the next {@link #begin}, constants and frozen objects look like any others. */
  public ValueWriter withoutNames() {
    omitsNames = true;
    return enteringConstants();
  }

  void writeReference(Entity entity) {
    if (walk != ObjectVisitor.PLAIN && entity instanceof Deletable) {
      walk.meetDeletable(entity);
    }
    writeString(entity.key());
  }

  /**
   * Says that what is written next goes into stored state, and is not merely measured. From then on
   * a deploy must keep the classes and constants in it.
   */
  public ValueWriter forStorage() {
    stored = true;
    isForStorage = true;
    recentStrings.clear();
    return this;
  }

  /**
   * Says that what is written next is only compared, and never read. It leaves out the names of
   * frozen objects, the hashes of keys and the identity of empty arrays, which may depend on when a
   * state was last encoded.
   */
  public ValueWriter canonically() {
    stored = true;
    isCanonical = true;
    recentStrings.clear();
    return this;
  }

  /** See {@link #canonically}. Whoever asks is taken to write the two forms differently. */
  public boolean isCanonical() {
    mayDifferFromCanonical = true;
    return isCanonical;
  }

  /** Whether to write something that a canonical form leaves out, if the value has it. */
  public boolean addsToCanonical(BooleanSupplier hasIt) {
    return !isCanonical && hasIt.getAsBoolean() && !isCanonical();
  }

  /**
   * Whether what has been written {@linkplain #forStorage for storage} is byte for byte its
   * canonical form too, as it is for most entities.
   */
  public boolean isAlsoCanonical() {
    return isForStorage && !mayDifferFromCanonical;
  }

  /** Writes an entity's stored form, straight after {@link #begin}. */
  public void writeState(Entity entity) {
    stored = true;
    TypeCodec codec = codecs.stateCodec(((CompiledEntity) entity).batonTypeNumber);
    note(codec);
    bytes.writeUnsigned(codec.storedTag - Tags.FIRST_OWN);
    writeBody(codec, entity);
    requireWithinLimit();
    bytes.writeUnsigned(sizeBytes);
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Roughly the heap that what has been written takes. */
  public long heapBytes() {
    return Sizes.onTheHeap(sizeBytes, valueCount) + moreHeapBytes;
  }

  /** Adds to {@link #heapBytes} for what takes far more than most values. */
  public void countHeap(int moreBytes) {
    moreHeapBytes += moreBytes;
  }

  public void writeValue(Object value) {
    sizeBytes += Sizes.REFERENCE_BYTES;
    valueCount += value == null ? 0 : 1;
    if (value == null) {
      bytes.writeByte(Tags.NULL);
    } else if (value instanceof String text) {
      writeString(text);
    } else if (value instanceof Integer number) {
      bytes.writeByte(Tags.INTEGER);
      writeInt(number);
    } else if (value instanceof Long number) {
      sizeBytes += Sizes.OBJECT_BYTES;
      bytes.writeByte(Tags.LONG);
      writeLong(number);
      requireWithinLimit();
    } else if (value instanceof CompiledEntity entity && depth > 0) {
      count(
          Sizes.OBJECT_BYTES); // This does what writeWhole would, without its virtual calls on the
      // codec.
      writeTag(codecs.referenceCodec(entity));
      writeReference(entity);
    } else {
      writeObject(value, null);
    }
  }

  /**
   * Writes an object that is a hidden part of its holder, such as the map inside a set. It is moved
   * or frozen along with the holder.
   */
  public void writePart(Object part, Object holder) {
    writeObject(part, holder);
  }

  /**
   * In a canonical form, writes only the class of an array or a stand-in, and an array's length.
   * Later references to it are written as numbers. Returns false, having written nothing, if it is
   * a constant or has been written before.
   */
  public boolean writeWithoutContents(Object container) {
    long mark = MarkWord.of(container);
    boolean frozen = MarkWord.isFrozen(mark);
    if ((frozen && codecs.isConstant(container))
        || numberOf(container, mark) != BackReferences.NEW) {
      return false;
    }
    nextNumber++;
    writeTag(codecs.codecOf(container));
    if (container.getClass().isArray()) {
      writeClass(container.getClass().componentType());
      bytes.writeUnsigned(Array.getLength(container));
    }
    return true;
  }

  /**
   * Writes a value that the reader needs in order to make its holder. Its body comes later, since
   * that may refer back to the holder.
   */
  void writeWithBodyLater(Object value) {
    depth += DEEPEST_BODY;
    writeValue(value);
    depth -= DEEPEST_BODY;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeByte(int value) {
    sizeBytes++;
    bytes.writeByte(value);
  }

  public void writeInt(int value) {
    sizeBytes += Integer.BYTES;
    bytes.writeSigned(value);
  }

  public void writeLong(long value) {
    sizeBytes += Long.BYTES;
    bytes.writeSigned(value);
  }

  public void writeFloat(float value) {
    sizeBytes += Float.BYTES;
    bytes.writeInt(Float.floatToIntBits(value));
  }

  public void writeDouble(double value) {
    sizeBytes += Double.BYTES;
    bytes.writeLong(Double.doubleToLongBits(value));
  }

  /** The bytes themselves, for bookkeeping that does not count towards the size. */
  public ByteWriter uncounted() {
    return bytes;
  }

  /**
   * Identifies this version's code, so that a reader can tell whether a stored hash was computed by
   * the same code.
   */
  public int build() {
    return codecs.build();
  }

  public void writeBytes(byte[] source) {
    count(source.length);
    bytes.writeBytes(source);
  }

  /** Says that this object cannot be written as it is now. */
  public void refuse(Object value, String what) {
    if (!walk.tolerate(value)) {
      throw new Unencodable(what, false);
    }
  }

  public void count(long moreBytes) {
    sizeBytes += moreBytes;
    requireWithinLimit();
  }

  public void requireWithinLimit() {
    if (sizeBytes > limitBytes) {
      throw new Unencodable("over " + limitBytes + " bytes", true);
    }
  }

  void writeClass(Class<?> type) {
    if (codecs.classCodec(type) instanceof TypeCodec numbered) {
      writeTag(numbered);
      return;
    }
    Class<?> element = type;
    while (element.isArray()) {
      element = element.componentType();
    }
    if (codecs.classCodec(element) instanceof TypeCodec numbered) {
      note(numbered);
    } else if (element.isHidden()) {
      refuse(type, "Class of one of the JDK's lambdas");
    }
    writeString(type.getName());
  }

  /** A text from which the reader makes an object, which takes far longer than copying it. */
  void writeParsedText(String text) {
    parsedCharacters += text.length();
    writeString(text);
  }

  public long parsedCharacters() {
    return parsedCharacters;
  }

  void writeString(String text) {
    int number =
        (isForStorage || isCanonical)
                && text.length() <= LONGEST_SHORT_STRING
                && bytes.size() < LOOSELY_SHARED_BYTES
            ? recentStrings.numberOf(text, nextNumber)
            : seen.numberOf(text, true, nextNumber);
    if (number == BackReferences.NEW) {
      count(Sizes.OBJECT_BYTES + (long) text.length());
      bytes.writeByte(Tags.STRING).writeString(text);
      lastStringNumber = nextNumber++;
    } else {
      writeRepeatedString(number);
    }
  }

  private void writeRepeatedString(int number) {
    if (number == lastStringNumber) {
      bytes.writeByte(Tags.SAME_STRING);
    } else {
      bytes.writeByte(Tags.AGAIN).writeUnsigned(number);
    }
    lastStringNumber = number;
  }

  private void writeObject(Object value, Object holder) {
    TypeCodec codec = codecs.codecOf(value);
    if (codec == null) {
      writeUnknown(value);
    } else if (!codec.hasIdentity) {
      writeWithoutIdentity(codec, value);
    } else if (isEmptyArray(value) && isCanonical()) {
      writeWhole(codec, value);
    } else if (walk.meet(value, holder)) {
      writeOnce(codec, value);
    }
  }

  /**
   * Such an array has no identity that lasts: the JDK gives out the same one again and again, and
   * decoding makes another.
   */
  public static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  private void writeWithoutIdentity(TypeCodec codec, Object value) {
    if (entersConstants) {
      walk.meetWithoutIdentity(value);
    } else if (codec.namesConstants && codecs.constantFor(value) instanceof TypeCodec constant) {
      writeTag(constant);
      return;
    }
    writeWhole(codec, value);
  }

  private void writeUnknown(Object value) {
    TypeCodec constant = entersConstants ? null : codecs.constantFor(value);
    if (constant != null) {
      writeTag(constant);
    } else if (!walk.tolerate(value)) {
      throw new Unencodable(CodecTable.nameForPeople(value.getClass()), false);
    }
  }

  private void writeOnce(TypeCodec codec, Object value) {
    long mark = MarkWord.of(value);
    boolean frozen = MarkWord.isFrozen(mark);
    TypeCodec constant = frozen && !entersConstants ? codecs.constantFor(value) : null;
    if (constant != null) {
      writeTag(constant);
      return;
    }
    int number = numberOf(value, mark);
    if (number != BackReferences.NEW) {
      bytes.writeByte(Tags.AGAIN).writeUnsigned(number);
      return;
    }
    nextNumber++;
    if (codec.mayLackIdentity && LostIdentities.includes(value) && writesNames()) {
      bytes.writeByte(Tags.LOST_IDENTITY);
      countHeap(LostIdentities.HEAP_BYTES);
    }
    if (frozen && writesNames()) {
      bytes.writeByte(Tags.FROZEN);
      long alias = Aliases.of(value, mark);
      if (alias != mark) {
        bytes.writeLong(~alias); // Its sign tells it from the name, which is negative.
      }
      bytes.writeLong(mark);
    }
    writeWhole(codec, value);
  }

  private boolean writesNames() {
    return !isCanonical() && !omitsNames;
  }

  private int numberOf(Object value, long mark) {
    return MarkWord.isFrozen(mark)
        ? seen.numberOf(mark, true, nextNumber)
        : seen.numberOf(value, false, nextNumber);
  }

  private void writeWhole(TypeCodec codec, Object value) {
    count(Sizes.OBJECT_BYTES);
    writeTag(codec);
    int outerHeadDepth = headDepth;
    // An object with an identity does not count, since a walk may skip one that it has met before.
    headDepth = codec.hasIdentity ? 0 : headDepth + 1;
    if (headDepth > DEEPEST_HEAD) {
      throw new Unencodable("nested over " + DEEPEST_HEAD + " deep", true);
    }
    depth++;
    codec.writeHead(this, value);
    depth--;
    headDepth = outerHeadDepth;
    boolean hasBody = codec.hasBody;
    if (hasBody && depth >= DEEPEST_BODY) {
      waiting.add(new Waiting(codec, value));
    } else if (hasBody) {
      writeBody(codec, value);
    } else if (depth == 0) {
      writeWaiting();
    }
  }

  private void writeBody(TypeCodec codec, Object value) {
    int outerHeadDepth = headDepth;
    headDepth = 0;
    depth++;
    codec.writeBody(this, value);
    headDepth = outerHeadDepth;
    if (--depth == 0) {
      writeWaiting();
    }
  }

  private void writeWaiting() {
    depth++;
    for (Waiting next = waiting.poll(); next != null; next = waiting.poll()) {
      next.codec.writeBody(this, next.value);
    }
    depth--;
  }

  private void writeTag(TypeCodec codec) {
    note(codec);
    bytes.writeUnsigned(stored ? codec.storedTag : codec.tag);
  }

  private void note(TypeCodec codec) {
    if (isForStorage) {
      codecs.noteStored(codec);
    }
  }
}
