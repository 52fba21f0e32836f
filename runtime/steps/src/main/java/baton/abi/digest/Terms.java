package baton.abi.digest;

import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.ContentHashes;
import java.lang.reflect.Array;
import java.util.HashMap;
import java.util.Map;

/** The terms of one entity at a time. */
final class Terms {
  /** What {@link #hashOf} returns for a value that is not plain, and never for one that is. */
  static final long NOT_PLAIN = 0;

  /** The hash of the key before a map's first entry, and after its last. */
  static final long END = 2;

  private static final long NULL = 4;

  private static final int LONGEST_SHORT_TEXT = 256;

  // The seeds of the common kinds of value. A reference's is the number of its class.
  private static final long STRING = -1;
  private static final long INTEGER = -2;
  private static final long LONG = -3;
  private static final long OTHER = -4;

  /** In place of an index, for a field's own value. */
  private static final int OWN = -1;

  /** The undo entries of the entity's fields are the one way to read them by number. */
  private final Journal fields = Journal.detached();

  private final CodecTable codecs;
  private final ValueWriter writer;
  private final ByteWriter bytes = new ByteWriter();
  private boolean hasMetIdentity;

  private final ObjectVisitor stoppingAtIdentities =
      (_, _) -> {
        hasMetIdentity = true;
        return false;
      };

  private long seed;
  private String fieldTypes;

  /** A stored form has a text once, however many places hold it, so it is hashed once too. */
  private Map<String, Long> longTexts = new HashMap<>();

  Terms(CodecTable codecs) {
    this.codecs = codecs;
    writer = new ValueWriter(codecs);
  }

  void begin(long entitySeed, CompiledEntity entity) {
    seed = entitySeed;
    fieldTypes = codecs.fieldTypesOf(entity);
    fields.forget();
    entity.saveFields(fields);
    if (fields.savepoint() != fieldTypes.length()) {
      throw new IllegalStateException("the fields of " + entity + " are not those that it stores");
    }
  }

  /** Lets go of the entity. */
  void end() {
    fields.forget();
    longTexts = longTexts.isEmpty() ? longTexts : new HashMap<>();
  }

  int fieldCount() {
    return fieldTypes.length();
  }

  boolean isReference(int field) {
    return fieldTypes.charAt(field) == 'L';
  }

  /** Null for a primitive. */
  Object reference(int field) {
    return fields.referenceAt(field);
  }

  long bits(int field) {
    return fields.numberAt(field);
  }

  /**
   * The array or stand-in that holds that value's elements, or null if those have no terms. An
   * array of bytes is mostly replaced whole, and an empty array is plain.
   */
  static Object elementsOf(Object value) {
    if (value == null) {
      return null;
    } else if (value.getClass().isArray()) {
      return value instanceof byte[] || Array.getLength(value) == 0 ? null : value;
    }
    return value instanceof Container container ? container.batonElements() : null;
  }

  long ofPrimitiveField(int field, long bits) {
    return of(field, OWN, withOneNaN(fieldTypes.charAt(field), bits));
  }

  long ofPlainField(int field, long valueHash) {
    return of(field, OWN, valueHash);
  }

  /** Zeros, like the nulls of an array, have no term. The array's length is among the rest. */
  long ofPrimitiveElement(int field, int index, char type, long bits) {
    return bits == 0 ? 0 : of(field, index, withOneNaN(type, bits));
  }

  long ofPlainElement(int field, int index, long valueHash) {
    return of(field, index, valueHash);
  }

  long ofEntry(int field, long keyHash, long valueHash) {
    return ContentHashes.of(of(field, 0, keyHash), valueHash);
  }

  /** Of two neighbours in a map. Keys are distinct, so those pairs fix the order of iteration. */
  long ofNeighbours(int field, long earlierKeyHash, long laterKeyHash) {
    return ContentHashes.of(of(field, 1, earlierKeyHash), laterKeyHash);
  }

  /** Returns {@link #NOT_PLAIN} for a value that is not. */
  long hashOf(Object value) {
    if (value == null) {
      return NULL;
    } else if (value instanceof String text) {
      return hashOfText(text);
    } else if (value instanceof Integer number) {
      return ContentHashes.of(INTEGER, number) | 1;
    } else if (value instanceof Long number) {
      return ContentHashes.of(LONG, number) | 1;
    } else if (value instanceof CompiledEntity entity) {
      return ContentHashes.of(entity.batonTypeNumber, hashOfText(entity.key())) | 1;
    }
    hasMetIdentity = false;
    writer.begin(bytes.clear(), stoppingAtIdentities, Long.MAX_VALUE).canonically();
    writer.writeValue(value);
    long hash = hasMetIdentity ? NOT_PLAIN : ContentHashes.of(OTHER, bytes) | 1;
    writer.end();
    return hash;
  }

  private long hashOfText(String text) {
    return text.length() <= LONGEST_SHORT_TEXT
        ? hashAfresh(text)
        : longTexts.computeIfAbsent(text, this::hashAfresh);
  }

  private long hashAfresh(String text) {
    long hash = ContentHashes.of(STRING, bytes.clear().writeString(text)) | 1;
    bytes.releaseIfLarge();
    return hash;
  }

  private long of(int field, int index, long value) {
    return ContentHashes.of(seed + ((long) field << Integer.SIZE) + index, value);
  }

  /** A stored form keeps no other. */
  private static long withOneNaN(char type, long bits) {
    return switch (type) {
      case 'F' -> Float.floatToIntBits(Float.intBitsToFloat((int) bits));
      case 'D' -> Double.doubleToLongBits(Double.longBitsToDouble(bits));
      default -> bits;
    };
  }
}
