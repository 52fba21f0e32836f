package baton.abi.digest;

import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.ArrayWrites;
import baton.abi.values.Backed;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.ContentHashes;
import java.lang.reflect.Array;
import java.util.BitSet;
import java.util.List;

/**
 * Sums all the terms of an entity. What has no term of its own is written in its canonical form,
 * each value after its place, and those bytes are hashed.
 */
public final class ContentHash {
  private final Terms terms;
  private final ValueWriter rest;
  private final ByteWriter restBytes = new ByteWriter();
  private final Elements elements = new Elements();

  /** The fields that are the first to hold a container. */
  private final BitSet holders = new BitSet();

  private long sum;
  private boolean hasMetListView;

  private final ObjectVisitor notingViews =
      (value, _) -> {
        hasMetListView |= value instanceof Backed && value instanceof List;
        return true;
      };

  public ContentHash(CodecTable codecs) {
    terms = new Terms(codecs);
    rest = new ValueWriter(codecs);
  }

  public long of(long seed, CompiledEntity entity) {
    terms.begin(seed, entity);
    rest.begin(restBytes.clear(), notingViews, Long.MAX_VALUE).canonically();
    holders.clear();
    sum = 0;
    hasMetListView = false;
    // Containers come first, so that any other reference to one is written as a number.
    for (int field = 0; field < terms.fieldCount(); field++) {
      if (Terms.elementsOf(terms.reference(field)) instanceof Object container
          && rest.writeWithoutContents(container)) {
        holders.set(field);
      }
    }
    for (int field = 0; field < terms.fieldCount(); field++) {
      addField(field);
    }
    long hash = sum + ContentHashes.of(seed, restBytes);
    rest.end();
    terms.end();
    return hash;
  }

  /** Whether the last entity holds a view of a list. */
  public boolean hasMetListView() {
    return hasMetListView;
  }

  private void addField(int field) {
    if (!terms.isReference(field)) {
      sum += terms.ofPrimitiveField(field, terms.bits(field));
      return;
    }
    Object value = terms.reference(field);
    long hash = holders.get(field) ? Terms.NOT_PLAIN : terms.hashOf(value);
    if (hash != Terms.NOT_PLAIN) {
      sum += terms.ofPlainField(field, hash);
      return;
    }
    restBytes.writeByte(0).writeUnsigned(field);
    rest.writeValue(value);
    if (holders.get(field)) {
      elements.add(field, Terms.elementsOf(value));
    }
  }

  private final class Elements implements Container.Contents {
    private int field;
    private long lastKeyHash;
    private long identityKeyCount;

    void add(int holder, Object container) {
      field = holder;
      if (container instanceof Object[] references) {
        for (int index = 0; index < references.length; index++) {
          if (references[index] != null) {
            element(index, references[index]);
          }
        }
      } else if (container instanceof Container standIn) {
        lastKeyHash = Terms.END;
        identityKeyCount = 0;
        standIn.batonList(this);
        sum += terms.ofNeighbours(field, lastKeyHash, Terms.END);
      } else {
        char type = ArrayWrites.elementTypeOf(container);
        for (int index = 0, length = Array.getLength(container); index < length; index++) {
          sum += terms.ofPrimitiveElement(field, index, type, ArrayWrites.bitsAt(container, index));
        }
      }
    }

    @Override
    public void setting(Object value) {
      restBytes.writeByte(1);
      rest.writeValue(value);
    }

    @Override
    public void element(int index, Object value) {
      long hash = terms.hashOf(value);
      if (hash != Terms.NOT_PLAIN) {
        sum += terms.ofPlainElement(field, index, hash);
      } else {
        restBytes.writeByte(2).writeUnsigned(index);
        rest.writeValue(value);
      }
    }

    @Override
    public void entry(Object key, Object value) {
      long keyHash = terms.hashOf(key);
      long valueHash = keyHash == Terms.NOT_PLAIN ? Terms.NOT_PLAIN : terms.hashOf(value);
      if (keyHash == Terms.NOT_PLAIN) {
        keyHash = ContentHashes.of(Terms.END, ++identityKeyCount);
        restBytes.writeByte(3);
        rest.writeValue(key);
      }
      if (valueHash != Terms.NOT_PLAIN) {
        sum += terms.ofEntry(field, keyHash, valueHash);
      } else {
        restBytes.writeByte(4).writeLong(keyHash);
        rest.writeValue(value);
      }
      sum += terms.ofNeighbours(field, lastKeyHash, keyHash);
      lastKeyHash = keyHash;
    }
  }
}
